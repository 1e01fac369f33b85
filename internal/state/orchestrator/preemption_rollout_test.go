package orchestrator

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestPreemptionSparesTheReplacementOfALastTask(t *testing.T) {
	for _, isRestart := range []bool{true, false} {
		web := makePrioritySpec("web", priorityNormal, 1, 4)
		web.Task.HealthCheck = &api.HealthCheck{HttpPort: 80}
		s := newPrioritySimulation(t, 1, web)
		s.deployService(makePrioritySpec("critical", priorityHigh, 1, 4))
		s.requireVictims(10_000)
		if isRestart {
			s.runBlock(func(o *Orchestrator) {
				s.requireNoError(o.RestartTask(s.nextCommandID(), &api.RestartTask{Service: "web", TaskId: s.listAssignedTasks("web")[0].GetId()}))
			})
		} else {
			s.deployImage(web, "v2")
		}
		// The worker prepares the replacement, and confirms the exit of its predecessor.
		for range 2 {
			s.applyStatusUpdates(slices.DeleteFunc(s.listStatusUpdates(), (*statepb.TaskStatusUpdate).GetStarted)...)
		}
		s.require(s.getService("web").GetRunningTasks() == 0, "the predecessor still runs: %v", s.getService("web"))
		// The replacement is not ready during these sweeps.
		s.requireChanges(s.passTimeWithoutUpdates(5000), 0, 0, 0)
		s.requireVictims(5000)
		s.requireRunningCounts(map[string]uint32{"web": 1})
	}
}

func (s *simulation) passTimeWithoutUpdates(durationMs int64) (changes []TaskChange) {
	for range durationMs / 250 {
		s.timeMs += 250
		changes = append(changes, s.runBlock(nil).TaskChanges...)
	}
	return changes
}

func TestStalledUpdateDoesNotKeepOtherReplicasFromPreempting(t *testing.T) {
	web := makePrioritySpec("web", priorityHigh, 1, 1)
	s := newPrioritySimulation(t, 1, web, makePrioritySpec("batch", priorityLow, 3, 1))
	web.Replicas, web.Update = nil, &api.UpdatePolicy{StartFirst: true}
	web.Placement = &api.Placement{Constraints: []string{"node.labels.absent==true"}}
	s.deployService(web)
	s.requireVictims(10_000)
	s.scaleService("web", 2)
	// The victim does not exit during these sweeps, and its claim must count for the replica of the earlier revision.
	s.requireChanges(s.passTimeWithoutUpdates(8000), 0, 1, api.CauseKind_CAUSE_KIND_PREEMPTION)
	s.requireVictims(10_000)
	s.requireRunningCounts(map[string]uint32{"web": 2, "batch": 2})
}
