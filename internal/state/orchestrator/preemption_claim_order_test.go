package orchestrator

import (
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestCompletedClaimGoesToItsOwnReplica(t *testing.T) {
	web := makePrioritySpec("web", priorityHigh, 1, 1)
	batch := makePrioritySpec("batch", priorityLow, 6, 0)
	web.Update, batch.Task.CpuMillis = &api.UpdatePolicy{Parallelism: new(uint32(0))}, 500
	s := newPrioritySimulation(t, 1, web, batch)
	web.Replicas, web.Task.CpuMillis = new(uint32(2)), 1500
	s.deployService(web)
	s.requireChanges(s.passTimeWithoutUpdates(8000), 0, 4, api.CauseKind_CAUSE_KIND_PREEMPTION)
	// The victim for the replacement in slot 1 exits after the three for the new replica.
	lastVictimID := s.fleet.store.Priorities.Record.GetClaims()[0].GetVictimIds()[0]
	for _, exit := range s.listStatusUpdates() {
		if exit.GetTaskId() != lastVictimID {
			s.applyStatusUpdates(exit)
		}
	}
	victims := s.listVictims(20_000)
	s.requireRunningCounts(map[string]uint32{"web": 2, "batch": 2})
	knownissue.ExpectFailure(t, "TASK-244", lo.Validate(len(victims) == 0, "the further victims are %v, expected none", victims))
}
