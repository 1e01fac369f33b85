package progress

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker/driver/memory"
)

func TestRestartFailsIfItsReplacementExitsDuringAnOutage(t *testing.T) {
	runWithRunningTask(t, nil, func(t *testing.T, cluster *testcluster.Cluster, conn *app.Connection) {
		result, err := conn.Read(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "web"})
		require.NoError(t, err)
		restarted := result.Tasks[0]
		conn.Applied = new(cluster.Client.RestartTask(t.Context(), "web", restarted.Id))
		require.NoError(t, conn.Applied.Err)
		observe := ObserveRestart(restarted, result.Services[0].Spec)(conn, "web.1")
		for current := (observation{}); !current.done; {
			current, err = observe(t.Context())
			require.NoError(t, err)
		}

		cluster.Managers[0].Stop()
		cluster.Managers[1].Stop()
		cluster.Workers[0].Driver.(*memory.Driver).CrashTasks()
		waitErrors := make(chan error, 1)
		go func() {
			waitErrors <- followGoals(t.Context(), []Observer{observe}, newProgressDisplay(io.Discard), DefaultProgressTimeout)
		}()
		time.Sleep(2 * stabilityPeriod)
		cluster.Managers[0].Start()
		cluster.Managers[1].Start()
		require.ErrorContains(t, <-waitErrors, "the replacement of web.1, has ended")
	})
}
