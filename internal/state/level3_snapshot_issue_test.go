package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// reloadAfterSkippingEverySecondWorker changes the runtime of all workers, and that of half of them back before the raise.
func reloadAfterSkippingEverySecondWorker(t *testing.T, workerCount int) error {
	c := newClusterAtLevel(t, 2)
	for index := range workerCount {
		c.applyOperations(buildAddContainerWorker(fmt.Sprint("w", index)))
	}
	deploy := buildContainerDeploy("web", 30, nil)
	deploy.GetDeployService().Spec.Task.Networks = []*api.NetworkAttachment{{Name: "back"}}
	c.applyOperations(deploy)
	reportRuntimes := func(first, step int, runtime api.Runtime) {
		for index := first; index < workerCount; index += step {
			c.reportRuntime(fmt.Sprint("w", index), runtime)
		}
	}
	reportRuntimes(0, 1, api.Runtime_RUNTIME_STAND_IN)
	reportRuntimes(0, 2, api.Runtime_RUNTIME_CONTAINER)
	c.raiseToLevel3()
	reportRuntimes(1, 2, api.Runtime_RUNTIME_CONTAINER)
	if root := c.state.AssignmentsRoot(); reloadState(t, c.state).MatchAssignmentsRoot(root).AssignmentsRoot() != root {
		return errors.New("the snapshot does not load to the assignments root of its checkpoint")
	}
	return nil
}

func TestSnapshotOpensAfterTheRaiseHasSkippedSomeWorkersWithManyTasks(t *testing.T) {
	for _, workerCount := range []int{2, 7} {
		require.NoError(t, reloadAfterSkippingEverySecondWorker(t, workerCount), "%d workers", workerCount)
	}
}

func TestSnapshotOpensAfterTheRaiseHasSkippedSomeOfManyWorkers(t *testing.T) {
	knownissue.ExpectFailure(t, "HALT-7", reloadAfterSkippingEverySecondWorker(t, 14))
}
