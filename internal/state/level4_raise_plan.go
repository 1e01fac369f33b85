package state

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

// The raises to feature levels 2 to 4 are released, so they cannot reject what they convert by a guess. PlanRaise lists that for the client.

const (
	// maxPlanEntries is the length of each list of a plan. It keeps the response below api.MaxMessageBytes.
	maxPlanEntries = 1000
	// level1ExitCount is the number of exit codes that feature level 1 keeps for a service.
	level1ExitCount = 10
)

// PlanRaise returns what a raise to FeatureLevel would do. It changes nothing, and its result is in no hash.
func (s *State) PlanRaise() *api.RaisePlan {
	plan := s.PlanRestore()
	if obstacle := s.orchestrator.ExplainRestoreGrace(); s.IsBelowLevel5() && obstacle != "" {
		plan.Obstacles = append(plan.Obstacles, obstacle)
	}
	return plan
}

// PlanRestore is PlanRaise for the raise in a restore of s, which does not wait for the grace period of an earlier restore.
func (s *State) PlanRestore() *api.RaisePlan {
	plan := &api.RaisePlan{}
	if !s.IsBelowLevel5() {
		return plan
	}
	absentWorker := s.findWorkerWithoutTasks()
	for _, index := range s.getStore().ServicesByName.All() {
		service := s.getStore().Services.Get(index)
		describe := func(problem string) []string {
			return []string{stable.Sprintf("service %q %s", service.GetName(), problem)}[:store.CountIf(problem != "")]
		}
		plan.Losses = append(plan.Losses, describe(s.findRaiseLoss(service))...)
		plan.Warnings = append(plan.Warnings, describe(s.findRaiseWarning(service, absentWorker))...)
	}
	trial := s.forkAtLevel4(&request{})
	if s.IsBelowLevel4() {
		plan.Warnings = append(plan.Warnings, trial.listAssumedTakeovers()...)
	}
	plan.Warnings = append(plan.Warnings, trial.listGrantWarnings()...)
	for name, token := range trial.joinTokens.byName.All() {
		if token.Creator == "" && token.RemainingUses > 0 && token.ExpiresAtMs > s.header.TimeMs {
			plan.Losses = append(plan.Losses, stable.Sprintf("join token %q has no known creator, so no worker can join with it after the raise: "+
				"revoke it, and create another after the raise", name))
		}
	}
	if plan.Obstacles = trial.orchestrator.ListRaiseObstacles(); len(plan.Obstacles) == 0 {
		plan.AddedMountKeys = trial.orchestrator.ListAddedMountKeys()
	}
	for _, list := range []*[]string{&plan.Obstacles, &plan.Losses, &plan.Warnings} {
		if count := len(*list); count > maxPlanEntries {
			*list = append((*list)[:maxPlanEntries], stable.Sprintf("and %d more", count-maxPlanEntries))
		}
	}
	if count := len(plan.AddedMountKeys); count > maxPlanEntries {
		plan.AddedMountKeys = plan.AddedMountKeys[:maxPlanEntries]
		plan.Warnings = append(plan.Warnings, stable.Sprintf("%d more mounts get keys, which 'quorate service inspect' shows after the raise", count-maxPlanEntries))
	}
	return plan
}

// findRaiseLoss returns what the raise from the level of s to level 4 can get wrong about service, with the remedy, or "".
func (s *State) findRaiseLoss(service *store.Service) string {
	hasVolumes, hasStopped := service.HasVolumes() && !service.IsGlobal(), service.Stopped.Len() > 0
	switch level := s.membership.FeatureLevel; {
	case level == 1 && service.PhaseCounts[store.PhaseFinished] > level1ExitCount:
		return stable.Sprintf("has more than %d finished replicas, and level 1 has not kept which of them failed, so their outcomes can change: "+
			"remove it before the raise", level1ExitCount)
	case level == 2 && hasVolumes && service.Stopped.Len() >= store.MaxStoppedTasks:
		return stable.Sprintf("has volumes, and level 2 has kept the workers of only %d of its stopped tasks, so replicas that were scaled down can start empty: "+
			"scale it to the highest count that it has had, and check the data of its replicas", store.MaxStoppedTasks)
	case level == 2 && hasVolumes && int(service.Slots.FindFreeIndex()) < service.Slots.Len():
		return "has volumes, and a scale-down has kept a higher slot, so the lower ones do not return: scale it up until its slots have no gap"
	case level < 4 && hasStopped && orchestrator.FindUnscopedWorkerVolume(service.Config.Spec) != nil:
		return "has a network volume that is named after its worker, so a replica that was scaled down can get the volume of another worker: " +
			"scale it to the highest count that it has had"
	}
	return ""
}

// findWorkerWithoutTasks returns the name of a container worker that is down or drained, or "".
func (s *State) findWorkerWithoutTasks() string {
	for _, worker := range s.getStore().Workers.Ascend(0) {
		if worker.Spec.GetRuntime() == api.Runtime_RUNTIME_CONTAINER && !worker.KeepsTasks() {
			return worker.Spec.GetName()
		}
	}
	return ""
}

// findRaiseWarning returns why a task of service may have to wait for an operator after the raise, or "". absentWorker is a
// result of findWorkerWithoutTasks.
func (s *State) findRaiseWarning(service *store.Service, absentWorker string) string {
	config := service.Config
	// Feature level 4 keeps no record of a volume that a stopped task has only read.
	if absentWorker != "" && service.IsGlobal() && slices.ContainsFunc(config.Bindings, func(b store.Binding) bool {
		return !b.IsWriter && !b.IsShared && b.Kind != api.VolumeKind_VOLUME_KIND_HOST_PATH && !b.Mount.GetExternal()
	}) {
		return stable.Sprintf("only reads a volume, which the raise cannot find on a worker that is down or drained, such as %q; "+
			"activate those first, or adopt the volume there later with 'quorate volume move --without-data'", absentWorker)
	}
	mayBeOlderThanVolumes := config.Revisions[0].Revision > 1 || len(config.ListRevisionsBeforeMounts()) > 0
	hasHigherSlot := slices.ContainsFunc(service.Stopped.List(), func(task store.StoppedTask) bool { return service.GetSlot(task.Slot) == nil })
	if s.IsBelowLevel4() && config.Template.Data.IsPinned() && !service.IsGlobal() && mayBeOlderThanVolumes && hasHigherSlot {
		return "may have got a volume after a scale-down at level 2; a scale-up then reports the data of those replicas as missing, " +
			"and 'quorate volume move --without-data' starts them"
	}
	return ""
}

// listAssumedTakeovers describes the services without replicas whose volume the raise to level 4 has given to another one.
func (s *State) listAssumedTakeovers() (warnings []string) {
	fleet := s.getStore()
	for name, index := range fleet.ServicesByName.All() {
		service := fleet.Services.Get(index)
		isTakenOver := service.PredecessorServiceID != 0 ||
			slices.ContainsFunc(fleet.ListSlotClaims(service.Config.Template.GetOwner(), 1), func(c *store.Claim) bool { return c.TakeoverSequence != 0 })
		if service.Replicas == 0 && !service.IsGlobal() && isTakenOver {
			warnings = append(warnings, stable.Sprintf("service %q has 0 replicas, and another service writes its volume, which counts as a takeover; "+
				"if both are meant to write it, keep both running during the raise", name))
		}
	}
	return warnings
}
