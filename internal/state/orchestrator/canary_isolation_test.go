package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func TestScaleDownKeepsTheOnlyReadyTaskAlthoughItIsACanary(t *testing.T) {
	s, service := newRolloutSimulation(t, 2, &api.UpdatePolicy{Canaries: 1})
	s.deployImage(service, "v2")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 1, "v2": 1})
	s.failTask(s.listTasksOfImage("v1")[0].GetId())
	s.requireChanges(s.scaleService("web", 1).TaskChanges, 0, 0, 0)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v2": 1})
}

func TestUpdateWithCanariesChangesNoServiceWideSetting(t *testing.T) {
	for setting, edit := range map[string]func(*api.ServiceSpec){
		"priority": func(service *api.ServiceSpec) { service.Priority = api.Priority_PRIORITY_LOW },
		"labels":   func(service *api.ServiceSpec) { service.Labels = []*api.Label{{Key: "traefik.enable", Value: "true"}} },
		"restart policy": func(service *api.ServiceSpec) {
			service.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
		},
	} {
		s, service := newRolloutSimulation(t, 4, &api.UpdatePolicy{Canaries: 1})
		edit(service)
		update := setImage("v2", service.CloneVT())
		s.requireRejection(s.tryDeploy(update), api.ResultCode_RESULT_CODE_INVALID, "cannot change the "+setting)

		// These are the steps of the rejection's remedy.
		s.requireChanges(s.deployService(service).TaskChanges, 0, 0, 0)
		update.Labels = append(update.Labels, &api.Label{Key: "version", Value: "2"})
		s.deployService(update)
		s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 3, "v2": 1})
	}
}

func TestUpdateTakesTheSupersededCanaryBeforeAnUnreadySlot(t *testing.T) {
	s, service := newRolloutSimulation(t, 4, &api.UpdatePolicy{Parallelism: new(uint32(0))})
	s.deployImage(service, "v2")
	s.runUntil(250, func() bool { return s.getService("web").GetUpdatedTasks() == 4 })
	service.Update.Canaries = 1
	s.deployImage(service, "v3")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v2": 3, "v3": 1})
	s.failTask(s.listTasksOfImage("v2")[0].GetId())
	s.deployImage(service, "v4")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v2": 3, "v4": 1})
}

func TestUpdateTakesTheCanariesThatAnUnfinishedAbortHasLeft(t *testing.T) {
	s, service := newRolloutSimulation(t, 6, &api.UpdatePolicy{Canaries: 2})
	service.Rollback = &api.UpdatePolicy{DelayMs: 10_000}
	s.deployService(service)
	s.deployImage(service, "v2")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 4, "v2": 2})
	s.requireNoError(s.rollBackWeb(0))
	s.runUntil(250, func() bool { return s.getService("web").GetUpdatedTasks() == 5 })
	service.Update.Canaries = 1
	s.deployImage(service, "v3")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 5, "v3": 1})
}

func TestUpdateTakesAnUnpromotedCanaryBeforeTheSlotOfALaterUpdate(t *testing.T) {
	s, service := newRolloutSimulation(t, 4, &api.UpdatePolicy{Canaries: 2})
	s.deployImage(service, "v2")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 2, "v2": 2})
	service.Update = &api.UpdatePolicy{DelayMs: 60_000}
	s.deployImage(service, "v3")
	s.runUntil(250, func() bool { return s.getService("web").GetUpdatedTasks() == 1 })
	s.require(len(s.listTasksOfImage("v2")) == 1, "expected one remaining canary of v2")
	service.Update = &api.UpdatePolicy{Canaries: 1}
	s.deployImage(service, "v4")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 2, "v3": 1, "v4": 1})
}

func TestGlobalSlotThatOnlyTheCanariesAdmitWaitsForThePromotion(t *testing.T) {
	agent := makePrioritySpec("web", priorityLow, 0, 2)
	agent.Global, agent.Replicas = true, nil
	agent.Placement, agent.Update = &api.Placement{Constraints: []string{"node.hostname!=worker-2"}}, &api.UpdatePolicy{DelayMs: 60_000}
	filler := makePrioritySpec("filler", priorityLow, 1, 4)
	s := newPrioritySimulation(t, 3, agent, filler)
	agent.Placement = nil
	s.deployImage(agent, "v2")
	agent.Update.Canaries, agent.Update.DelayMs = 1, 0
	s.deployImage(agent, "v3")
	s.runSeconds(20)
	s.scaleService("filler", 0)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 1, "v3": 1})
	s.runBlock(func(o *Orchestrator) { s.requireNoError(s.submitPromotion(o, "web")) })
	s.requireSettledImages(stateCompleted, map[string]int{"v3": 3})
}
