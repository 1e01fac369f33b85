package orchestrator

import (
	"bytes"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestMissingLeaseStopsNoTaskAndEndsNoWaitForAnExit(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 1)
	s.deployService(service)
	s.requireChanges(s.setCondition(&statepb.WorkerCondition{LacksLease: true}), 0, 0, 0)
	s.runUntilSettled()
	s.requireChanges(s.deployImage(service, "v2"), 0, 1, byCommand)
	s.requireChanges(s.setCondition(&statepb.WorkerCondition{}), 0, 0, 0)
	s.requireChanges(s.setCondition(&statepb.WorkerCondition{LacksLease: true}), 0, 0, 0)
}

func TestTimeWithoutTheReportsOfAQuorumEvictsNoWorker(t *testing.T) {
	s, _ := newRolloutSimulation(t, 8, nil)
	runWithLag := func(lagMs int64) (isEvicted bool) {
		s.timeMs += maxClockStepMs
		s.runBlock(func(o *Orchestrator) { o.SetReportLag(lagMs) })
		return s.fleet.store.Workers.Get(0).Evicted
	}
	s.setWorkersDown(true, 0)
	for lagMs := int64(maxClockStepMs); lagMs <= 20_000; lagMs += maxClockStepMs {
		s.require(!runWithLag(lagMs) && !s.fleet.HasWork(), "worker-0 is evicted or evictable %d ms into an outage", lagMs)
	}
	for elapsedMs := maxClockStepMs; elapsedMs <= store.RecoveryGraceMs; elapsedMs += maxClockStepMs {
		isEvicted := runWithLag(0)
		s.require(isEvicted == (elapsedMs == store.RecoveryGraceMs), "worker-0 is evicted %d ms after an outage: %t", elapsedMs, isEvicted)
	}
}

func TestFirstContainerWorkerAmongSimulatedTasksNeedsApproval(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 2)
	condition := &statepb.WorkerCondition{Runtime: api.Runtime_RUNTIME_CONTAINER.Enum()}
	s.setCondition(condition)
	s.requireContains(s.getWorker("worker-0").GetMessage(), "quorate.runtime=container")
	s.require(!s.fleet.store.NeedsCondition(0, condition), "the managers would report the condition without end")
	service.Task.UnresolvedImage = true
	s.deployService(service)
	s.require(!s.getService("web").GetSpec().GetTask().IsContainer(), "the deploy has selected containers")
	s.requireCounts(s.countTasksBy("web", (*api.WorkerSpec).GetName), map[string]int{"worker-1": 2})

	s.updateWorker(&api.UpdateWorker{Name: "worker-0", AddLabels: []*api.Label{{Key: "quorate.runtime", Value: "container"}}})
	s.setCondition(condition)
	s.deployService(service)
	s.runUntilSettled()
	s.requireCounts(s.countTasksBy("web", (*api.WorkerSpec).GetName), map[string]int{"worker-0": 2})
}

func TestStopAfterATimeoutNamesThatCause(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 1)
	service.Update = &api.UpdatePolicy{ProgressDeadlineMs: 1000}
	s.deployService(service)
	s.requireChanges(s.advanceClock(70_000), 1, 1, api.CauseKind_CAUSE_KIND_TIMEOUT)
}

func TestHistoryNamesTheCommandThatEndedATask(t *testing.T) {
	draining := &api.UpdateWorker{Name: "worker-0", Availability: new(drain)}
	pausing := &api.UpdateWorker{Name: "worker-0", Availability: new(pause)}
	excluding := &api.UpdateWorker{Name: "worker-0", AddLabels: []*api.Label{{Key: "disk", Value: "none"}}}
	unrelated := &api.UpdateWorker{Name: "worker-0", AddLabels: []*api.Label{{Key: "rack", Value: "1"}}}
	for _, operations := range [][2]*api.UpdateWorker{{draining, unrelated}, {unrelated, draining}, {excluding, unrelated}, {unrelated, excluding}, {excluding, pausing}} {
		s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 1)
		service.Placement = &api.Placement{Constraints: []string{"node.labels.disk!=none"}}
		s.deployService(service)
		s.runUntilSettled()
		var expected certificate.Hash
		changes := s.runBlock(func(o *Orchestrator) {
			for _, operation := range operations {
				id := s.nextCommandID()
				if s.requireNoError(o.UpdateWorker(id, operation)); operation == draining || operation == excluding {
					expected = id
				}
			}
		}).TaskChanges
		changes = append(changes, s.runUntilSettled()...)
		var event api.Event
		s.require(len(changes) == 2 && changes[1].FillEvent(&event) && bytes.Equal(event.CommandId, expected[:]),
			"after %v, the history has %v, expected command %x", operations, &event, expected)
	}
}
