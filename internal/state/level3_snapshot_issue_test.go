package state

import (
	"errors"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestSnapshotOpensAfterTheRaiseHasSkippedOneOfTwoWorkersWithManyTasks(t *testing.T) {
	c := newClusterAtLevel(t, 2)
	deploy := buildContainerDeploy("web", 30, nil)
	deploy.GetDeployService().Spec.Task.Networks = []*api.NetworkAttachment{{Name: "back"}}
	c.applyOperations(buildAddContainerWorker("w0"), buildAddContainerWorker("w1"), deploy)
	c.reportRuntime("w0", api.Runtime_RUNTIME_STAND_IN)
	c.reportRuntime("w1", api.Runtime_RUNTIME_STAND_IN)
	c.reportRuntime("w0", api.Runtime_RUNTIME_CONTAINER)
	c.raiseToLevel3()
	c.reportRuntime("w1", api.Runtime_RUNTIME_CONTAINER)
	var violation error
	if root := c.state.AssignmentsRoot(); reloadState(t, c.state).MatchAssignmentsRoot(root).AssignmentsRoot() != root {
		violation = errors.New("the snapshot does not load to the assignments root of its checkpoint")
	}
	knownissue.ExpectFailure(t, "HALT-7", violation)
}
