package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func makePerSlotMount(driver string, isReadOnly bool) *api.Mount {
	return &api.Mount{Source: "data-{{.Task.Slot}}", Target: "/data", VolumeDriver: driver, ReadOnly: isReadOnly}
}

// newScaledDownSimulation returns a database that got mount after a scale-down had left only slot 2.
func newScaledDownSimulation(t *testing.T, mount *api.Mount) *simulation {
	s := newDatabaseSimulation(t)
	for _, replicas := range []uint32{2, 1} {
		s.scaleService("db", replicas)
		s.runUntilSettled()
	}
	s.deployAndSettle(makeDatabaseSpec("v1", 1, mount))
	s.requireOnlySlot("db", 2)
	return s
}

func (s *simulation) requireOnlySlot(service string, expected uint32) {
	s.t.Helper()
	tasks := s.listAssignedTasks(service)
	s.require(len(tasks) == 1 && tasks[0].GetSlot() == expected, "%s has the tasks %v, expected one in slot %d", service, s.listTasks(service), expected)
}

func TestSlotNumberOfAReceiverIsThatOfTheRunningReplica(t *testing.T) {
	for _, driver := range []string{"", "nfs"} {
		mount := makePerSlotMount(driver, false)
		for _, receiver := range []*api.ServiceSpec{makeNamedSpec("other", mount), makeRenamedSpec("renamed", mount)} {
			t.Run(receiver.Name+driver, func(t *testing.T) {
				s := newScaledDownSimulation(t, mount)
				s.deployAndSettle(receiver)
				s.removeServiceAndSettle("db")
				s.requireOnlySlot(receiver.Name, 2)
			})
		}
	}
}

func TestSlotNumberOfABackupOrJobIsThatOfTheRunningReplica(t *testing.T) {
	for _, user := range []*api.ServiceSpec{makeNamedSpec("backup", makePerSlotMount("", true)), makeJobSpec(makePerSlotMount("", false))} {
		t.Run(user.Name, func(t *testing.T) {
			s := newScaledDownSimulation(t, makePerSlotMount("", false))
			s.deployAndSettle(user)
			s.requireOnlySlot(user.Name, 2)
			s.requireWorker(user.Name, "worker-1")
		})
	}
}

func TestSlotNumberStaysBesideAServiceWithALowerOne(t *testing.T) {
	for _, driver := range []string{"", "nfs"} {
		mount := makePerSlotMount(driver, false)
		s := newScaledDownSimulation(t, mount)
		s.deployAndSettle(makeRenamedSpec("other"))
		s.deployAndSettle(makeRenamedSpec("other", mount))
		for _, replicas := range []uint32{0, 1} {
			s.deployAndSettle(makeDatabaseSpec("v1", replicas, mount))
		}
		s.requireOnlySlot("db", 2)
	}
}

func TestSlotNumberSurvivesARenameToANameWithAnotherVolume(t *testing.T) {
	mount := makePerSlotMount("", false)
	s := newScaledDownSimulation(t, mount)
	s.deployAndSettle(makeRenamedSpec("earlier", secondMount))
	s.requireOnlySlot("earlier", 1)
	s.removeServiceAndSettle("earlier")
	s.replaceService("db", makeRenamedSpec("earlier", mount))
	s.runUntilSettled()
	s.requireOnlySlot("earlier", 2)
}

func TestSlotNumberIgnoresAnotherCommandOfTheSameImage(t *testing.T) {
	for _, action := range []string{"create again", "rename", "scale", "exclude worker"} {
		t.Run(action, func(t *testing.T) {
			mount := makePerSlotMount("", false)
			s, db := newScaledDownSimulation(t, mount), makeRenamedSpec("db", mount)
			s.deployAndSettle(constrainSpec(makeRenamedSpec("queue"), "worker-2"))
			s.deployAndSettle(addArgument(makeRenamedSpec("queue", mount)))
			s.requireOnlySlot("queue", 1)
			switch action {
			case "scale":
				s.removeServiceAndSettle("queue")
				s.scaleService("db", 0)
			case "exclude worker":
				s.removeServiceAndSettle("queue")
				constrainSpec(db, "worker-1")
			case "rename":
				db.Name = "renamed"
			}
			if action != "scale" {
				s.removeServiceAndSettle("db")
			}
			s.deployAndSettle(db)
			s.requireOnlySlot(db.Name, 2)
		})
	}
}

// newSiblingSimulation returns db in slot 2 and sibling in slot 1, both with the first mount of sibling.
func newSiblingSimulation(t *testing.T, sibling *api.ServiceSpec) *simulation {
	s := newScaledDownSimulation(t, sibling.Task.Container.Mounts[0])
	s.deployAndSettle(makeRenamedSpec(sibling.Name))
	s.deployAndSettle(sibling)
	s.requireOnlySlot(sibling.Name, 1)
	return s
}

func TestRecreatedServiceKeepsItsSlotBesideARemovedOneWithItsImage(t *testing.T) {
	for _, driver := range []string{"", "nfs"} {
		mount := makePerSlotMount(driver, false)
		for _, queue := range []*api.ServiceSpec{addArgument(makeRenamedSpec("queue", mount)), makeRenamedSpec("queue", mount)} {
			for _, removalOrder := range [][]string{{"queue", "db"}, {"db", "queue"}} {
				s := newSiblingSimulation(t, queue)
				for _, name := range removalOrder {
					s.removeServiceAndSettle(name)
				}
				s.deployAndSettle(makeRenamedSpec("db", mount))
				if removalOrder[1] == "queue" && len(queue.Task.Command) == 0 {
					// The new service may be queue, renamed.
					s.requirePending("db", "begins at volume data-1, and that of another at data-2")
					continue
				}
				s.requireOnlySlot("db", 2)
				s.deployAndSettle(queue)
				s.requireOnlySlot("queue", 1)
			}
		}
	}
}

func TestSlotNumberSurvivesARenameAfterTheRemovalOfASibling(t *testing.T) {
	for _, action := range []string{"remove first", "prune", "prune and change the command"} {
		t.Run(action, func(t *testing.T) {
			mount := makePerSlotMount("", false)
			s, renamed := newSiblingSimulation(t, addArgument(makeRenamedSpec("queue", mount))), makeRenamedSpec("renamed", mount)
			s.removeServiceAndSettle("queue")
			if action == "prune and change the command" {
				renamed.Task.Command = []string{"other"}
			}
			if action == "remove first" {
				s.removeServiceAndSettle("db")
				s.deployService(renamed)
			} else {
				s.replaceService("db", renamed)
			}
			s.runUntilSettled()
			s.requireOnlySlot("renamed", 2)
		})
	}
}

// The new service may be db renamed, or queue renamed with the command of db.
func TestAmbiguousSlotNumberWaitsForTheOperator(t *testing.T) {
	for _, selection := range []string{"db", "queue", "move"} {
		t.Run(selection, func(t *testing.T) {
			mount := makePerSlotMount("", false)
			previous, expectedSlot := addArgument(makeRenamedSpec("queue", mount)), uint32(1)
			s, renamed := newSiblingSimulation(t, previous), makeRenamedSpec("renamed", mount)
			s.removeServiceAndSettle("db")
			s.removeServiceAndSettle("queue")
			s.deployAndSettle(renamed)
			s.requirePending("renamed", "begins at volume data-1, and that of another at data-2")
			if selection == "db" {
				previous, expectedSlot = makeRenamedSpec("db", mount), 2
			}
			if selection == "move" {
				s.runBlock(func(o *Orchestrator) {
					s.requireNoError(o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: "renamed", Slot: 1, Worker: "worker-0"}))
				})
			} else {
				s.removeServiceAndSettle("renamed")
				s.deployAndSettle(previous)
				s.deployAndSettle(makeRenamedSpec(previous.Name, mount))
				s.replaceService(previous.Name, renamed)
			}
			s.runUntilSettled()
			s.requireOnlySlot("renamed", expectedSlot)
		})
	}
}

func TestSlotThatWasPendingSinceARenameReturnsAfterScaling(t *testing.T) {
	mount := makePerSlotMount("", false)
	for _, renamed := range []*api.ServiceSpec{addArgument(makeRenamedSpec("new-command", mount)), makeNamedSpec("new-image", mount)} {
		t.Run(renamed.Name, func(t *testing.T) {
			s := newDatabaseSimulation(t, mount)
			renamed.Replicas = new(uint32(2))
			s.deployAndSettle(renamed)
			s.requireOnlySlot(renamed.Name, 2)
			s.scaleService(renamed.Name, 0)
			s.removeServiceAndSettle("db")
			s.scaleService(renamed.Name, 1)
			s.runUntilSettled()
			s.requireOnlySlot(renamed.Name, 1)
			s.requireWorker(renamed.Name, "worker-0")
		})
	}
}

// In seed 1700, a slot returns while another service writes its volume. In seed 5922, two names have data in different slots.
func TestRecordedHistoriesWithOtherFirstSlotsKeepEachVolume(t *testing.T) {
	for _, seed := range []uint64{1700, 5922} {
		h := newVolumeHistory(t, seed)
		h.hasTransfers = true
		if h.run(); len(h.oracle.violations) > 0 {
			t.Errorf("seed %d violates %v", seed, h.oracle.violations)
		}
	}
}

// In these seeds, a renamed database is scaled to 0 while its lowest slot is pending.
func TestRecordedHistoriesWithNewArgumentsKeepEachVolume(t *testing.T) {
	for _, seed := range []uint64{23140, 43142, 51627, 68853} {
		h := newVolumeHistory(t, seed)
		h.changesProgram = true
		if h.run(); len(h.oracle.violations) > 0 {
			t.Errorf("seed %d violates %v", seed, h.oracle.violations)
		}
	}
}

func TestAmbiguousSlotNumberOfEqualProgramsCanBeSelected(t *testing.T) {
	mount := makePerSlotMount("", false)
	for _, selection := range []*api.ServiceSpec{constrainSpec(makeRenamedSpec("db", mount), "worker-1"), makeRenamedSpec("db")} {
		s := newSiblingSimulation(t, makeRenamedSpec("queue", mount))
		s.removeServiceAndSettle("db")
		s.removeServiceAndSettle("queue")
		s.deployAndSettle(selection)
		s.deployAndSettle(makeRenamedSpec("db", mount))
		s.requireOnlySlot("db", 2)
		s.requireWorker("db", "worker-1")
	}
}

func TestAmbiguousSlotNumberStillWaitsAfterTheSiblingIsCreatedAgain(t *testing.T) {
	for _, driver := range []string{"nfs", ""} {
		mount := makePerSlotMount(driver, false)
		queue := makeRenamedSpec("queue", mount)
		queue.Task.Env = []string{"ROLE=queue"}
		s := newSiblingSimulation(t, queue)
		s.removeServiceAndSettle("db")
		s.removeServiceAndSettle("queue")
		s.deployAndSettle(makeRenamedSpec("db", mount))
		s.deployAndSettle(queue)
		s.requireOnlySlot("queue", 1)
		s.requirePending("db", "begins at volume data-1, and that of another at data-2")
		s.removeServiceAndSettle("db")
		s.deployAndSettle(makeRenamedSpec("db", mount))
		s.requireOnlySlot("db", 2)
	}
}

func TestSlotThatWasPendingSinceARenameReturnsAfterARemoval(t *testing.T) {
	mount := makePerSlotMount("", false)
	s, renamed := newDatabaseSimulation(t, mount), makeNamedSpec("new-image", mount)
	renamed.Replicas = new(uint32(2))
	s.replaceService("db", renamed)
	s.requireOnlySlot(renamed.Name, 2)
	s.removeServiceAndSettle(renamed.Name)
	s.deployAndSettle(renamed)
	s.requireSlotWorkers(renamed.Name, "worker-0", "worker-1", "")
}
