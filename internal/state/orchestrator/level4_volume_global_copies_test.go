package orchestrator

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// newModeChangeSimulation replaces a global db that excludes worker-2 by one with replicaCount replicas.
func newModeChangeSimulation(t *testing.T, mount *api.Mount, replicaCount uint32) *simulation {
	s, global := newLevel4Simulation(t, 3), makeRenamedSpec("db", mount)
	global.Global, global.Replicas, global.Placement = true, nil, &api.Placement{Constraints: []string{"node.hostname!=worker-2"}}
	s.deployAndSettle(global)
	s.replaceService("db", makeDatabaseSpec("v1", replicaCount, mount))
	s.runUntilSettled()
	return s
}

func (s *simulation) moveDatabaseSlot(slot uint32, worker string) {
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: "db", Slot: slot, Worker: worker}))
	})
	s.runUntilSettled()
}

// requireSlotWorkers takes the worker of each slot from 1 on, or "" for a slot without a task.
func (s *simulation) requireSlotWorkers(service string, expected ...string) {
	s.t.Helper()
	workers := make([]string, len(expected))
	for _, info := range s.listAssignedTasks(service) {
		workers[info.GetSlot()-1] = info.GetWorker()
	}
	s.require(slices.Equal(workers, expected), "the slots of %s are on %q, expected %q", service, workers, expected)
}

func TestFurtherReplicasWaitForTheCopiesOfAGlobalService(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		s := newModeChangeSimulation(t, mount, 3)
		s.requireSlotWorkers("db", "", "", "")
		s.moveDatabaseSlot(1, "worker-1")
		s.requireSlotWorkers("db", "worker-1", "", "")
		s.moveDatabaseSlot(2, "worker-0")
		s.requireSlotWorkers("db", "worker-1", "worker-0", "worker-2")
		renamed := makeRenamedSpec("renamed", mount)
		renamed.Replicas = new(uint32(3))
		s.replaceService("db", renamed)
		s.runUntilSettled()
		s.requireSlotWorkers("renamed", "worker-1", "worker-0", "worker-2")
	}
}

func TestFurtherReplicaSelectsAGlobalCopyBeforeTheFirst(t *testing.T) {
	s := newModeChangeSimulation(t, localMount, 2)
	s.moveDatabaseSlot(2, "worker-0")
	s.requireSlotWorkers("db", "worker-1", "worker-0")
}

func TestFurtherReplicasIgnoreTheGlobalCopiesThatNoSlotHasSelected(t *testing.T) {
	for _, workers := range [][]string{{"worker-1"}, {"worker-1", "worker-2"}} {
		s := newModeChangeSimulation(t, localMount, uint32(len(workers)))
		for index, worker := range workers {
			s.moveDatabaseSlot(uint32(index+1), worker)
		}
		s.scaleService("db", 3)
		s.require(len(s.listAssignedTasks("db")) == 3, "db has the tasks %v, expected three assigned ones", s.listTasks("db"))
	}
}

func TestFurtherReplicasIgnoreARemovedGlobalServiceThatRanBesideThem(t *testing.T) {
	s, agent := newDatabaseSimulation(t, localMount), makeNamedSpec("agent", localMount)
	agent.Global, agent.Replicas = true, nil
	s.deployAndSettle(agent)
	s.removeServiceAndSettle("agent")
	s.scaleService("db", 3)
	s.require(len(s.listAssignedTasks("db")) == 3, "db has the tasks %v, expected three assigned ones", s.listTasks("db"))
}

func TestFurtherReplicasIgnoreTheGlobalCopiesThatAnotherServiceHasContested(t *testing.T) {
	for _, agent := range []*api.ServiceSpec{makeNamedSpec("agent", localMount), makeRenamedSpec("agent", localMount)} {
		s, global := newLevel4Simulation(t, 3), agent.CloneVT()
		global.Global, global.Replicas = true, nil
		s.deployServices(makeRenamedSpec("db", localMount), global)
		s.runUntilSettled()
		s.removeServiceAndSettle("agent")
		s.deployAndSettle(constrainSpec(agent, "worker-1"))
		s.scaleService("db", 3)
		s.require(len(s.listAssignedTasks("db")) == 3, "db has the tasks %v, expected three assigned ones", s.listTasks("db"))
	}
}

func TestFurtherReplicasDoNotWaitForTheGlobalCopyOfARemovedWorker(t *testing.T) {
	s := newModeChangeSimulation(t, localMount, 2)
	s.removeWorker("worker-0")
	s.moveDatabaseSlot(1, "worker-1")
	s.requireSlotWorkers("db", "worker-1", "worker-2")
}

func TestScaleUpAfterAChangeOfModeWaitsForTheRemainingCopy(t *testing.T) {
	s := newModeChangeSimulation(t, localMount, 1)
	s.moveDatabaseSlot(1, "worker-1")
	s.setAvailability("worker-0", drain)
	s.scaleService("db", 2)
	s.runUntilSettled()
	knownissue.ExpectFailure(t, "LOSS-60", s.checkTasks(len(s.listAssignedTasks("db")) == 1, "no second task of db"))
}

func TestRemovalOfAWorkerDoesNotEndTheWaitForItsGlobalCopy(t *testing.T) {
	s := newModeChangeSimulation(t, localMount, 2)
	s.moveDatabaseSlot(1, "worker-1")
	s.removeWorker("worker-0")
	s.runUntilSettled()
	s.requireSlotWorkers("db", "worker-1", "")
}

func TestGlobalCopyOfARejoinedWorkerRemainsForAFurtherReplica(t *testing.T) {
	s := newModeChangeSimulation(t, localMount, 2)
	s.removeWorker("worker-0")
	s.addWorkers(3, 1, func(_ int, worker *api.WorkerSpec) {
		worker.Name, worker.Runtime = "worker-0", api.Runtime_RUNTIME_CONTAINER
	})
	s.moveDatabaseSlot(1, "worker-1")
	s.requireSlotWorkers("db", "worker-1", "")
}
