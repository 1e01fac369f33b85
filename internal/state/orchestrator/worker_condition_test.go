package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func (s *simulation) setCondition(condition *statepb.WorkerCondition) []TaskChange {
	condition.WorkerKey = newReader(s.fleet).GetWorkerSpec(0).GetKey()
	return s.runBlock(func(o *Orchestrator) { o.SetWorkerCondition(condition) }).TaskChanges
}

func TestWorkerWithoutALeaseKeepsItsTasksAndGetsNoNewOnes(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeServiceSpec("web", "v1", 1))
	s.runUntilSettled()
	s.requireChanges(s.setCondition(&statepb.WorkerCondition{LacksLease: true}), 0, 0, 0)
	s.requireChanges(s.scaleService("web", 3).TaskChanges, 0, 0, 0)
	s.requireContains(s.getWorker("worker-0").GetMessage(), "fewer than three managers")
	s.requireChanges(s.setCondition(&statepb.WorkerCondition{}), 2, 0, continuation)
}

func TestMissingLeaseStopsNoTaskAndEndsNoWaitForAnExit(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 1)
	s.deployService(service)
	s.requireChanges(s.setCondition(&statepb.WorkerCondition{LacksLease: true}), 0, 0, 0)
	s.runUntilSettled()
	s.requireChanges(s.deployImage(service, "v2"), 0, 1, byCommand)
	s.requireChanges(s.setCondition(&statepb.WorkerCondition{}), 0, 0, 0)
	s.requireChanges(s.setCondition(&statepb.WorkerCondition{LacksLease: true}), 0, 0, 0)
}

func TestStopForAMissingEngineIsNotAttributedToACommandOfTheSameBlock(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeServiceSpec("web", "v1", 1))
	s.setAvailability("worker-0", pause)
	s.requireChanges(s.runBlock(func(o *Orchestrator) {
		o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: newReader(o).GetWorkerSpec(0).GetKey(), LacksEngine: true})
		s.submitAvailability(o, "worker-0", active)
	}).TaskChanges, 0, 1, api.CauseKind_CAUSE_KIND_WORKER_UP)
}

func TestCapacityFollowsTheWorkersCondition(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeServiceSpec("web", "v1", 4))
	s.requireChanges(s.setCondition(&statepb.WorkerCondition{CpuMillis: 200}), 0, 0, 0)
	s.requireChanges(s.scaleService("web", 9).TaskChanges, 0, 0, 0)
	info := s.getWorker("worker-0")
	s.require(info.GetReservedCpuMillis() == 400 && info.GetSpec().GetMemoryMib() == makeWorkerSpec(0).GetMemoryMib(), "worker: %v", info)
	s.requireContains(info.GetMessage(), "more CPU or memory")
	s.requireChanges(s.setCondition(&statepb.WorkerCondition{CpuMillis: 600}), 2, 0, continuation)
	s.require(!s.fleet.store.NeedsCondition(0, &statepb.WorkerCondition{Address: "two words"}), "an invalid address would be applied")
}

func TestEveryLaterRootProvesARemoval(t *testing.T) {
	s := newRegionalSimulation(t, 3)
	for _, name := range []string{"worker-0", "worker-1"} {
		s.runBlock(func(o *Orchestrator) {
			_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: name})
			s.requireNoError(err)
		})
	}
	s.addWorkers(3, 2, nil)
	restored, err := decodeSnapshot(encodeSnapshot(s.fleet))
	s.requireNoError(err)
	for number := range 5 {
		encoded, path := restored.store.Trees.GetFinalAssignment(certificate.PublicKey(makeWorkerSpec(number).GetKey()))
		err := certificate.VerifyMerkleProof(s.fleet.store.Trees.AssignmentsRoot(), encoded, path)
		s.require((err == nil) == (number < 2), "the proof of the removal of worker %d gives %v", number, err)
	}
}

func TestNewestStoppedTasksAreListedOnRequest(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	s.deployService(makeServiceSpec("web", "v1", store.MaxStoppedTasks+5))
	s.scaleService("web", 0)
	s.runUntilSettled()
	stopped := s.readAllPages(&api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, IncludeStoppedTasks: true, Limit: 7}).GetTasks()
	s.require(len(stopped) == store.MaxStoppedTasks && len(s.listTasks("web")) == 0, "%d stopped tasks are listed, expected %d", len(stopped), store.MaxStoppedTasks)
}
