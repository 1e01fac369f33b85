package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func (s *simulation) scaleInSteps(service string, replicaCounts ...uint32) {
	for _, replicas := range replicaCounts {
		s.scaleService(service, replicas)
		s.runUntilSettled()
	}
}

// newRenumberedSimulation returns a database whose slot 2 has taken over the copy of mount that slot 1 has left on worker-0.
// With isRecreated, slot 1 was that of an earlier service with its name.
func newRenumberedSimulation(t *testing.T, mount *api.Mount, isRecreated bool) *simulation {
	s := newDatabaseSimulation(t, mount)
	if isRecreated {
		s.removeServiceAndSettle("db")
	}
	s.deployAndSettle(makeRenamedSpec("db"))
	s.scaleInSteps("db", 2, 1)
	s.deployAndSettle(makeRenamedSpec("db", mount))
	s.requireOnlySlot("db", 2)
	s.requireWorker("db", "worker-0")
	return s
}

func TestScaleUpResumesASlotThatWasPendingForAnInheritedVolume(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		t.Run(mount.Source, func(t *testing.T) {
			s := newDatabaseSimulation(t, mount)
			s.removeServiceAndSettle("db")
			s.setAvailability("worker-0", drain)
			s.deployAndSettle(makeRenamedSpec("renamed", mount))
			s.scaleInSteps("renamed", 2)
			s.requireOnlySlot("renamed", 2)
			s.scaleInSteps("renamed", 0)
			s.setAvailability("worker-0", active)
			s.scaleInSteps("renamed", 1)
			if mount == localMount {
				// Slot 2 has written another copy, so the operator selects one.
				s.requirePending("renamed", "worker-0")
				s.moveService("renamed", "worker-0")
			}
			s.requireOnlySlot("renamed", 1)
			s.requireWorker("renamed", "worker-0")
		})
	}
}

func TestRenameFollowsAHigherSlotThatHasTakenOverTheVolume(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		for _, name := range []string{"new", "earlier"} {
			t.Run(name+"/"+mount.Source, func(t *testing.T) {
				s := newRenumberedSimulation(t, mount, true)
				// The claim on secondMount selects slot 1 for this name.
				s.deployAndSettle(makeRenamedSpec("earlier", secondMount))
				s.removeServiceAndSettle("earlier")
				s.removeServiceAndSettle("db")
				s.setAvailability("worker-0", drain)
				s.deployAndSettle(makeRenamedSpec(name, mount))
				s.requirePending(name, "worker-0")
				s.setAvailability("worker-0", active)
				s.runUntilSettled()
				s.requireWorker(name, "worker-0")
				if name == "new" {
					s.requireOnlySlot(name, 2)
				}
			})
		}
	}
}

func TestScaleUpFollowsTheMoveOfAHigherSlotThatHasTakenOverTheVolume(t *testing.T) {
	for name, isRecreated := range map[string]bool{"updated": false, "created again": true} {
		t.Run(name, func(t *testing.T) {
			s := newRenumberedSimulation(t, localMount, isRecreated)
			s.moveDatabaseSlot(2, "worker-1")
			s.scaleInSteps("db", 0, 1)
			s.requireWorker("db", "worker-1")
		})
	}
}

func TestHigherSlotReturnsToTheHostPathOfItsService(t *testing.T) {
	s := newRenumberedSimulation(t, bindMount, false)
	s.moveDatabaseSlot(2, "worker-1")
	s.scaleInSteps("db", 0, 1)
	s.requireWorker("db", "worker-1")
}

func TestReturnToAHigherSlotFollowsTheMoveOfALowerOne(t *testing.T) {
	s := newRenumberedSimulation(t, localMount, false)
	s.scaleInSteps("db", 0, 1)
	s.moveDatabaseSlot(1, "worker-1")
	s.deployAndSettle(constrainSpec(makeRenamedSpec("db"), "worker-0"))
	s.deployAndSettle(makeRenamedSpec("db"))
	s.scaleInSteps("db", 2, 1)
	s.deployAndSettle(makeRenamedSpec("db", localMount))
	s.requireOnlySlot("db", 2)
	knownissue.ExpectFailure(t, "LOSS-66", s.checkTasks(s.listAssignedTasks("db")[0].GetWorker() == "worker-1", "a task of db on worker-1"))
}

func TestScaleUpKeepsARenumberedSlotWaitingForItsVolume(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		t.Run(mount.Source, func(t *testing.T) {
			s := newDatabaseSimulation(t, mount)
			s.deployAndSettle(makeRenamedSpec("db"))
			s.scaleInSteps("db", 2, 1)
			s.setAvailability("worker-0", drain)
			s.deployAndSettle(makeRenamedSpec("db", mount))
			s.scaleInSteps("db", 2, 1)
			s.setAvailability("worker-0", active)
			s.runUntilSettled()
			s.requireOnlySlot("db", 2)
			s.requireWorker("db", "worker-0")
		})
	}
}

// newContestedHostPathSimulation returns a database in slot 3 with data on worker-0. A removed service has used its host path on worker-2.
func newContestedHostPathSimulation(t *testing.T) *simulation {
	hostPath := bindMount.CloneVT()
	hostPath.Target = "/host"
	s := newDatabaseSimulation(t, localMount, hostPath)
	renumberSlot := func(replicas uint32) {
		s.deployAndSettle(makeRenamedSpec("db"))
		s.scaleInSteps("db", replicas, 1)
		s.deployAndSettle(makeRenamedSpec("db", localMount, hostPath))
	}
	renumberSlot(2)
	tool := makeDatabaseSpec("tool", 1, bindMount)
	tool.Name = "tool"
	s.deployAndSettle(constrainSpec(tool, "worker-2"))
	s.removeServiceAndSettle("tool")
	renumberSlot(3)
	return s
}

func TestRenumberedSlotIgnoresTheHostPathOfAnotherImage(t *testing.T) {
	s := newContestedHostPathSimulation(t)
	knownissue.ExpectFailure(t, "LOSS-66", s.checkTasks(s.getService("db").GetPendingReason() == "", "no pending update of db"))
}

func TestScaleUpKeepsARenumberedSlotWaitingForAContestedHostPath(t *testing.T) {
	s := newContestedHostPathSimulation(t)
	s.scaleInSteps("db", 2, 1)
	s.requireContains(s.getService("db").GetPendingReason(), "different copies")
	s.moveDatabaseSlot(3, "worker-0")
	s.requireWorker("db", "worker-0")
}

func TestScaleUpAdoptsTheVolumeThatAMovedHigherSlotHasAdopted(t *testing.T) {
	s := newRenumberedSimulation(t, localMount, false)
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.MoveTaskAndAdoptVolumes(s.nextCommandID(), &api.MoveTask{Service: "db", Slot: 2, Worker: "worker-1"}))
	})
	s.runUntilSettled()
	s.scaleInSteps("db", 0, 1)
	st := s.fleet.store
	task := st.FindTask(st.LookUpService("db").GetSlot(1).TaskID)
	s.require(task.AdoptedVolumeMask == 1, "slot 1 has AdoptedVolumeMask %d, expected 1", task.AdoptedVolumeMask)
}
