package progress

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker/driver/memory"
)

// runWithRunningTask runs test on virtual time, once the only task of the service web has started.
func runWithRunningTask(t *testing.T, restart *api.RestartPolicy, test func(*testing.T, *testcluster.Cluster, *app.Connection)) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 1})
		spec := &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "web", Command: []string{"serve"}}, Restart: restart}
		require.NoError(t, cluster.Client.DeployService(t.Context(), spec).Err)
		cluster.WaitForService("web", 1)
		test(t, cluster, &app.Connection{App: &app.App{Timeout: testcluster.Timeout}, Client: cluster.Client})
	})
}

func TestWaitFailsIfItsTaskExitsDuringAnOutage(t *testing.T) {
	restart := &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
	runWithRunningTask(t, restart, func(t *testing.T, cluster *testcluster.Cluster, conn *app.Connection) {
		waitErrors := make(chan error, 1)
		go func() {
			waitErrors <- followGoals(t.Context(), []Observer{ObserveDeploy(conn, "web")}, newProgressDisplay(io.Discard), DefaultProgressTimeout)
		}()
		time.Sleep(stabilityPeriod / 2)
		cluster.Managers[0].Stop()
		cluster.Managers[1].Stop()
		cluster.Workers[0].Driver.(*memory.Driver).CrashTasks()
		time.Sleep(2 * stabilityPeriod)
		cluster.Managers[0].Start()
		cluster.Managers[1].Start()
		require.ErrorContains(t, <-waitErrors, "0/1 running")
	})
}

func TestWaitSucceedsWhileOneManagerIsDown(t *testing.T) {
	runWithRunningTask(t, nil, func(t *testing.T, cluster *testcluster.Cluster, conn *app.Connection) {
		cluster.Managers[0].Stop()
		require.NoError(t, followGoals(t.Context(), []Observer{ObserveDeploy(conn, "web")}, newProgressDisplay(io.Discard), DefaultProgressTimeout))
	})
}

func TestStabilityPeriodRestartsAfterAnExitThatTheWatchHasMissed(t *testing.T) {
	runWithRunningTask(t, nil, func(t *testing.T, cluster *testcluster.Cluster, conn *app.Connection) {
		observeRunning := func(context.Context) (observation, error) {
			return observation{done: true, stabilityPeriod: stabilityPeriod}, nil
		}
		check := &stabilityCheck{conn: conn, serviceName: "web", observeWatch: observeRunning, observeFresh: observeRunning}
		isConfirmedAfter := func(delay time.Duration) bool {
			time.Sleep(delay)
			current, err := check.observeProgress(t.Context())
			require.NoError(t, err)
			return !current.isUnconfirmed
		}
		require.False(t, isConfirmedAfter(0))
		time.Sleep(stabilityPeriod / 2)
		cluster.Workers[0].Driver.(*memory.Driver).CrashTasks()
		require.False(t, isConfirmedAfter(10*time.Second))
		require.False(t, isConfirmedAfter(0))
		require.True(t, isConfirmedAfter(10*time.Second))
	})
}
