package orchestrator

import (
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestLabelAfterASuspendedRollbackKeepsItsTargetAsTheFallback(t *testing.T) {
	s, service := newEvictedServiceSimulation(t, "v1", "v2")
	s.requireNoError(s.rollBackWeb(0))
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, 0)
	service.Labels = []*api.Label{{Key: "team", Value: "shop"}}
	s.deployImage(service, "v1")
	s.runFor(5)
	s.deployImage(service, "crash")
	s.setWorkersDown(false, 0)
	s.runUntilSettled()
	images := s.countImages()
	knownissue.ExpectFailure(t, "TASK-252", lo.Validate(images["v1"] == 2, "web has the images %v, expected 2 of v1", images))
}

func TestEnlargementAndScaleUpInBatchesPreemptOnlyWhatTheyNeed(t *testing.T) {
	web, batch := makePrioritySpec("web", priorityHigh, 1, 1), makePrioritySpec("batch", priorityLow, 6, 0)
	web.Update, batch.Task.CpuMillis = &api.UpdatePolicy{MonitorMs: new(uint32(1000))}, 500
	s := newPrioritySimulation(t, 1, web, batch)
	web.Task.CpuMillis, web.Replicas = 1500, new(uint32(2))
	s.deployService(web)
	var victims []string
	for range 300 {
		s.timeMs += 250
		victims = append(victims, listPreemptedServices(s.runBlock(nil))...)
		// The victims exit one at a time, the newest first.
		exits, others := lo.FilterReject(s.listStatusUpdates(), func(update *statepb.TaskStatusUpdate, _ int) bool { return update.GetExited() })
		victims = append(victims, listPreemptedServices(s.applyStatusUpdates(append(others, lo.Subset(exits, -1, 1)...)...))...)
	}
	s.requireRunningCounts(map[string]uint32{"web": 2, "batch": 2})
	knownissue.ExpectFailure(t, "TASK-244", lo.Validate(len(victims) == 4, "%d tasks were preempted, expected 4", len(victims)))
}
