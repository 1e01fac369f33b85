package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

// ListRaiseObstacles returns what the raise from feature level 4 to 5 could convert only by a guess, each with its remedy.
// The store must be at level 4.
func (o *Orchestrator) ListRaiseObstacles() (obstacles []string) {
	// The fence of a local volume needs no conversion, because its store is detached.
	isListed := map[string]bool{}
	for _, claim := range o.store.ListSharedFences() {
		if isListed[claim.WorkerName] {
			continue
		}
		isListed[claim.WorkerName] = true
		remedy := "wait until it has had the time to stop them"
		if claim.FenceClockMs >= store.IndefiniteFenceClockMs {
			remedy = "start the engine and the agent of the worker with that name or, if that machine is off, run 'quorate node rm " + claim.WorkerName + "'"
		}
		obstacles = append(obstacles, stable.Sprintf("the tasks of the removed worker %q may still write a shared volume: %s", claim.WorkerName, remedy))
	}
	for _, index := range o.store.ServicesByName.All() {
		s := o.store.Services.Get(index)
		if obstacle := o.findRaiseObstacle(s); obstacle != "" {
			obstacles = append(obstacles, stable.Sprintf("service %q %s", s.GetName(), obstacle))
		}
	}
	return obstacles
}

func (o *Orchestrator) findRaiseObstacle(s *store.Service) string {
	bindsEqually := func(a, b store.Binding) bool {
		return a.Index == b.Index && a.Pattern == b.Pattern && a.Instance == b.Instance && a.Mount.EqualVT(b.Mount)
	}
	for _, earlier := range s.Config.Retained {
		if !slices.EqualFunc(earlier.Bindings, s.Config.Bindings, bindsEqually) {
			return "has an unfinished update of its volumes: let the update complete, or roll it back"
		}
	}
	if len(s.Config.Bindings) == 0 {
		return ""
	}
	if mount := FindUnscopedWorkerVolume(s.Config.Spec); mount != nil {
		return "has the network volume " + spec.Quote(mount.GetSource()) + ", which is another one on each worker: " +
			"state the scope local to keep each replica with its data, or shared to let it move without"
	}
	if firstGap := s.Slots.FindFreeIndex() + 1; s.Config.HasNumberedSlots() && int(firstGap) <= s.Slots.Len() {
		return stable.Sprintf("has slot %d but not slot %d, and level 5 numbers the slots of a service with volumes from 1: "+
			"scale it to %d now, which keeps all data, and scale it up after the raise", findHighestSlot(s), firstGap, firstGap-1)
	}
	if !s.Blocked && s.GetMissingCount()+s.PhaseCounts[store.PhaseVacant] > 0 {
		return "has replicas that the scheduler has yet to place: repeat the raise"
	}
	for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseUnplaced)) {
		if key >= store.MakePhaseKey(store.PhaseUnplaced+1) {
			break
		}
		if number := store.GetSlotNumber(key); o.scheduler.IsUndecidedAtLevel4(s, number) {
			return "has a replica whose data is undecided: " + o.scheduler.ExplainSlot(s, number)
		}
	}
	return ""
}

// FindUnscopedWorkerVolume returns a mount that keeps the replicas of service on their workers without stating so, or nil.
func FindUnscopedWorkerVolume(service *api.ServiceSpec) *api.Mount {
	mounts := service.GetTask().GetContainer().GetMounts()
	if index := slices.IndexFunc(mounts, spec.IsSharedPerWorker); index >= 0 && service.GetTask().IsContainer() && !service.GetGlobal() && !service.GetJob() {
		return mounts[index]
	}
	return nil
}
