package orchestrator

import (
	"fmt"
	"maps"
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestRaiseKeepsTheGlobalVolumeOfAWorkerWithoutASlot(t *testing.T) {
	for _, condition := range []string{"is draining", "is down"} {
		s := newContainerSimulation(level3Reporter{t}, 3)
		s.deployAndSettle(makeGlobalSpec("db", "worker-2", localMount))
		s.setAvailability("worker-2", drain)
		s.runUntilSettled()
		if condition == "is down" {
			s.setWorkersDown(true, 2)
			s.setAvailability("worker-2", active)
		}
		s.raiseToNewestLevel()
		s.checked = false
		s.removeServiceAndSettle("db")
		s.deployService(makeNamedSpec("db", localMount))
		s.requirePending("db", "volume data is on worker worker-2, which "+condition)
	}
}

func TestRaiseRequiresTheVolumeOfAStoppedService(t *testing.T) {
	for _, trigger := range []string{"scale", "exit"} {
		t.Run(trigger, func(t *testing.T) {
			s := newDatabaseSimulation(level3Reporter{t}, localMount)
			if trigger == "scale" {
				s.scaleService("db", 0)
				s.runUntilSettled()
			} else {
				s.exitTask(s.requireWorker("db", "worker-0"), 1)
			}
			s.raiseToNewestLevel()
			s.scaleService("db", 1)
			s.runFor(10)
			mask := s.requireWorker("db", "worker-0").RequiredVolumeMask
			s.require(mask == 1, "the task of db has RequiredVolumeMask %d, expected 1", mask)
		})
	}
}

func (s *simulation) raiseToNewestLevel() {
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(4) })
}

func TestRaiseKeepsTheHostPathOfARemovedService(t *testing.T) {
	s := newContainerSimulation(level3Reporter{t}, 3)
	s.deployAndSettle(constrainSpec(makeRenamedSpec("db", bindMount), "worker-2"))
	s.completeJob(constrainSpec(makeJobSpec(bindMount), "worker-1"))
	s.removeServiceAndSettle("job")
	s.removeServiceAndSettle("db")
	s.raiseToNewestLevel()
	s.deployAndSettle(makeRenamedSpec("database", bindMount))
	s.requireWorker("database", "worker-2")
}

func TestRaiseKeepsTheVolumesOfTwoRemovedDatabasesApart(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		s := newContainerSimulation(level3Reporter{t}, 3)
		s.deployAndSettle(constrainSpec(makeRenamedSpec("first", mount), "worker-1"))
		s.deployAndSettle(constrainSpec(makeRenamedSpec("second", mount), "worker-2"))
		s.removeServiceAndSettle("first")
		s.removeServiceAndSettle("second")
		s.raiseToNewestLevel()
		s.deployAndSettle(makeRenamedSpec("second", mount))
		s.requireWorker("second", "worker-2")
	}
}

func TestRaiseKeepsATakeoverFromAServiceWithoutReplicas(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount, sharedMount} {
		t.Run(mount.Source, func(t *testing.T) {
			s := newContainerSimulation(level3Reporter{t}, 1)
			s.deployAndSettle(makeRenamedSpec("blue", mount))
			s.scaleService("blue", 0)
			s.runUntilSettled()
			s.deployAndSettle(makeRenamedSpec("green", mount))
			s.raiseToNewestLevel()
			s.requireWaitForGreen(1)
		})
	}
}

func TestRaiseKeepsATransferFromBeingRolledBack(t *testing.T) {
	s := newDatabaseSimulation(level3Reporter{t}, localMount)
	s.deployAndSettle(makeDatabaseSpec("v2", 1, secondMount))
	s.deployAndSettle(constrainSpec(makeNamedSpec("receiver", localMount), "worker-0"))
	s.raiseToNewestLevel()
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "db"}, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, `volume data is being transferred to service "receiver"`)
	})
}

func TestRaiseKeepsTheServicesOfOneDeployTogether(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, sharedMount} {
		s, idle := newContainerSimulation(level3Reporter{t}, 3), makeRenamedSpec("idle", mount)
		idle.Replicas = new(uint32(0))
		s.deployServices(makeRenamedSpec("first", mount), idle, makeRenamedSpec("last", mount))
		s.runUntilSettled()
		s.raiseToNewestLevel()
		s.scaleService("idle", 1)
		s.runUntilSettled()
		s.require(s.getService("idle").GetRunningTasks() == 1, "idle has the tasks %v, expected 1 running", s.listTasks("idle"))
	}
}

// The simulation has no event history, like a cluster that has sealed the events of the scale-down.
func TestRaiseFromLevel2KeepsTheVolumesOfManyStoppedReplicas(t *testing.T) {
	const replicas = store.MaxStoppedTasks + 6
	s := newContainerSimulation(level2Reporter{t}, 3)
	listWorkers := func() map[uint32]string {
		return lo.SliceToMap(s.listAssignedTasks("db"), func(info *api.TaskInfo) (uint32, string) { return info.GetSlot(), info.GetWorker() })
	}
	s.deployAndSettle(makeDatabaseSpec("v1", replicas, makePerSlotMount("", false)))
	expected := listWorkers()
	s.require(len(expected) == replicas, "db has %d tasks, expected %d", len(expected), replicas)
	s.scaleService("db", 0)
	s.runUntilSettled()
	s.raiseToNewestLevel()
	s.scaleService("db", replicas)
	s.runUntilSettled()
	var violation error
	if actual := listWorkers(); !maps.Equal(actual, expected) {
		violation = fmt.Errorf("the slots of db are on %v, expected %v", actual, expected)
	}
	knownissue.ExpectFailure(t, "LOSS-59", violation)
}

func TestRaiseKeepsATakeoverByTheOlderService(t *testing.T) {
	s := newContainerSimulation(level3Reporter{t}, 1)
	for _, name := range []string{"green", "blue"} {
		s.deployAndSettle(makeRenamedSpec(name, sharedMount))
		s.scaleService(name, 0)
		s.runUntilSettled()
	}
	s.scaleService("green", 1)
	s.runUntilSettled()
	s.raiseToNewestLevel()
	s.requireWaitForGreen(1)
}

func TestRaiseTakesNoSharingByOtherProgramsForATakeover(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		s := newContainerSimulation(level3Reporter{t}, 2)
		for _, service := range [][2]string{{"proxy", "worker-0"}, {"db", "worker-0"}, {"batch", "worker-1"}} {
			s.deployAndSettle(constrainSpec(makeNamedSpec(service[0], mount), service[1]))
		}
		s.deployAndSettle(makeNamedSpec("db", mount))
		s.scaleService("db", 0)
		s.scaleService("batch", 0)
		s.runUntilSettled()
		s.raiseToNewestLevel()
		s.scaleService("db", 1)
		s.runUntilSettled()
		s.requireWorker("db", "worker-0")
	}
}

func TestRaiseKeepsATakeoverWithinOneDeploy(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, sharedMount} {
		s, green := newContainerSimulation(level3Reporter{t}, 1), makeRenamedSpec("green", mount)
		green.Replicas = new(uint32(0))
		s.deployServices(makeRenamedSpec("blue", mount), green)
		s.runUntilSettled()
		s.scaleService("blue", 0)
		s.runUntilSettled()
		s.scaleService("green", 1)
		s.runUntilSettled()
		s.raiseToNewestLevel()
		s.requireWaitForGreen(1)
	}
}

func TestRaiseRelatesStoppedServicesBesideOneWithAnotherEnvironment(t *testing.T) {
	s, mailer := newContainerSimulation(level3Reporter{t}, 1), makeRenamedSpec("mailer", sharedMount)
	mailer.Task.Env = []string{"ROLE=mailer"}
	for _, service := range []*api.ServiceSpec{makeRenamedSpec("blue", sharedMount), makeRenamedSpec("green", sharedMount), mailer} {
		s.deployAndSettle(service)
		s.scaleService(service.Name, 0)
		s.runUntilSettled()
	}
	s.raiseToNewestLevel()
	s.scaleService("green", 1)
	s.runUntilSettled()
	s.requireWaitForGreen(1)
}

func TestRaiseKeepsATakeoverWhileTheEnvironmentsDiffer(t *testing.T) {
	s, green := newContainerSimulation(level3Reporter{t}, 1), makeRenamedSpec("green", sharedMount)
	s.deployAndSettle(makeRenamedSpec("blue", sharedMount))
	s.scaleService("blue", 0)
	s.runUntilSettled()
	green.Task.Env = []string{"DEBUG=1"}
	s.deployAndSettle(green)
	s.raiseToNewestLevel()
	s.deployAndSettle(makeRenamedSpec("green", sharedMount))
	s.requireWaitForGreen(1)
}

func TestServiceThatSharedAVolumeScalesUpAfterTheRaise(t *testing.T) {
	s := newContainerSimulation(level3Reporter{t}, 2)
	s.deployServices(makeRenamedSpec("east", sharedMount), makeRenamedSpec("west", sharedMount))
	s.runUntilSettled()
	s.scaleService("west", 0)
	s.runUntilSettled()
	s.raiseToNewestLevel()
	s.scaleService("west", 1)
	s.runUntilSettled()
	knownissue.ExpectFailure(t, "TASK-69", s.checkTasks(s.getService("west").GetRunningTasks() == 1, "a running task of west"))
}

func TestRaiseKeepsATakeoverWithinOneDeployWhileTheEnvironmentsDiffer(t *testing.T) {
	s, green := newContainerSimulation(level3Reporter{t}, 1), makeRenamedSpec("green", sharedMount)
	green.Replicas, green.Task.Env = new(uint32(0)), []string{"DEBUG=1"}
	s.deployServices(makeRenamedSpec("blue", sharedMount), green)
	s.runUntilSettled()
	s.scaleService("blue", 0)
	s.runUntilSettled()
	s.scaleService("green", 1)
	s.runUntilSettled()
	s.raiseToNewestLevel()
	s.deployAndSettle(makeRenamedSpec("green", sharedMount))
	s.requireWaitForGreen(1)
}

func TestRaiseFromLevel2KeepsTheVolumesBelowARemainingSlot(t *testing.T) {
	s := newContainerSimulation(level2Reporter{t}, 2)
	s.deployAndSettle(makeDatabaseSpec("v1", 2, &api.Mount{Source: "data-{{.Task.Slot}}", Target: "/data"}))
	s.scaleService("db", 1)
	s.runUntilSettled()
	s.require(s.listAssignedTasks("db")[0].GetSlot() == 2, "db has the tasks %v, expected one in slot 2", s.listTasks("db"))
	s.raiseToNewestLevel()
	s.scaleService("db", 2)
	s.runUntilSettled()
	knownissue.ExpectFailure(t, "LOSS-59", s.checkTasks(s.fleet.store.LookUpService("db").GetSlot(1) != nil, "a task in slot 1"))
}

// The simulation has no event history, like a cluster that has sealed the events of the scale-down.
func TestTwoRaisesRequireNoVolumeThatWasAddedAfterAScaleDown(t *testing.T) {
	s := newContainerSimulation(level2Reporter{t}, 2)
	s.deployAndSettle(makeDatabaseSpec("v1", 6))
	s.scaleService("db", 4)
	s.runUntilSettled()
	s.deployAndSettle(makeDatabaseSpec("v1", 4, &api.Mount{Source: "data-{{.Task.Slot}}", Target: "/data"}))
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(3) })
	s.raiseToNewestLevel()
	s.scaleService("db", 5)
	st := s.fleet.store
	task := st.FindTask(st.LookUpService("db").GetSlot(5).TaskID)
	knownissue.ExpectFailure(t, "TASK-72", s.checkTasks(task.RequiredVolumeMask == 0, "no required volume in slot 5"))
}
