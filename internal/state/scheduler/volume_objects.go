package scheduler

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// objectPlacement is the volumePlacement from feature level 5.
type objectPlacement struct{ *Scheduler }

// maxStackMounts is the number of resolved mounts that a check keeps without an allocation.
const maxStackMounts = 4

func delayAffinity(format string, arguments ...any) Affinity {
	return Affinity{IsRestricted: true, delayReason: fmt.Sprintf(format, arguments...)}
}

func (sc objectPlacement) findVolumeAffinity(r *store.ParsedRevision, number uint32) Affinity {
	if len(r.Bindings) == 0 || number == 0 || r.Template.Global {
		return Affinity{}
	}
	var buffer [maxStackMounts]store.ResolvedMount
	return sc.locateMounts(r, number, sc.resolveMounts(buffer[:0], r, number))
}

func (sc objectPlacement) findAffinity(r *store.ParsedRevision, number uint32) Affinity {
	if len(r.Bindings) == 0 || number == 0 {
		return Affinity{}
	}
	var buffer [maxStackMounts]store.ResolvedMount
	mounts := sc.resolveMounts(buffer[:0], r, number)
	affinity := sc.locateMounts(r, number, mounts)
	if affinity.delayReason == "" && !affinity.NeedsPlacement {
		sc.restrictByConflicts(&affinity, r, number, mounts)
	}
	return affinity
}

// resolveMounts appends one element for each binding of r to mounts.
func (sc objectPlacement) resolveMounts(mounts []store.ResolvedMount, r *store.ParsedRevision, number uint32) []store.ResolvedMount {
	for index := range r.Bindings {
		mounts = append(mounts, sc.store.ResolveMount(r, &r.Bindings[index], number))
	}
	sc.chargeReads(len(mounts))
	return mounts
}

// chargeReads records the cost of a check.
func (sc *Scheduler) chargeReads(readCount int) {
	if !sc.isReadOnly {
		sc.store.Block.VolumeReadCost += readCount
	}
}

// locateMounts returns the restriction by all that does not depend on other tasks.
func (sc objectPlacement) locateMounts(r *store.ParsedRevision, number uint32, mounts []store.ResolvedMount) Affinity {
	s := sc.store.FindService(r.Template.ServiceID)
	if reason := sc.store.Catalog.ExplainFreeze(); reason != "" {
		return Affinity{IsRestricted: true, delayReason: reason}
	}
	if number > max(s.Replicas, s.GetSlotTarget()) && r.HasNumberedSlots() {
		return delayAffinity("a service with volumes has the slots 1 to %d, so a lower slot replaces this one", s.Replicas)
	}
	for index, mount := range mounts {
		b := &r.Bindings[index]
		if mount.Volume == nil || !mount.Volume.HasUser(s.ID, b.GetUserSlot(number)) || b.IsWriter && sc.store.HasLeftVolumeObject(s.ID, cmp.Or(mount.Key, store.MakeInstanceKey(mount.Volume.Id, 1)), number, false) {
			affinity := delayAffinity("the service is not among the users or writers of volume %s; deploy it again, together with the other writers", b.GetVolumeName(number))
			affinity.NeedsCurrentRevision = r != s.Config.ParsedRevision
			return affinity
		}
		if mount.Instance == nil && r != s.Config.ParsedRevision && !mountsSameInstance(s.Config.ParsedRevision, b, number) {
			// No command has checked the instance that the earlier revision would create.
			return Affinity{IsRestricted: true, NeedsCurrentRevision: true, delayReason: "waiting for the scheduler"}
		}
		if sc.isSuspendedFor(r, mount.Key) {
			return Affinity{IsRestricted: true, IsSuspended: true, delayReason: sc.explainSuspension(mount.Key)}
		}
		if store.IsLost(mount.Instance) {
			return Affinity{IsRestricted: true, delayReason: sc.describeInstance(mount.Instance)}
		}
	}
	if absent := sc.store.Catalog.FindAbsentStore(); absent != nil {
		for _, mount := range mounts {
			// An unnumbered instance belongs to one store, and an absent store creates no copy.
			if mount.Instance == nil && !r.Template.Global {
				return delayAffinity("worker %s has missed the restore, and may have volume %s; start its agent, or give up that data: "+
					"'quorate service move %s.%d --without-data' starts this replica empty, and 'quorate node rm %[1]s' all that wait",
					absent.WorkerName, sc.store.Catalog.FormatInstanceName(mount.Key), s.GetName(), number)
			}
		}
	}
	if r.Template.Global {
		return sc.locateGlobalMounts(r, number, mounts)
	}
	return sc.locateReplicaMounts(s, r, mounts)
}

// mountsSameInstance reports whether r mounts, in the slot with number, the instance that b does.
func mountsSameInstance(r *store.ParsedRevision, b *store.Binding, number uint32) bool {
	name := b.GetVolumeName(number)
	return slices.ContainsFunc(r.Bindings, func(other store.Binding) bool {
		return other.HasName(number, name) && other.GetInstanceNumber(number) == b.GetInstanceNumber(number)
	})
}

func (sc objectPlacement) locateReplicaMounts(s *store.Service, r *store.ParsedRevision, mounts []store.ResolvedMount) (affinity Affinity) {
	var first *store.ResolvedMount
	isMissing, isIndependent := false, true
	for index := range mounts {
		switch b, mount := &r.Bindings[index], &mounts[index]; {
		case b.IsShared:
		case mount.Copy == nil:
			isMissing = true
			isIndependent = isIndependent && sc.store.IsIndependent(s, b, *mount)
		case store.HasFailedCreation(mount.Instance):
			affinity = delayAffinity("%s", sc.describeInstance(mount.Instance))
			affinity.NeedsPlacement = true
			return affinity
		case first == nil:
			first = mount
		case mount.Copy.StoreId != first.Copy.StoreId:
			return delayAffinity("%s", sc.DescribeSeparation(first.Instance, mount.Instance))
		}
	}
	switch {
	case first == nil && (!isMissing || isIndependent):
		return affinity
	case isMissing:
		return Affinity{IsRestricted: true, NeedsPlacement: true}
	}
	w := sc.store.GetCopyWorker(first.Copy)
	if w == nil {
		return delayAffinity("%s", sc.describeInstance(first.Instance))
	}
	// After a move, only the current revision may admit the worker.
	isSuperseded := r != s.Config.ParsedRevision && !r.Placement.Admits(w.Terms) && s.Config.Placement.Admits(w.Terms)
	return Affinity{IsRestricted: true, Worker: w, NeedsCurrentRevision: isSuperseded, instance: first.Instance}
}

// locateGlobalMounts leaves a global slot unrestricted if it can use or create an instance of each local volume on its worker.
func (sc objectPlacement) locateGlobalMounts(r *store.ParsedRevision, number uint32, mounts []store.ResolvedMount) Affinity {
	w := sc.store.Workers.Get(number - 1)
	for index, mount := range mounts {
		switch {
		case r.Bindings[index].IsShared || w == nil || w.StoreID == 0:
			// FindShortage reports the missing store.
		case store.HasFailedCreation(mount.Instance):
			return delayAffinity("%s", sc.describeInstance(mount.Instance))
		case mount.Instance != nil:
		default:
			if occupant := sc.store.FindOccupant(mount.Volume, w, nil); occupant != 0 {
				return delayAffinity("volume %s needs an instance on worker %s, but %s; or exclude the worker with a constraint",
					mount.Volume.GetName(), w.Spec.GetName(), sc.DescribeOccupant(mount.Key, occupant))
			}
			if reason := sc.explainRenamedInstance(mount.Volume, w); reason != "" {
				return delayAffinity("%s", reason)
			}
			if pending := sc.findPendingUser(mount.Volume, w); pending != nil {
				name := "a service of another stack"
				if stack := pending.Config.Spec.GetStack(); stack == r.Spec.GetStack() && (stack != "" || r.Bindings[index].Kind != api.VolumeKind_VOLUME_KIND_HOST_PATH) {
					name = "service " + pending.GetName()
				}
				remedy := "'quorate service ps' says why"
				if pending.IsBetweenRuns() {
					remedy = "it is a job that gets one in its next run, which 'quorate job run' starts"
				}
				return delayAffinity("replicas are placed before global tasks, and %s still needs a worker for the source of volume %s; %s",
					name, mount.Volume.GetName(), remedy)
			}
		}
	}
	return Affinity{Worker: w}
}

// explainRenamedInstance says why w may already have an instance of v under another name, or returns "".
func (sc objectPlacement) explainRenamedInstance(v *store.VolumeObject, w *store.Worker) string {
	c, readCount := &sc.store.Catalog, 0
	instance := c.FindRenamedInstance(v, w, &readCount)
	if sc.chargeReads(readCount); instance == nil {
		return ""
	}
	name := c.FormatInstanceName(instance.Key)
	remedy := fmt.Sprintf("'quorate volume rm %s --copy %s' gives it up", v.GetName(), api.FormatCopyID(instance.CopyId))
	if store.GetInstanceNumber(instance.Key) != 0 {
		remedy = formatMoveCommand(name)
	}
	return fmt.Sprintf("volume %s is named after worker %s, which has not reported its store since the raise, so worker %s may be the same machine; "+
		"run that machine's agent as worker %[2]s, or else %[4]s", name, c.GetStore(c.GetCopy(instance.CopyId).StoreId).WorkerName, w.Spec.GetName(), remedy)
}

// maxSampledWaiters is the number of volumes with one source, and of slots without a task, that findPendingUser reads.
const maxSampledWaiters = 16

// findPendingUser returns a replicated service that admits w, and still needs a store for an instance with the source of v, or nil.
func (sc objectPlacement) findPendingUser(v *store.VolumeObject, w *store.Worker) *store.Service {
	c, readCount := &sc.store.Catalog, 0
	defer func() { sc.chargeReads(readCount) }()
	volumes := []*store.VolumeObject{v}
	addVolume := func(name string) {
		if other := c.FindVolume(name); other != nil && other.Id != v.Id && other.Definition.Source == v.Definition.Source && !other.Definition.IsShared {
			volumes = append(volumes, other)
		}
	}
	addVolume(v.Definition.Source)
	for name := range c.ListAliases(v.Definition.Source) {
		if readCount++; readCount > maxSampledWaiters {
			break
		}
		addVolume(name)
	}
	for _, volume := range volumes {
		for use := range sc.store.ListUses(volume, &readCount) {
			if use.Service.IsGlobal() || !use.IsCurrent() || !use.HasReplicas() || !use.Revision.Placement.Admits(w.Terms) {
				continue
			}
			for _, slot := range listSampledSlots(use) {
				if sl := use.Service.GetSlot(slot); sl != nil && !sc.mayStartSlot(use.Service, sl) {
					continue
				}
				instance := c.GetInstance(store.MakeInstanceKey(volume.Id, use.Binding.GetInstanceNumber(slot)))
				if readCount++; instance == nil || store.IsCreating(instance) {
					return use.Service
				}
			}
		}
	}
	return nil
}

// mayStartSlot reports whether sl, a slot of s, can get a task of the current revision without a further command.
func (sc objectPlacement) mayStartSlot(s *store.Service, sl *store.Slot) bool {
	hasEnded := sl.Phase == store.PhaseFinished && !s.IsScheduled() && !sc.store.IsBelowLevel6()
	return !hasEnded && (!s.Rollout.IsPaused() || s.Config.IsCurrent(sl.Revision))
}

// listSampledSlots returns the slots of use that are most likely to lack their instance: the first, the last, and unplaced ones.
func listSampledSlots(use store.VolumeUse) []uint32 {
	if use.Slot != 0 {
		return []uint32{use.Slot}
	}
	s := use.Service
	slots := []uint32{1, s.Replicas}
	for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseUnplaced)) {
		if key >= store.MakePhaseKey(store.PhaseVacant+1) || len(slots) == maxSampledWaiters {
			break
		}
		slots = append(slots, min(store.GetSlotNumber(key), s.Replicas))
	}
	return slots
}

// restrictByConflicts makes the slot wait for the tasks of rule 7. A worker starts a task only after the previous one of its
// slot has exited, so the worker of such a task may get the next one at once. An assigned task of the slot restricts nothing
// while its worker can stop it, because its successor is held.
func (sc objectPlacement) restrictByConflicts(affinity *Affinity, r *store.ParsedRevision, number uint32, mounts []store.ResolvedMount) {
	readCount := 0
	for index, mount := range mounts {
		b := &r.Bindings[index]
		if !b.IsWritable || mount.Instance == nil {
			continue
		}
		for t, conflict := range sc.store.ListConflicts(r, b, number, mount, &readCount) {
			w := sc.store.GetWorkerOf(t.ID)
			switch {
			case conflict != store.ConflictSameSlot:
				sc.addOtherBlocker(affinity, r, t, conflict)
			case r.Template.Global || w.CanAct() && !t.IsStopping():
			case w.CanAct() && !affinity.IsRestricted:
				affinity.IsRestricted, affinity.Worker = true, w
			case !w.CanAct() || affinity.Worker != w:
				affinity.IsRestricted = true
				if affinity.Blocker == nil {
					affinity.Blocker = t
				}
			}
		}
		switch {
		case affinity.Blocker != nil:
		case b.IsShared:
			sc.restrictByFence(affinity, sc.store.FindFence(mount.Volume, r.Template.ServiceID, number, &readCount), mount.Volume)
		case store.MayReachDataOfOtherStores(b.Mount):
			sc.restrictByFence(affinity, sc.store.FindEarlierCopyFence(mount.Instance, &readCount), mount.Volume)
		}
	}
	// A task is stopped only for a successor whose copies exist.
	if slices.ContainsFunc(mounts, func(mount store.ResolvedMount) bool { return store.IsCreating(mount.Instance) }) {
		affinity.Preempted = nil
	}
	sc.chargeReads(readCount)
}

// addOtherBlocker makes a slot with revision r wait for t, which belongs to another slot, and says how that wait can be ended.
func (sc objectPlacement) addOtherBlocker(affinity *Affinity, r *store.ParsedRevision, t *store.Task, conflict store.Conflict) {
	affinity.IsRestricted, affinity.Blocker, affinity.isOtherSlot = true, t, true
	switch s := sc.store.FindService(t.Template.ServiceID); {
	case t.IsStopping() || s.Removed || sc.store.IsStopped(s):
	case conflict == store.ConflictSibling && r != s.Config.ParsedRevision:
		affinity.NeedsCurrentRevision = true
	case !slices.Contains(affinity.Preempted, t) && len(affinity.Preempted) < maxPreemptedTasks:
		affinity.Preempted = append(affinity.Preempted, t)
	}
}

// maxPreemptedTasks is the number of tasks that one visit of a slot stops.
const maxPreemptedTasks = 64

// restrictByFence makes a slot that writes v wait for the end of fence, unless that is nil.
func (sc objectPlacement) restrictByFence(affinity *Affinity, fence *statepb.VolumeFenceRecord, v *store.VolumeObject) {
	if fence != nil {
		affinity.IsRestricted, affinity.Worker, affinity.delayReason = true, nil, sc.store.DescribeFence(fence, v)
	}
}

func (sc objectPlacement) getNextRevision(s *store.Service, number uint32) *store.ParsedRevision {
	if s.IsGlobal() {
		return s.GetGlobalSlotRevision(sc.store, s.GetSlot(number), sc.store.Workers.Get(number-1))
	}
	return s.GetSlotRevision(s.GetSlot(number))
}

func (sc objectPlacement) explainAffinity(s *store.Service, number uint32) string {
	r := sc.getNextRevision(s, number)
	switch a := sc.findAffinity(r, number); {
	case a.delayReason != "":
		return a.delayReason
	case a.NeedsPlacement:
		return sc.explainPlacement(sc.store.FindGroup(s, r, number))
	case a.Blocker != nil && (a.isOtherSlot || a.instance == nil || sc.store.ClassifyData(a.Blocker.Template).WritesShared):
		return sc.explainWriter(a.Blocker)
	case a.instance != nil:
		name := sc.store.Catalog.FormatInstanceName(a.instance.Key)
		remedy := formatMoveCommand(name)
		if !sc.store.IsBelowLevel6() {
			remedy = sc.formatMoveRemedies(a.instance.Key, a.Worker)
		}
		if r != s.Config.ParsedRevision && a.Worker.IsSchedulable() {
			// A move would choose by the current revision, and give up the data for nothing.
			remedy = fmt.Sprintf("the slot still has revision %d, so first complete the update with another deploy, or roll it back", r.Number)
		}
		return fmt.Sprintf("volume %s is on worker %s, which %s; %s", name, a.Worker.Spec.GetName(), sc.ExplainRefusal(a.Worker, r, number), remedy)
	case a.Worker != nil && a.IsRestricted:
		return fmt.Sprintf("the previous task has not stopped yet on worker %s, and may still write its volumes", a.Worker.Spec.GetName())
	}
	return "waiting for the scheduler"
}

func formatMoveCommand(instanceName string) string {
	return fmt.Sprintf("'quorate volume move %s --without-data' starts with an empty copy on another worker", instanceName)
}

func (sc objectPlacement) explainWriter(t *store.Task) string {
	w := sc.store.GetWorkerOf(t.ID)
	name := w.Spec.GetName()
	if w.CanAct() {
		return fmt.Sprintf("task %d has not stopped yet on worker %s, and may still write its volumes", t.ID, name)
	}
	return fmt.Sprintf("task %d may still write its volumes on worker %s; if that machine is off, 'quorate node rm %s' releases them", t.ID, name, name)
}

func (sc objectPlacement) explainPinnedTask(t *store.Task) string {
	if t.IsStandby() {
		return "reserves resources for a replica whose volumes are moving here, and never starts"
	}
	w, isPinned := sc.store.GetWorkerOf(t.ID), sc.IsPinnedTask(t)
	if isPinned && w.Down && sc.store.ClassifyData(t.Template).WritesShared {
		return sc.explainWriter(t)
	}
	if problem := w.StoreStatus.GetProblem(); problem != "" && t.Volumes != nil && (!t.IsReady() || t.IsStopping()) {
		return fmt.Sprintf("worker %s cannot start the task or confirm its exit without its store: %s", w.Spec.GetName(), problem)
	}
	for _, mount := range t.Volumes.ListMounts() {
		switch instance := sc.store.Catalog.GetInstance(mount.InstanceKey); {
		case mount.CopyId == 0 || instance == nil:
		case isPinned:
			name := sc.store.Catalog.FormatInstanceName(mount.InstanceKey)
			return fmt.Sprintf("stays on worker %s, which has its volume %s; %s", w.Spec.GetName(), name, sc.formatMoveRemedies(mount.InstanceKey, w))
		case !t.Started && !t.IsStopping() && sc.ExplainInstance(instance) != "":
			return sc.describeInstance(instance)
		}
	}
	if t.Volumes != nil && !t.Started && !t.IsStopping() {
		return sc.store.Catalog.ExplainFreeze()
	}
	return ""
}

func (sc *Scheduler) describeInstance(instance *statepb.InstanceRecord) string {
	return "volume " + sc.store.Catalog.FormatInstanceName(instance.Key) + ": " + sc.ExplainInstance(instance)
}

// ExplainInstance says why tasks cannot use instance, and names the remedy. It returns "" if they can.
func (sc *Scheduler) ExplainInstance(instance *statepb.InstanceRecord) string {
	named := sc.store.Catalog.GetCopy(instance.CopyId)
	if named == nil {
		return ""
	}
	vs, name := sc.store.Catalog.GetStore(named.StoreId), sc.store.Catalog.FormatInstanceName(instance.Key)
	move := "'quorate volume move " + name + " --without-data"
	switch w := sc.store.GetStoreWorker(vs); {
	case named.IsForeign && w != nil:
		return fmt.Sprintf("%s; an administrator's %s --to %s' adopts that volume", instance.Message, move, vs.WorkerName)
	case store.IsLost(instance) && store.GetInstanceNumber(instance.Key) == 0:
		return fmt.Sprintf("%s; 'quorate volume select %s --copy ID' selects a copy that 'quorate volume ps' lists, and 'quorate volume rm %s --copy %s' deletes them all",
			instance.Message, name, sc.store.Catalog.GetVolume(store.GetVolumeID(instance.Key)).GetName(), api.FormatCopyID(named.Id))
	case store.IsLost(instance):
		return fmt.Sprintf("%s; 'quorate volume select %s --copy ID' selects a copy that 'quorate volume ps' lists, and %s --to WORKER' starts with an empty one",
			instance.Message, name, move)
	case w == nil && len(vs.Key) == 0 && store.GetInstanceNumber(instance.Key) != 0:
		// No agent can be recognized as the one with this store.
		return fmt.Sprintf("worker %s was removed before it reported its store; add a worker on that machine, and an administrator's %s --to WORKER' adopts its volume; "+
			"on another machine, that command starts with an empty copy", vs.WorkerName, move)
	case w == nil:
		return fmt.Sprintf("its store was last on worker %s, and no worker has it now; start an agent with that store, or else %s", vs.WorkerName, formatMoveCommand(name))
	case instance.Message != "" && !store.IsCreating(instance) && !sc.store.IsBelowLevel6():
		return fmt.Sprintf("%s; correct that on the worker to keep the data, or else %s --to WORKER' starts with an empty copy", instance.Message, move)
	case instance.Message != "":
		return fmt.Sprintf("%s; correct that on the worker, or else %s --to WORKER' tries another", instance.Message, move)
	case w.StoreStatus == nil && !statepb.IsMigratedCopy(instance.CopyId) && len(vs.Key) == 0:
		return fmt.Sprintf("worker %s has not reported its store yet; start its agent, with this release", vs.WorkerName)
	case w.StoreStatus == nil:
		return fmt.Sprintf("worker %s has not reported its store since the raise; start its agent, with this release", vs.WorkerName)
	case !w.HasUsableStore():
		return fmt.Sprintf("worker %s cannot use its store: %s", vs.WorkerName, w.StoreStatus.GetProblem())
	case instance.State == api.InstanceState_INSTANCE_STATE_CREATING:
		return "worker " + vs.WorkerName + api.CreationMessageSuffix
	}
	return ""
}

// DescribeSeparation says that two instances of one group are on different stores.
func (sc *Scheduler) DescribeSeparation(first, second *statepb.InstanceRecord) string {
	c := &sc.store.Catalog
	getStore := func(instance *statepb.InstanceRecord) *store.VolumeStore {
		return c.GetStore(c.GetCopy(instance.CopyId).StoreId)
	}
	if getStore(first).IsDetached {
		first, second = second, first
	}
	target := getStore(first).WorkerName
	if getStore(first).IsDetached {
		target = "WORKER"
	}
	secondName := getStore(second).WorkerName
	if secondName == getStore(first).WorkerName {
		secondName = "an earlier " + secondName
	}
	var reunion string
	if !sc.store.IsBelowLevel6() {
		reunion = sc.formatReunion(first, second)
	}
	return fmt.Sprintf("volumes %s and %s are mounted together, but are on the workers %s and %s; %smount them separately, or give up one with 'quorate volume move %s --without-data --to %s'",
		c.FormatInstanceName(first.Key), c.FormatInstanceName(second.Key), getStore(first).WorkerName, secondName, reunion, c.FormatInstanceName(second.Key), target)
}
