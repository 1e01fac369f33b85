package state

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestWorkerThatReturnedDuringAnOutageKeepsItsTasks(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"), buildDeploy("web", 2))
	c.settleTasks()
	taskIDs := c.listTaskIDs(0)
	require.Len(t, taskIDs, 1)
	for range 2 {
		c.executeReports(&statepb.Report{UnresponsiveWorkers: []uint32{0}}, 0, 1, 2)
	}
	c.advanceTime(store.EvictionDelayMs - 250)
	require.Equal(t, 1, c.countPendingEvictions())

	// These reports are proposed before an outage of 20 s, during which the worker returns, and commit after it.
	c.clockMs += 250
	reports := c.buildReports(nil, 0, 1, 2, 3)
	c.clockMs += 20_000
	c.executeBlock(reports)
	for range 2 {
		c.executeReports(&statepb.Report{ResponsiveWorkers: []uint32{0}}, 0, 1, 2, 3)
	}
	require.False(t, c.state.Fleet().IsWorkerDown(0))
	c.settleTasks()
	knownissue.ExpectFailure(t, "TASK-7", lo.Validate(lo.Contains(c.listTaskIDs(0), taskIDs[0]), "the task of the returned worker was replaced"))
}
