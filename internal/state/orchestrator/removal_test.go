package orchestrator

import (
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// removeServiceDuringUpdate removes a service whose update has added replicas. The removal takes several blocks, and
// the first also excludes the worker of the old tasks from the new revision. It returns the exit of an updated task.
func (s *simulation) removeServiceDuringUpdate() *statepb.TaskStatusUpdate {
	s.addWorkers(0, 1, func(int, *api.WorkerSpec) {})
	s.deployService(makeServiceSpec("web", "v1", 30))
	s.runUntilSettled()
	s.addWorkers(1, 1, func(int, *api.WorkerSpec) {})
	service := makeServiceSpec("web", "v2", 60)
	service.Placement = &api.Placement{Constraints: []string{labelConstraint}}
	service.Update = &api.UpdatePolicy{
		Parallelism: new(uint32(30)), DelayMs: 3_600_000, FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK,
	}
	s.deployService(service)
	s.runSteps(3)
	updatedID := s.requireAssigned(1, strings.TrimSpace(strings.Repeat("v2 ", 30)))

	s.budget = &tinyBudget
	exclusion := &api.UpdateWorker{Name: "worker-0", AddLabels: []*api.Label{{Key: "excluded", Value: "true"}}}
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "web"}))
		s.requireNoError(o.UpdateWorker(s.nextCommandID(), exclusion))
	})
	return &statepb.TaskStatusUpdate{TaskId: updatedID, Exited: true, ExitCode: 1}
}

func (s *simulation) requireCompleteRemoval() {
	s.t.Helper()
	s.runUntilSettled()
	st := s.fleet.store
	s.require(st.Services.Len() == 0 && st.Totals == store.Totals{}, "%d services are left, with totals %+v",
		st.Services.Len(), st.Totals)
}

func TestRemovedServiceIsNotRolledBack(t *testing.T) {
	s := newSimulation(t)
	s.applyStatusUpdates(s.removeServiceDuringUpdate())
	s.requireCompleteRemoval()
}

func TestRaiseResumesTheRemovalOfALevel2Service(t *testing.T) {
	for name, exitsAtLevel2 := range map[string]bool{"before the rollback": false, "after the rollback": true} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(level2Reporter{t})
			// Feature level 2 violates the invariants in this history.
			s.checked = false
			exit := s.removeServiceDuringUpdate()
			if exitsAtLevel2 {
				s.applyStatusUpdates(exit)
				s.runSteps(50)
			}
			s.require(s.fleet.store.Services.Len() == 1, "feature level 2 completed the removal")
			s.checked = true
			s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(3) })
			if !exitsAtLevel2 {
				s.applyStatusUpdates(exit)
			}
			s.requireCompleteRemoval()
		})
	}
}
