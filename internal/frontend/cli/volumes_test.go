package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// startVolumeCluster returns a function that runs a command line in a cluster with the container workers east and west.
func startVolumeCluster(t *testing.T, start testcluster.StartFunc) func(expectedCode int, line string) string {
	cluster := start(testcluster.Options{})
	for _, name := range []string{"east", "west"} {
		cluster.AddContainerWorker(name)
	}
	return func(expectedCode int, line string) string {
		t.Helper()
		return runCommand(t, cluster, expectedCode, strings.Fields(line)...)
	}
}

func TestVolumeOfAHostPathIsListedMovedAndRemoved(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		run := startVolumeCluster(t, start)
		run(0, "grant add db bind:/disk/1")
		run(0, "service create --no-resolve-image --name db --mount type=bind,src=/disk/1,dst=/data --constraint node.hostname==east db")
		require.Regexp(t, `db:/disk/1 +host path +ready +1 +east +db\n`, run(0, "volume ls --service db"))
		require.Regexp(t, `east +running .* db:/disk/1/1`, run(0, "service ps db"))
		require.Regexp(t, `Volumes: +1\n`, run(0, "status"))
		firstCopy := strings.TrimSpace(run(0, "volume inspect db:/disk/1 -f {{range.instances}}{{.copy_id}}{{end}}"))

		run(app.ExitUsage, "service move db.1 --to west")
		run(app.ExitUsage, "volume move db:/disk/1/1 --cancel --to west")
		run(app.ExitUsage, "node drain east --bandwidth 1M")
		run(app.ExitRejected, "volume move db:/disk/1/1 --to west")
		run(app.ExitRejected, "volume move db:/disk/1/1 --to west --without-data")
		run(0, "service update --constraint-rm node.hostname==east db")
		run(0, "service move db.1 --to west --without-data")
		require.Regexp(t, `db:/disk/1/1 +ready +west +\w{16} +`+firstCopy+` on east +db\.1`, run(0, "volume ps"))
		run(0, "volume select db:/disk/1/1 --copy "+firstCopy)
		require.Regexp(t, `east +running +running`, run(0, "service ps --history 0 db"))

		run(app.ExitRejected, "volume rm db:/disk/1")
		run(0, "service rm db")
		run(0, "volume rm db:/disk/1")
		require.Empty(t, run(0, "volume ls -q"))
		run(app.ExitRejected, "restore finish")
	})
}

func TestManagersDecideARenameAtLevel5(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		run := startVolumeCluster(t, start)
		path := filepath.Join(t.TempDir(), "stack.yml")
		deploy := func(expectedCode int, flags, services string) {
			t.Helper()
			require.NoError(t, os.WriteFile(path, []byte("services: "+services), 0o600))
			run(expectedCode, "stack deploy --no-resolve-image -c "+path+" "+flags+" shop")
		}
		run(0, "grant add shop_php bind:/srv/www")
		run(0, "grant add shop_app bind:/srv/www")
		deploy(0, "", "{php: {image: php, volumes: ['/srv/www:/www']}}")
		instances := run(0, "volume ps")
		// The CLI's own check of level 4 would exit with ExitFailure.
		deploy(app.ExitRejected, "", "{app: {image: other, volumes: ['/srv/www:/www']}}")
		deploy(0, "--prune", "{app: {image: other, volumes: ['/srv/www:/www']}}")
		require.Equal(t, strings.Replace(instances, "shop_php", "shop_app", 1), run(0, "volume ps"))
	})
}

func TestSecondStackFileStatesWhetherItSharesAHostPath(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		run := startVolumeCluster(t, start)
		path := filepath.Join(t.TempDir(), "stack.yml")
		deploy := func(expectedCode int, name, keys string) {
			t.Helper()
			run(0, "grant add shop_"+name+" bind:/srv")
			content := "services: {" + name + ": {image: a, volumes: [{type: bind, source: /srv, target: /data, x-quorate: {" + keys + "}}]}}"
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			run(expectedCode, "stack deploy --no-resolve-image -c "+path+" shop")
		}
		deploy(0, "web", "")
		deploy(app.ExitRejected, "logs", "")
		deploy(0, "logs", "sharing: all")
		deploy(0, "cache", "volume: shop_cache")
		require.Regexp(t, `shop:/srv/1 .* shop_web.1,shop_logs.1\nshop_cache/1 .* shop_cache.1\n`, run(0, "volume ps"))
	})
}

func TestMoveOfOneOfSeveralInstancesWaitsForItsReplica(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		for _, name := range []string{"east", "west", "north"} {
			cluster.AddContainerWorker(name)
		}
		runCommand(t, cluster, 0, strings.Fields("service create --no-resolve-image --name db --replicas 2 --mount src=data,dst=/data db")...)
		var stdout, stderr bytes.Buffer
		require.Zero(t, runAsAdministrator(t, cluster, cluster.NewNetwork(), &stdout, &stderr, "volume", "move", "data/2", "--without-data"), stderr.String())
		require.Contains(t, stderr.String(), "db: 1/1 replicas of the volumes running")
	})
}
