package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestDrainAndRemovalNameTheVolumesThatStayBehind(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		cluster.AddContainerWorker("east")
		cluster.AddContainerWorker("west")
		run := func(expectedCode int, line string) string {
			t.Helper()
			var stdout, stderr bytes.Buffer
			require.Equal(t, expectedCode, runAsAdministrator(t, cluster, cluster.NewNetwork(), &stdout, &stderr, strings.Fields(line)...), "%s: %s", line, &stderr)
			return stderr.String()
		}
		run(0, "grant add db bind:/srv")
		run(0, "service create --no-resolve-image --name db --mount type=bind,src=/srv,dst=/data,volume=data --constraint node.hostname==east db")
		run(0, "service scale db=0")
		require.NotContains(t, run(0, "node drain west"), "data/1")
		run(0, "node activate west")
		require.Regexp(t, `data/1 on east \(db\); repeat the command with --move-volumes`, run(app.ExitNotConverged, "node drain east"))
		require.Contains(t, run(app.ExitNotConverged, "node drain east --move-volumes"), "see the warnings")

		run(0, "service rm db")
		require.Contains(t, run(0, "node drain east --move-volumes"), "stays behind, until")
		require.Regexp(t, `keep its disk; .*: data/1 on east`, run(0, "node rm east"))
	})
}

func TestDrainAndRemovalNameAVolumeWithAnUnfinishedMove(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		cluster.AddContainerWorker("east")
		run := func(expectedCode int, line string) string {
			t.Helper()
			var stdout, stderr bytes.Buffer
			require.Equal(t, expectedCode, runAsAdministrator(t, cluster, cluster.NewNetwork(), &stdout, &stderr, strings.Fields(line)...), "%s: %s", line, &stderr)
			return stderr.String()
		}
		run(0, "service create --no-resolve-image --name db --mount src=data,dst=/data db")
		run(0, "service scale db=0")
		target := cluster.AddContainerWorkerWithAddress("west", "127.0.0.1")
		// The move cannot finish without its target.
		target.Stop()
		run(0, "volume move data/1 --to west --detach")
		require.Regexp(t, `data/1 on east with an unfinished move \(db\); repeat the command once`, run(app.ExitNotConverged, "node drain east"))
		require.Regexp(t, `keep the workers until .*: data/1 on east`, run(0, "node drain east --move-volumes --detach"))
		require.Regexp(t, `keep its disk; .*: data/1 on east`, run(0, "node rm east"))
	})
}
