package scheduler

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// This file selects the store of a store.VolumeGroup.

// occupiedReason does not name the other instance, which may belong to another team.
const occupiedReason = "another instance with the same source"

// MaxFailedStores is the number of stores on which the creation of an instance is tried.
const MaxFailedStores = 256

// maxGroupSearchCost is the cost after which the search for one group's store passes over the remaining workers. A group of one replica
// reaches it only with more workers than a cluster can have.
const maxGroupSearchCost = 4 * store.MaxWorkers

// PlanPlacement returns the group of the slot with number, whose affinity has NeedsPlacement, and the worker whose store gets the copies
// that it lacks. The worker is nil if there is none. It invalidates the block's selector.
func (sc *Scheduler) PlanPlacement(s *store.Service, r *store.ParsedRevision, number uint32) (*store.VolumeGroup, *store.Worker) {
	g := sc.store.FindGroup(s, r, number)
	sc.chargeReads(g.ReadCount)
	anchor, other := g.FindAnchors()
	needsCopy := func(instance *store.GroupInstance) bool { return anchor == nil || instance.Copy == nil }
	if clash, _ := g.FindSourceClash(needsCopy, false); g.IsTooLarge || other != nil || clash != nil {
		return g, nil
	}
	if anchor != nil {
		w := sc.store.GetCopyWorker(anchor.Copy)
		isComplete := !slices.ContainsFunc(g.Instances, func(instance store.GroupInstance) bool { return instance.Copy == nil })
		if w == nil || isComplete || sc.isOccupied(g, w, needsCopy) {
			return g, nil
		}
		return g, w
	}
	failedIDs := sc.listAvoidedStores(g)
	if len(failedIDs) >= MaxFailedStores {
		return g, nil
	}
	accepts := func(w *store.Worker) bool {
		return !slices.Contains(failedIDs, w.StoreID) && sc.ExplainGroupRefusal(g, w, needsCopy) == ""
	}
	// A replica that gains a volume stays on its worker, where it may be the only one that fits.
	if sl := s.GetSlot(number); sl != nil && max(sl.TaskID, sl.PredecessorID) != 0 {
		if w := sc.store.GetWorkerOf(max(sl.TaskID, sl.PredecessorID)); accepts(w) {
			return g, w
		}
	}
	return g, sc.SelectGroupWorker(g, accepts)
}

// listAvoidedStores returns the stores on which a creation of g has failed. If the constraints have come to exclude the last of
// those, the earlier ones get another attempt.
func (sc *Scheduler) listAvoidedStores(g *store.VolumeGroup) []uint32 {
	for _, instance := range g.Instances {
		if !store.HasFailedCreation(instance.Record) {
			continue
		}
		if w := sc.store.GetCopyWorker(instance.Copy); w != nil && sc.findExcludingMember(g, w) != nil {
			return []uint32{instance.Copy.StoreId}
		}
		return append(slices.Clip(instance.Record.FailedStoreIds), instance.Copy.StoreId)
	}
	return nil
}

// SelectGroupWorker returns the best worker for the first member of g among those for which accepts holds, or nil. g must have a member.
func (sc *Scheduler) SelectGroupWorker(g *store.VolumeGroup, accepts func(*store.Worker) bool) *store.Worker {
	p := sc.NewTargetSelector(g.Members[0].Service, g.Members[0].Revision)
	for index, member := range g.Members {
		if index > 0 && restrictsGroup(g, member) && member.Revision != g.Members[index-1].Revision {
			p.eligible = sc.store.WorkerSets.FilterByConstraints(&p.arena, p.eligible, member.Revision)
			sc.store.Block.SearchCost += len(p.eligible)
		}
	}
	limit := sc.store.Block.SearchCost + maxGroupSearchCost
	p.root.exhausted, p.accepts = len(p.eligible) == 0, func(w *store.Worker) bool { return sc.store.Block.SearchCost < limit && accepts(w) }
	if index, found := p.Peek(); found {
		return sc.store.Workers.Get(index)
	}
	return nil
}

// restrictsGroup reports whether the constraints and the demand of member count. Each replica counts with one revision: the first
// member's replica with that member's, and the others with their current one.
func restrictsGroup(g *store.VolumeGroup, member store.GroupMember) bool {
	if first := g.Members[0]; member.Service == first.Service && (member.Slot == first.Slot || member.Slot == 0) {
		return member.Revision == first.Revision
	}
	return member.Revision == member.Service.Config.ParsedRevision
}

// findExcludingMember returns a member of g whose constraints do not admit w, or nil.
func (sc *Scheduler) findExcludingMember(g *store.VolumeGroup, w *store.Worker) *store.GroupMember {
	for index, member := range g.Members {
		if restrictsGroup(g, member) && !member.Revision.Placement.Admits(w.Terms) {
			return &g.Members[index]
		}
	}
	for index, member := range g.StoppedMembers {
		if !member.Revision.Placement.Admits(w.Terms) {
			return &g.StoppedMembers[index]
		}
	}
	return nil
}

// FindOccupiedInstance returns an instance of g that needs a copy, and the key of the instance that keeps it off the store of w.
// The first result is nil if there is none.
func (*Scheduler) FindOccupiedInstance(g *store.VolumeGroup, w *store.Worker, needsCopy func(*store.GroupInstance) bool) (*store.GroupInstance, uint64) {
	for index := range g.Instances {
		if instance := &g.Instances[index]; needsCopy(instance) {
			if occupant := g.FindOccupant(instance, w); occupant != 0 {
				return instance, occupant
			}
		}
	}
	return nil, 0
}

func (sc *Scheduler) isOccupied(g *store.VolumeGroup, w *store.Worker, needsCopy func(*store.GroupInstance) bool) bool {
	blocked, _ := sc.FindOccupiedInstance(g, w, needsCopy)
	return blocked != nil
}

// DescribeOccupant says that the instance with key keeps the one with blockedKey off a worker. It does not name the host path's volume of another stack,
// which may belong to another team.
func (sc *Scheduler) DescribeOccupant(blockedKey, key uint64) string {
	v, occupant := sc.store.Catalog.GetVolume(store.GetVolumeID(blockedKey)), sc.store.Catalog.GetInstance(key)
	name, other := sc.store.Catalog.FormatInstanceName(key), sc.store.Catalog.GetVolume(store.GetVolumeID(key))
	if other == nil || v.Definition.Kind == api.VolumeKind_VOLUME_KIND_HOST_PATH && other.Definition.Stack != v.Definition.Stack {
		name = "an instance of another stack, which 'quorate volume ps' lists,"
	}
	if store.GetInstanceNumber(key) == 0 && other == v && occupant.GetState() == api.InstanceState_INSTANCE_STATE_READY && store.GetInstanceNumber(blockedKey) != 0 {
		return fmt.Sprintf("%s is there and has the same source; an administrator's 'quorate volume select %s --copy %s' uses its copy",
			name, sc.store.Catalog.FormatInstanceName(blockedKey), api.FormatCopyID(occupant.CopyId))
	}
	if store.GetInstanceNumber(key) == 0 {
		return name + " is there and has the same source; number that with 'quorate volume select' and move it, or remove it with 'quorate volume rm --copy'"
	}
	return name + " is there and has the same source; move that with 'quorate volume move', or remove it with 'quorate volume rm'"
}

// ExplainGroupRefusal says why w cannot get copies of the instances of g for which needsCopy holds, and run all replicas of g.
// It returns "" if it can. The result does not name w.
func (sc *Scheduler) ExplainGroupRefusal(g *store.VolumeGroup, w *store.Worker, needsCopy func(*store.GroupInstance) bool) string {
	if exclusion := sc.ExplainGroupExclusion(g, w, needsCopy); exclusion != "" {
		return exclusion
	}
	return shortageDescriptions[sc.findGroupShortage(g, w)]
}

// ExplainGroupExclusion is ExplainGroupRefusal without the limits of FindShortage.
func (sc *Scheduler) ExplainGroupExclusion(g *store.VolumeGroup, w *store.Worker, needsCopy func(*store.GroupInstance) bool) string {
	if !sc.isReadOnly {
		sc.store.Block.SearchCost += len(g.Instances) + len(g.Members) + len(g.StoppedMembers)
	}
	switch {
	case !w.IsSchedulable():
		return "down, drained or paused"
	case !w.HasUsableStore():
		return shortageDescriptions[ShortageStore]
	case sc.isOccupied(g, w, needsCopy):
		return occupiedReason
	}
	if member := sc.findExcludingMember(g, w); member != nil {
		for _, constraint := range member.Revision.Placement.Constraints {
			if placement := (spec.Placement{Constraints: []spec.Constraint{constraint}}); !placement.Admits(w.Terms) {
				return "constraint " + spec.Quote(constraint.Expression) + " not satisfied"
			}
		}
	}
	return ""
}

// findGroupShortage checks whether the replicas of g fit on w together. A replica that is there already gives up its room.
func (sc *Scheduler) findGroupShortage(g *store.VolumeGroup, w *store.Worker) Shortage {
	var cpuMillis, memoryMiB int64
	var added groupDemand
	for _, member := range g.Members {
		isCovered := member.Slot != 0 && g.HasMember(store.GroupMember{Service: member.Service, Revision: member.Revision})
		if !restrictsGroup(g, member) || isCovered {
			continue
		}
		s, demand, remaining := member.Service, member.Revision.Template.Demand, w
		count, presentCount := int64(1), int64(s.TaskCounts.Get(w.Index))
		isPresent := false
		if sl := s.GetSlot(member.Slot); member.Slot == 0 {
			count = max(int64(s.Replicas)-presentCount, 0)
		} else if sl != nil && max(sl.TaskID, sl.PredecessorID) != 0 && store.GetWorkerIndex(max(sl.TaskID, sl.PredecessorID)) == w.Index {
			remaining, isPresent = w.CopyWithoutTask(max(sl.TaskID, sl.PredecessorID)), true
			cpuMillis -= int64(remaining.Free.CPUMillis) - int64(w.Free.CPUMillis)
			memoryMiB -= int64(remaining.Free.MemoryMiB) - int64(w.Free.MemoryMiB)
		} else if s != g.Members[0].Service && s.GetMissingCount() > 0 {
			// The earlier groups of the first member's service may be on w, while the replicas of this service have yet to follow.
			count += min(max(int64(g.Members[0].Service.TaskCounts.Get(w.Index))-presentCount, 0), int64(s.GetMissingCount())-1)
		}
		if kind := sc.FindShortage(remaining, member.Revision, member.Slot); kind != ShortageNone && count > 0 {
			return kind
		}
		if !isPresent && count > 0 && !sc.store.IsBelowLevel6() {
			if kind := sc.addGroupDemand(&added, w, member, count); kind != ShortageNone {
				return kind
			}
		}
		cpuMillis, memoryMiB = cpuMillis+count*int64(demand.CPUMillis), memoryMiB+count*int64(demand.MemoryMiB)
	}
	switch {
	case cpuMillis > int64(w.Free.CPUMillis):
		return ShortageCPU
	case memoryMiB > int64(w.Free.MemoryMiB):
		return ShortageMemory
	}
	return ShortageNone
}

// ExplainGroupConflict says why g cannot be on one store, whatever the workers' capacity, and names the remedy. It returns "" if it can.
func (sc *Scheduler) ExplainGroupConflict(g *store.VolumeGroup) string {
	c := &sc.store.Catalog
	anchor, other := g.FindAnchors()
	needsCopy := func(instance *store.GroupInstance) bool { return anchor == nil || instance.Copy == nil }
	first, second := g.FindSourceClash(needsCopy, false)
	switch {
	case g.IsTooLarge:
		return fmt.Sprintf("volume %s and all that is mounted together with it exceed the limit of %d instances, or have too many mounts; mount fewer volumes together",
			c.FormatInstanceName(g.Instances[0].Key), store.MaxGroupInstances)
	case other != nil:
		return sc.DescribeSeparation(anchor.Record, other.Record)
	case first != nil && first.Volume.Id != second.Volume.Id:
		return fmt.Sprintf("volumes %s and %s have one source, and the other volumes of their replicas tie them to one worker, which holds only one instance of a source; "+
			"mount them separately, or state the same 'volume' in the mounts of both", c.FormatInstanceName(first.Key), c.FormatInstanceName(second.Key))
	case first != nil:
		return fmt.Sprintf("volumes %s and %s must be on one worker, which holds only one instance of a source; state 'instance: 1' or 'instance: slot' "+
			"in all mounts of these replicas, or use {{.Task.Slot}} in the name", c.FormatInstanceName(first.Key), c.FormatInstanceName(second.Key))
	case anchor == nil:
		return ""
	}
	if w := sc.store.GetCopyWorker(anchor.Copy); w != nil {
		if blocked, occupant := sc.FindOccupiedInstance(g, w, needsCopy); blocked != nil {
			return fmt.Sprintf("volume %s must be on worker %s with %s, but %s; or state 'instance: 1' or 'instance: worker' to share the data",
				c.FormatInstanceName(blocked.Key), w.Spec.GetName(), c.FormatInstanceName(anchor.Key), sc.DescribeOccupant(blocked.Key, occupant))
		}
	}
	return ""
}

// ListAdmittedWorkers returns the workers that the constraints of all current members of g admit.
func (sc *Scheduler) ListAdmittedWorkers(g *store.VolumeGroup, arena *bitmap.Arena) bitmap.Set {
	admitted := sc.store.WorkerSets.All
	for index, member := range g.Members {
		if restrictsGroup(g, member) && (index == 0 || member.Revision != g.Members[index-1].Revision) {
			admitted = sc.store.WorkerSets.FilterByConstraints(arena, admitted, member.Revision)
		}
	}
	return admitted
}

// maxExplainedChecks is the number of workers, times the members of a group, whose refusals an explanation counts.
const maxExplainedChecks = 4096

// explainPlacement says why no store gets the copies that g lacks.
func (sc *Scheduler) explainPlacement(g *store.VolumeGroup) string {
	if conflict := sc.ExplainGroupConflict(g); conflict != "" {
		return conflict
	}
	if anchor, _ := g.FindAnchors(); anchor != nil && sc.store.GetCopyWorker(anchor.Copy) == nil {
		return sc.describeInstance(anchor.Record)
	} else if anchor != nil {
		return "waiting for the scheduler"
	}
	if sc.store.Workers.Len() == 0 {
		return "the cluster has no workers"
	}
	var arena bitmap.Arena
	admitted, explainedCount := sc.ListAdmittedWorkers(g, &arena), 0
	var reasons []string
	counts := map[string]int{}
	for index := range admitted.All() {
		reason := sc.ExplainGroupRefusal(g, sc.store.Workers.Get(index), func(*store.GroupInstance) bool { return true })
		if reason == "" {
			return "waiting for the scheduler"
		}
		if counts[reason]++; counts[reason] == 1 {
			reasons = append(reasons, reason)
		}
		if explainedCount += len(g.Members); explainedCount >= maxExplainedChecks {
			break
		}
	}
	for index, reason := range reasons {
		reasons[index] = fmt.Sprintf("%s on %d", reason, counts[reason])
	}
	if excludedCount := sc.store.Workers.Len() - admitted.Count(); excludedCount > 0 {
		reasons = append(reasons, fmt.Sprintf("constraints not satisfied on %d", excludedCount))
	}
	if counts[occupiedReason] > 0 {
		reasons = append(reasons, "add a worker, move or remove an instance that 'quorate volume ps' lists, state 'instance: 1' or 'instance: worker' "+
			"to share one of this volume, or use another source")
	}
	return fmt.Sprintf("no suitable worker among %d for volume %s and all replicas that mount it: %s",
		sc.store.Workers.Len(), sc.store.Catalog.FormatInstanceName(g.Instances[0].Key), strings.Join(reasons, "; "))
}
