package orchestrator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestCompletedClaimGoesToItsOwnReplica(t *testing.T) {
	// Each case enlarges slot 1 of web from 1 to 1.5 CPUs on the full worker-0, and has a second replica without a predecessor.
	for name, test := range map[string]struct {
		initialReplicas uint32
		// victimCount is the number of victims of the first two claims.
		victimCount int
		update      func(*simulation, *api.ServiceSpec)
	}{
		"missing replica": {1, 4, func(s *simulation, web *api.ServiceSpec) {
			web.Replicas = new(uint32(2))
			s.deployService(web)
		}},
		"missing replica of the earlier revision": {1, 3, func(s *simulation, web *api.ServiceSpec) {
			web.Replicas, web.Update = nil, nil
			s.deployService(web)
			s.scaleService("web", 2)
		}},
		"vacant slot": {2, 4, func(s *simulation, web *api.ServiceSpec) {
			filler := makePrioritySpec("filler", priorityHigh, 1, 3)
			filler.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-1"}}
			s.deployAndSettle(filler)
			s.deployService(web)
			s.runBlock(func(o *Orchestrator) {
				_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-1", Force: true})
				s.requireNoError(err)
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			web, batch := makePrioritySpec("web", priorityHigh, test.initialReplicas, 1), makePrioritySpec("batch", priorityLow, 6, 0)
			web.Update, batch.Task.CpuMillis = &api.UpdatePolicy{Parallelism: new(uint32(0))}, 500
			batch.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-0"}}
			s := newPrioritySimulation(t, int(test.initialReplicas), web, batch)
			web.Task.CpuMillis = 1500
			test.update(s, web)
			s.requireChanges(s.passTimeWithoutUpdates(8000), 0, test.victimCount, api.CauseKind_CAUSE_KIND_PREEMPTION)
			claims := s.fleet.store.Priorities.Record.GetClaims()
			require.Len(t, claims, 2)
			// The victim for slot 1 exits after those for the second replica.
			slotClaim := claims[slices.IndexFunc(claims, func(claim *statepb.PreemptionClaim) bool { return claim.GetSlot() == 1 })]
			s.applyStatusUpdates(slices.DeleteFunc(s.listStatusUpdates(), func(exit *statepb.TaskStatusUpdate) bool {
				return slices.Contains(slotClaim.GetVictimIds(), exit.GetTaskId())
			})...)
			// In all, web needs 2 further CPUs, which 4 victims have.
			s.requireVictims(30_000, slices.Repeat([]string{"batch"}, 4-test.victimCount)...)
			s.requireRunningCounts(map[string]uint32{"web": 2, "batch": 2})
			require.EqualValues(t, 2, s.getService("web").GetUpdatedTasks())
		})
	}
}
