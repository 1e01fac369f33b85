package orchestrator

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// objectRules is the volumeRules from feature level 5. docs/internals/volume-objects.md describes them. This file has their part in
// the reconciliation of slots, volume_admission.go checks commands, volume_copies.go follows the workers' stores, and
// volume_operations.go has the operations on volumes.
type objectRules struct{ *Orchestrator }

// maxImmediateMountReads is the number of mounts that one block reads for unplaced slots, those of the scan included.
const maxImmediateMountReads = 2 * maxScannedMounts

func (o objectRules) advance() {
	o.advanceMigration()
	o.advanceRestore()
	o.failOverdueCreations()
	o.advanceRetryTurns()
	o.advanceMoves()
}

func (o objectRules) hasWork() bool {
	return o.store.FindOverdueCreation() != nil || o.store.FindDueRetryTurn() != nil || o.store.Catalog.IsMigrating || o.store.Catalog.IsFinishingRestore || o.hasMoveWork()
}

// orderForeground lets the services that share a volume follow each other, ahead of the others. No other service then takes the
// room that the placement of their group has found.
func (o objectRules) orderForeground(services []foregroundService) []foregroundService {
	if len(services) < 3 || o.store.Catalog.CountVolumes() == 0 {
		return services
	}
	ranks := map[uint32]uint64{}
	for _, changed := range services {
		for _, b := range o.store.Services.Get(changed.index).Config.Bindings {
			if b.IsShared || b.IsPerSlot {
				continue
			}
			if v := o.store.Catalog.FindVolume(b.Pattern); v != nil && len(v.Users) > 1 {
				ranks[changed.index] = min(cmp.Or(ranks[changed.index], math.MaxUint64), v.Users[0].ServiceId)
			}
		}
	}
	if len(ranks) > 0 {
		slices.SortStableFunc(services, func(a, b foregroundService) int {
			return cmp.Compare(cmp.Or(ranks[a.index], math.MaxUint64), cmp.Or(ranks[b.index], math.MaxUint64))
		})
	}
	return services
}

func (objectRules) hasNumberedSlots(s *store.Service) bool {
	return s.Config.HasNumberedSlots() || slices.ContainsFunc(s.Config.Retained, (*store.ParsedRevision).HasNumberedSlots)
}

func (objectRules) selectNewSlot(s *store.Service) uint32 { return s.Slots.FindFreeIndex() + 1 }

func (objectRules) addSlotWithFollowers(*store.Service, *store.ParsedRevision) (hasSearched, isAdded bool) {
	return false, false
}

func (o objectRules) reserveVolumeCheck(template *store.Template, number uint32) bool {
	if !o.store.ClassifyData(template).HasVolumes {
		return true
	}
	if o.store.Block.CheapCheckReadCount+o.store.Block.ScannedMountCount >= maxImmediateMountReads {
		o.store.Volumes.Scan.IsRequested = true
		return false
	}
	o.store.Block.CheapCheckReadCount += o.store.MeasureVolumeCheck(template, number)
	return true
}

// prepareSlot takes the steps that the affinity of the slot asks for.
func (o objectRules) prepareSlot(s *store.Service, r *store.ParsedRevision, number uint32, next store.Slot) (isRewritten bool) {
	if len(r.Bindings) == 0 {
		return false
	}
	stored, affinity := s.GetSlot(number), o.scheduler.FindAffinity(r, number)
	if !affinity.IsRestricted {
		// The slot may stay vacant, so its check must not end the turn.
		return false
	}
	if affinity.NeedsPlacement {
		searchCost := o.store.Block.SearchCost
		if g, w := o.scheduler.PlanPlacement(s, r, number); w != nil {
			o.placeGroup(g, w, store.DeferCause(next.Cause))
			affinity = o.scheduler.FindAffinity(r, number)
		}
		// Each slot repeats the search, so it counts within the turn.
		o.store.Block.Cost, o.store.Block.SearchCost = o.store.Block.Cost+o.store.Block.SearchCost-searchCost, searchCost
	}
	for _, t := range affinity.Preempted {
		o.preemptTask(t, store.DeferCause(next.Cause))
	}
	o.work.chargeVolumeReads()
	switch {
	case s.GetSlot(number) != stored:
		// The slot's predecessor has been stopped.
		return true
	case !affinity.NeedsCurrentRevision:
		return false
	case stored == nil:
		// The slot becomes unplaced, and the scan returns to it.
		o.store.Block.HasAffinityChange = true
		return false
	}
	next.Revision = s.Config.Number
	o.store.WriteSlot(s, number, &next)
	o.store.Queues.Enqueue(s)
	return true
}

func (o objectRules) canPrepareSlot(s *store.Service, r *store.ParsedRevision, number uint32) bool {
	if len(r.Bindings) == 0 {
		return false
	}
	block := &o.store.Block
	initialCost := block.SearchCost + block.VolumeReadCost
	affinity := o.scheduler.FindAffinity(r, number)
	canPrepare := affinity.NeedsCurrentRevision || len(affinity.Preempted) > 0
	if affinity.NeedsPlacement {
		_, w := o.scheduler.PlanPlacement(s, r, number)
		canPrepare = w != nil
	}
	// The caller's other checks repeat these reads.
	block.ScannedMountCount += block.SearchCost + block.VolumeReadCost - initialCost
	return canPrepare
}

// preemptTask stops t for the next writer of its volume. Its slot continues with the current revision.
func (o objectRules) preemptTask(t *store.Task, cause *api.Cause) {
	if t = o.store.FindTask(t.ID); t.IsStopping() {
		return
	}
	s := o.store.EditServiceOf(t)
	o.tasks.stopTaskImmediately(t, cause, reasonUpdated)
	if next := *s.GetSlot(t.Slot); next.TaskID == 0 && !s.Config.IsCurrent(next.Revision) {
		next.Revision = s.Config.Number
		o.store.WriteSlot(s, t.Slot, &next)
	}
}

// placeGroup gives each instance of g that has no anchor a copy on the store of w.
func (o objectRules) placeGroup(g *store.VolumeGroup, w *store.Worker, cause *api.Cause) {
	anchor, _ := g.FindAnchors()
	var failedIDs []uint32
	for _, instance := range g.Instances {
		if failedIDs == nil && anchor == nil && store.HasFailedCreation(instance.Record) {
			failedIDs = instance.Record.FailedStoreIds[:min(len(instance.Record.FailedStoreIds), scheduler.MaxFailedStores-1)]
			failedIDs = append(slices.Clip(failedIDs), instance.Copy.StoreId)
		}
	}
	for _, instance := range g.Instances {
		if anchor == nil || instance.Copy == nil {
			o.createInstance(&statepb.InstanceRecord{Key: instance.Key, FailedStoreIds: failedIDs}, w, instance.SharesCopies, false, cause)
		}
	}
}

// finishTurn replaces the slots above the replica count that an update has given their first volume by the missing lower ones.
func (o objectRules) finishTurn(s *store.Service) {
	for s.PhaseCounts[store.PhaseUnplaced] > 0 && !s.IsGlobal() && s.Slots.Len() <= int(s.GetSlotTarget()) {
		key, _ := s.UnsteadySlots.SeekLast(store.MakePhaseKey(store.PhaseUnplaced+1) - 1)
		number := store.GetSlotNumber(key)
		sl := s.GetSlot(number)
		if number <= s.GetSlotTarget() || o.store.Catalog.IsMigrating {
			return
		}
		if o.store.Queues.Enqueue(s); !o.work.hasBudget() {
			return
		}
		o.tasks.removeSlot(s, number, sl.Cause, reasonUpdated)
		s.Resizes = []store.Resize{{Cause: sl.Cause, Target: s.GetSlotTarget()}}
	}
}

func (objectRules) endsDeadlock(*store.Service, uint64) bool { return false }

func (objectRules) getWakeTime(*store.Service) int64 { return 0 }

// prepareTask resolves the mounts of t. An instance that is still missing follows t to its worker, as its affinity has allowed.
func (o objectRules) prepareTask(t *store.Task, r *store.ParsedRevision) {
	t.ChecksImageVolumes = r.ChecksImageVolumes
	if len(r.Bindings) == 0 {
		return
	}
	records, mounts := make([]statepb.TaskMountRecord, len(r.Bindings)), make([]*statepb.TaskMountRecord, 0, len(r.Bindings))
	for index := range r.Bindings {
		b, mount := &r.Bindings[index], &records[index]
		resolved := o.store.ResolveMount(r, b, t.Slot)
		switch {
		case resolved.Volume == nil:
			// Only a reader of shared volumes starts without a check of its affinity.
			continue
		case b.IsShared:
			markSharedVolume(t, b, resolved.Instance)
		case resolved.Instance == nil:
			resolved.Instance = &statepb.InstanceRecord{Key: resolved.Key}
			o.createInstance(resolved.Instance, o.store.GetWorkerOf(t.ID), false, false, t.Cause)
		}
		mount.Index, mount.InstanceKey, mount.CopyId, mount.IsExempt = b.Index, resolved.Key, resolved.Instance.GetCopyId(), !b.IsWriter
		mounts = append(mounts, mount)
	}
	t.Volumes = store.NewTaskVolumes(mounts)
	o.store.Block.Cost += len(mounts)
}

// markSharedVolume sets the bits of t for the shared mount b of instance, which may be nil.
func markSharedVolume(t *store.Task, b *store.Binding, instance *statepb.InstanceRecord) {
	// Another worker may have created the volume. A plain one has no grant that would cover a volume made by hand.
	t.AdoptedVolumeMask |= uint64(store.CountIf(b.Mount.UsesPlugin() || b.Mount.MountsDevice())) << b.Index
	t.RequiredVolumeMask |= uint64(store.CountIf(instance.GetIsUsed())) << b.Index
}

func (objectRules) recordRelease(*store.Service, *store.Task) {}

// recordRun marks the shared plugin volumes of t as used.
func (o objectRules) recordRun(t *store.Task) {
	for _, mount := range t.Volumes.ListMounts() {
		if mount.CopyId != 0 {
			continue
		}
		o.store.Block.Cost++
		instance := o.store.Catalog.GetInstance(mount.InstanceKey)
		if instance != nil && !instance.IsUsed && hasSharedPlugin(o.store.Catalog.GetVolume(store.GetVolumeID(instance.Key)).Definition) {
			next := instance.CloneVT()
			next.IsUsed = true
			o.store.WriteInstance(next)
		}
	}
}

func hasSharedPlugin(definition *api.VolumeDefinition) bool {
	return definition.IsShared && (&api.Mount{VolumeDriver: definition.Driver}).UsesPlugin()
}

func (objectRules) recordExit(*store.Task) {}

// checksImageVolumes returns api.Revision.ChecksImageVolumes for the spec next of s, which is nil for a new service. A rollback
// or a new secret version keeps the value of the revision that it repeats, so it fails no task that has run before the raise.
func checksImageVolumes(s *store.Service, next *api.ServiceSpec) bool {
	if next.GetJob() || !next.GetTask().IsContainer() {
		return false
	}
	if s != nil {
		for _, earlier := range slices.Backward(append([]*api.Revision{s.Config.Fallback}, s.Config.Revisions...)) {
			if earlier != nil && !earlier.Spec.GetJob() &&
				spec.EqualsExceptSecretVersions(spec.ClearVolumeKeys(earlier.Spec.GetTask()), spec.ClearVolumeKeys(next.GetTask())) {
				return earlier.ChecksImageVolumes
			}
		}
	}
	return true
}
