package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

// ListRaiseObstacles returns what the raise from feature level 4 to 5 could convert only by a guess, each with its remedy.
// The store must be at level 4.
func (o *Orchestrator) ListRaiseObstacles() (obstacles []string) {
	// The raise converts the fence of a local volume.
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
	earlierTasks := o.describeEarlierTasks()
	for _, index := range o.store.ServicesByName.All() {
		s := o.store.Services.Get(index)
		if obstacle := cmp.Or(o.findRaiseObstacle(s), earlierTasks[s.ID]); obstacle != "" {
			obstacles = append(obstacles, stable.Sprintf("service %q %s", s.GetName(), obstacle))
		}
	}
	return obstacles
}

// ExplainRestoreGrace says why a raise from feature level 4 must wait for the grace period of a restore, or returns "". Level 5 does
// not know that period, so it would start the writers of shared volumes beside those of the old cluster.
func (o *Orchestrator) ExplainRestoreGrace() string {
	if !o.store.IsInRestoreGrace() {
		return ""
	}
	return stable.Sprintf("a task of the cluster before the restore may still write a shared volume, even one that the backup lacks: "+
		"move the workers, and repeat the raise when the restore's grace period has ended, which takes about %d s", store.RestoreGraceMs/1000)
}

func bindsEqually(a, b store.Binding) bool {
	return a.Index == b.Index && a.Pattern == b.Pattern && a.Instance == b.Instance && a.Mount.EqualVT(b.Mount)
}

// listTaskBindings returns the bindings of template, which may be of any revision of s.
func listTaskBindings(s *store.Service, template *store.Template) []store.Binding {
	current := s.Config.Spec
	return store.ListBindings(&api.ServiceSpec{Name: s.GetName(), Stack: current.GetStack(), Global: s.IsGlobal(), Job: current.GetJob(), Task: template.Spec})
}

// describeEarlierTasks returns an obstacle, by service ID, for the tasks that an update of their volumes has left running.
func (o *Orchestrator) describeEarlierTasks() map[uint64]string {
	obstacles, isChecked := map[uint64]string{}, map[*store.Template]bool{}
	for _, w := range o.store.Workers.Ascend(0) {
		for t := range w.Tasks.All() {
			if t.IsStopping() || isChecked[t.Template] || !o.store.ClassifyData(t.Template).HasVolumes {
				continue
			}
			isChecked[t.Template] = true
			if s := o.store.FindService(t.Template.ServiceID); obstacles[s.ID] == "" && !slices.EqualFunc(listTaskBindings(s, t.Template), s.Config.Bindings, bindsEqually) {
				obstacles[s.ID] = stable.Sprintf("has a task with the volumes of an earlier revision on worker %s: "+
					"let it be replaced, as 'quorate service ps' explains, or scale the service down", w.Spec.GetName())
			}
		}
	}
	return obstacles
}

func (o *Orchestrator) findRaiseObstacle(s *store.Service) string {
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
