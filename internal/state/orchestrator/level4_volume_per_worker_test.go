package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func makePerWorkerMount(scope api.MountScope) *api.Mount {
	return &api.Mount{Source: "data-{{.Node.Hostname}}", Target: "/data", VolumeDriver: "nfs", Scope: scope}
}

func TestSharedVolumeThatIsNamedAfterItsWorkerNeedsAScope(t *testing.T) {
	s, mount := newLevel4Simulation(t, 2), makePerWorkerMount(api.MountScope_MOUNT_SCOPE_AUTO)
	s.requireRejection(s.attemptDeploy(makeNamedSpec("db", mount)), api.ResultCode_RESULT_CODE_INVALID, "is another one on each worker")
	s.requireNoError(s.attemptDeploy(makeGlobalSpec("agent", "worker-0", mount)))
	s.requireNoError(s.attemptDeploy(makeNamedSpec("logs", makePerWorkerMount(api.MountScope_MOUNT_SCOPE_SHARED))))

	s = newDatabaseSimulation(t, makePerWorkerMount(api.MountScope_MOUNT_SCOPE_LOCAL))
	s.setAvailability("worker-0", drain)
	s.runFor(30)
	s.requireWorker("db", "worker-0")
}

// newPerWorkerSimulation has db on worker-0, with a mount without a scope from before the raise.
func newPerWorkerSimulation(t *testing.T) *simulation {
	s := newDatabaseSimulation(level3Reporter{t}, makePerWorkerMount(api.MountScope_MOUNT_SCOPE_AUTO))
	s.raiseToNewestLevel()
	return s
}

func TestDrainKeepsASharedVolumeOfLevel3ThatIsNamedAfterItsWorker(t *testing.T) {
	s := newPerWorkerSimulation(t)
	s.deployAndSettle(makeDatabaseSpec("v2", 1, makePerWorkerMount(api.MountScope_MOUNT_SCOPE_AUTO)))
	s.requireAssigned(0, "v2")
	s.setAvailability("worker-0", drain)
	s.runFor(30)
	task := s.requireWorker("db", "worker-0")
	s.requireContains(s.listAssignedTasks("db")[0].GetMessage(), "the scope shared")
	s.exitTask(task, 1)
	s.runFor(30)
	s.requirePending("db", "the scope shared")
	s.setAvailability("worker-0", api.Availability_AVAILABILITY_ACTIVE)
	s.runFor(30)
	s.requireWorker("db", "worker-0")
}

func TestScopeReleasesAVolumeOfLevel3ThatIsNamedAfterItsWorker(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		s := newPerWorkerSimulation(t)
		if s.setAvailability("worker-0", drain); isRemoved {
			s.removeWorker("worker-0")
			s.runFor(60)
			s.requirePending("db", "the scope shared")
		}
		s.deployService(makeDatabaseSpec("v1", 1, makePerWorkerMount(api.MountScope_MOUNT_SCOPE_SHARED)))
		s.runFor(60)
		s.requireWorker("db", "worker-1")
	}
}

func TestVolumeThatIsNamedAfterItsWorkerRestrictsNoNewSlotOrJob(t *testing.T) {
	s, mount := newPerWorkerSimulation(t), makePerWorkerMount(api.MountScope_MOUNT_SCOPE_AUTO)
	s.scaleService("db", 3)
	s.requireSlotWorkers("db", "worker-0", "worker-1", "worker-2")
	for _, worker := range []string{"worker-0", "worker-1"} {
		job := constrainSpec(makeJobSpec(mount), worker)
		job.Task.Env = []string{"WORKER=" + worker}
		s.deployService(job)
		s.runFor(30)
		s.exitTask(s.requireWorker("job", worker), 0)
	}
}

func TestStoppedReplicaOfLevel3ReturnsToTheVolumeOfItsWorker(t *testing.T) {
	s := newDatabaseSimulation(level3Reporter{t}, makePerWorkerMount(api.MountScope_MOUNT_SCOPE_AUTO))
	s.scaleService("db", 0)
	s.runUntilSettled()
	s.raiseToNewestLevel()
	s.setAvailability("worker-0", drain)
	s.scaleService("db", 1)
	knownissue.ExpectFailure(t, "LOSS-57", s.checkTasks(len(s.listAssignedTasks("db")) == 0, "no task of db"))
}

func TestScaleDownKeepsTheOldestVolumeThatIsNamedAfterItsWorker(t *testing.T) {
	s, workers := newPerWorkerSimulation(t), []string{"worker-0", "worker-1", "worker-2"}
	for _, replicas := range []uint32{2, 1, 3, 2, 0, 1, 3} {
		s.scaleService("db", replicas)
		s.runUntilSettled()
		s.require(findHighestSlot(s.fleet.store.LookUpService("db")) == replicas, "db has the tasks %v, expected slots 1 to %d", s.listTasks("db"), replicas)
		s.requireSlotWorkers("db", workers[:replicas]...)
	}
}

func TestMoveOfAVolumeThatIsNamedAfterItsWorkerNamesTheScope(t *testing.T) {
	s := newPerWorkerSimulation(t)
	s.runBlock(func(o *Orchestrator) {
		err := o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: "db", Slot: 1})
		s.requireRejection(err, api.ResultCode_RESULT_CODE_INVALID, "the scope shared")
	})
	s.deployAndSettle(makeDatabaseSpec("v1", 1, makePerWorkerMount(api.MountScope_MOUNT_SCOPE_LOCAL)))
	s.requireWorker("db", "worker-0")
	s.moveService("db", "worker-1")
	s.runFor(30)
	s.requireWorker("db", "worker-1")
}
