package orchestrator

import (
	"errors"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func makePerWorkerMount(scope api.MountScope) *api.Mount {
	return &api.Mount{Source: "data-{{.Node.Hostname}}", Target: "/data", VolumeDriver: "nfs", Scope: scope}
}

func TestSharedVolumeThatIsNamedAfterItsWorkerNeedsAScope(t *testing.T) {
	s, mount := newContainerSimulation(t, 2), makePerWorkerMount(api.MountScope_MOUNT_SCOPE_AUTO)
	s.requireRejection(s.attemptDeploy(makeNamedSpec("db", mount)), api.ResultCode_RESULT_CODE_INVALID, "is another one on each worker")
	s.requireNoError(s.attemptDeploy(makeGlobalSpec("agent", "worker-0", mount)))
	s.requireNoError(s.attemptDeploy(makeNamedSpec("logs", makePerWorkerMount(api.MountScope_MOUNT_SCOPE_SHARED))))

	s = newDatabaseSimulation(t, makePerWorkerMount(api.MountScope_MOUNT_SCOPE_LOCAL))
	s.setAvailability("worker-0", drain)
	s.runFor(30)
	s.requireWorker("db", "worker-0")
}

func TestDrainKeepsASharedVolumeOfLevel3ThatIsNamedAfterItsWorker(t *testing.T) {
	mount := makePerWorkerMount(api.MountScope_MOUNT_SCOPE_AUTO)
	s := newDatabaseSimulation(level3Reporter{t}, mount)
	s.raiseToNewestLevel()
	s.deployAndSettle(makeDatabaseSpec("v2", 1, mount))
	worker := s.listAssignedTasks("db")[0].GetWorker()
	s.setAvailability(worker, drain)
	s.runFor(30)
	var violation error
	if s.listAssignedTasks("db")[0].GetWorker() != worker {
		violation = errors.New("the drain has given db the volume of another worker")
	}
	knownissue.ExpectFailure(t, "LOSS-57", violation)
}
