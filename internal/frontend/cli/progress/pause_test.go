package progress

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestWaitDuringAPauseNamesThePause(t *testing.T) {
	runWithRunningTask(t, nil, func(t *testing.T, cluster *testcluster.Cluster, conn *app.Connection) {
		conn.Stderr = io.Discard
		require.NoError(t, cluster.Client.PauseOrchestration(t.Context()).Err)
		outcome := cluster.Client.ScaleService(t.Context(), "web", 2)
		waitForScale := func() error {
			return WaitForGoals(t.Context(), conn, &Options{ProgressTimeout: DefaultProgressTimeout}, outcome, ObserveScale(nil)(conn, "web"))
		}
		require.ErrorContains(t, waitForScale(), "orchestration is paused by admin at ")
		require.NoError(t, cluster.Client.ResumeOrchestration(t.Context()).Err)
		require.NoError(t, waitForScale())
	})
}
