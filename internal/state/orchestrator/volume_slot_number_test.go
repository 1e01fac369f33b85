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
