package state

import (
	"errors"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestSnapshotOpensAfterAWorkerWithManySkippedTasksReturnsToContainers(t *testing.T) {
	c := newClusterWithStrandedTasks(t, 20)
	c.raiseToLevel3()
	c.reportRuntime("w0", api.Runtime_RUNTIME_CONTAINER)
	var violation error
	if root := c.state.AssignmentsRoot(); reloadState(t, c.state).MatchAssignmentsRoot(root).AssignmentsRoot() != root {
		violation = errors.New("the snapshot does not load to the assignments root of its checkpoint")
	}
	knownissue.ExpectFailure(t, "HALT-7", violation)
}
