package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func TestPreemptionNeverLeavesOnlyACanary(t *testing.T) {
	// The canary reserves less, so the task of the earlier revision is the only victim that helps.
	web := makePrioritySpec("web", priorityNormal, 2, 2)
	s := newPrioritySimulation(t, 1, web)
	web.Task.Image, web.Task.CpuMillis, web.Update = "v2", 500, &api.UpdatePolicy{Canaries: 1}
	s.deployAndSettle(web)
	s.require(s.fleet.store.LookUpService("web").Rollout.AwaitsPromotion, "the update has no ready canary: %v", s.getService("web"))
	s.deployService(makePrioritySpec("critical", priorityHigh, 1, 3))
	s.requireVictims(10_000)

	// The canary itself may be a victim.
	s.deployService(makePrioritySpec("small", priorityHigh, 1, 2))
	s.requireVictims(10_000, "web")
	s.requireRunningCounts(map[string]uint32{"web": 1, "small": 1})
	s.require(s.fleet.store.LookUpService("web").GetUpdatedCount() == 0, "the remaining task is the canary: %v", s.getService("web"))
}
