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
