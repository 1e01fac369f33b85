package orchestrator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// This file is rule 9 of docs/internals/volume-objects.md. The old cluster may have changed any instance since the backup, so a
// restored cluster collects the markers of all stores, and FinishRestore compares them with its records over several blocks.

// The steps of the comparison. The first byte of Catalog.RestoreCursor is one of them, and the rest is a position.
const (
	// stepMarkers lists each reported copy in the instances that its marker names.
	stepMarkers byte = iota
	// stepInstances decides which instances of the backup stay ready.
	stepInstances
	// stepOrders corrects the orders of the reported copies, and deletes the reported markers.
	stepOrders
	stepFinished
)

// maxListedWorkers is the number of workers that a rejection names.
const maxListedWorkers = 10

// beginRestore also discards the reports of an earlier restore that was unfinished at the backup.
func (o objectRules) beginRestore() {
	catalog := &o.store.Catalog
	for _, reported, found := catalog.GetReportedMarkers().Min(); found; _, reported, found = catalog.GetReportedMarkers().Min() {
		o.store.WriteReportedMarker(&statepb.ReportedMarkerRecord{StoreId: reported.StoreId, CopyId: reported.CopyId})
	}
	o.discardMoves()
	catalog.IsFinishingRestore, catalog.RestoreCursor = false, ""
	// The task sequence differs between all restored clusters.
	o.store.SetRestoreID(o.store.TaskSequence)
}

// applyInventoryUpdate applies update, for which Store.NeedsVolumeUpdate holds.
func (o objectRules) applyInventoryUpdate(update *statepb.VolumeUpdate) {
	vs := o.store.Catalog.GetStore(o.store.Workers.Get(update.WorkerIndex).StoreID)
	if update.Marker != nil {
		isMissing := update.Outcome == statepb.CopyOutcome_COPY_OUTCOME_MISSING
		reported := &statepb.ReportedMarkerRecord{StoreId: vs.Id, CopyId: update.CopyId, Marker: update.Marker, IsMissing: isMissing}
		if !o.store.IsBelowLevel6() {
			o.store.ChargeInventory(update.WorkerIndex, update.Marker)
		}
		if o.store.WriteReportedMarker(reported); o.isLate() {
			o.listLateCopy(reported)
		}
		return
	}
	if o.isLate() {
		o.store.DeleteReportedMarkers(vs.Id)
	}
	next := vs.CloneVT()
	next.ReportedRestoreId, next.IsAbsent = update.RestoreId, false
	o.store.WriteStore(next)
}

// isLate reports whether the restore has finished before the current inventory.
func (o objectRules) isLate() bool { return o.store.Catalog.GetRestoreID() == 0 }

// listLateCopy lists the copy of reported in its instances. A known copy keeps its order, which may be newer than its marker.
func (o objectRules) listLateCopy(reported *statepb.ReportedMarkerRecord) {
	catalog := &o.store.Catalog
	isKnown := catalog.GetCopy(reported.CopyId) != nil && !o.relocateCopy(reported)
	if o.listReportedCopy(reported); isKnown {
		return
	}
	o.correctOrder(reported)
	if c := catalog.GetCopy(reported.CopyId); c != nil && c.IsActive {
		key, _ := c.InstanceKeys.Min()
		o.effects.emitEvent("volume.copy-found", catalog.GetVolume(store.GetVolumeID(key)).GetName(), fmt.Sprintf(
			"%s: worker %s has the copy %s from before the restore", catalog.FormatInstanceName(key), catalog.GetStore(c.StoreId).WorkerName, api.FormatCopyID(c.Id)))
		if c.InstanceKeys.Len() == 1 && !store.IsLost(catalog.GetInstance(key)) {
			o.store.OrderMarker(c.Id, false, false)
		}
	}
}

// FinishRestore begins the comparison of the markers, once every worker has reported them or is stated to be off.
func (o *Orchestrator) FinishRestore(operation *api.FinishRestore) error {
	catalog := &o.store.Catalog
	o.scanCost += (o.store.Workers.Len() + len(operation.GetWithoutWorkers()) + len(operation.GetWithoutNewerWorkers())) / store.RowsPerScanCost
	switch {
	case catalog.GetRestoreID() == 0 || catalog.IsFinishingRestore:
		return rejectConflict("no restore is waiting to be finished")
	case o.IsPaused():
		return rejectConflict("orchestration is paused, so the workers cannot report their volumes; run 'quorate orchestration resume' first")
	case catalog.IsMigrating:
		return rejectConflict("%s; repeat the command", catalog.ExplainFreeze())
	}
	isOff := map[string]bool{}
	for _, name := range operation.GetWithoutWorkers() {
		if !o.store.WorkersByName.Has(name) {
			return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND,
				"worker %s does not exist; if it is newer than the backup, name it with --without-newer", spec.Quote(name))
		}
		isOff[name] = true
	}
	for _, name := range operation.GetWithoutNewerWorkers() {
		if err := spec.ValidateName("worker", name); err != nil {
			return err
		}
		if o.store.WorkersByName.Has(name) {
			return rejectConflict("worker %q is in this cluster; name it with --without", name)
		}
	}
	var awaited []string
	for name, index := range o.store.WorkersByName.All() {
		if o.store.AwaitsInventory(o.store.Workers.Get(index)) && !isOff[name] {
			awaited = append(awaited, name)
		}
	}
	if len(awaited) > 0 {
		return rejectConflict("%d workers have not reported their volumes, among them %s; move them to this cluster and wait or, if a machine is off, name it with --without",
			len(awaited), strings.Join(awaited[:min(len(awaited), maxListedWorkers)], ", "))
	}
	objectRules{o}.markAbsentStores(operation.GetWithoutNewerWorkers())
	catalog.IsFinishingRestore, catalog.RestoreCursor = true, string([]byte{stepMarkers})
	return nil
}

// markAbsentStores marks each store that has not reported its markers. A worker that has none in the backup gets one without a key,
// and so does each of newerWorkers.
func (o objectRules) markAbsentStores(newerWorkers []string) {
	defer o.measureWork(o.store.Block.Cost + o.store.Block.SearchCost)
	catalog := &o.store.Catalog
	var absent []*statepb.VolumeStoreRecord
	for vs := range catalog.ListStores() {
		if o.store.Block.Cost++; vs.ReportedRestoreId != catalog.GetRestoreID() && !vs.IsAbsent {
			absent = append(absent, vs.CloneVT())
		}
	}
	for _, w := range o.store.Workers.Ascend(0) {
		if w.StoreID == 0 && o.store.AwaitsInventory(w) {
			absent = append(absent, &statepb.VolumeStoreRecord{WorkerKey: w.Spec.GetKey(), WorkerName: w.Spec.GetName()})
		}
	}
	for _, next := range absent {
		if next.IsAbsent = true; next.Id == 0 {
			next.Id = catalog.AllocateStoreID()
		}
		o.store.WriteStore(next)
	}
	for _, name := range newerWorkers {
		if o.store.Block.Cost++; catalog.FindNewerStore(name) == nil {
			o.store.WriteStore(&statepb.VolumeStoreRecord{Id: catalog.AllocateStoreID(), WorkerName: name, IsAbsent: true, IsDetached: true})
		}
	}
}

// deleteNewerStore ends the wait for the worker with workerName, which is newer than the backup. It reports whether there was one.
func (o objectRules) deleteNewerStore(workerName string) bool {
	newer := o.store.Catalog.FindNewerStore(workerName)
	if newer != nil {
		o.store.WriteStore(&statepb.VolumeStoreRecord{Id: newer.Id})
		o.store.Block.HasAffinityChange = true
	}
	return newer != nil
}

// advanceRestore continues the comparison, within the budget that a block has for the raise.
func (o objectRules) advanceRestore() {
	catalog := &o.store.Catalog
	limit := o.store.Block.Cost + o.work.budget.conversion
	for catalog.IsFinishingRestore && o.store.Block.Cost < limit {
		o.store.Block.Cost += store.SlotWriteCost
		step, position := stepFinished, ""
		if cursor := catalog.RestoreCursor; cursor != "" {
			step, position = cursor[0], cursor[1:]
		}
		if step >= stepFinished {
			catalog.IsFinishingRestore, catalog.RestoreCursor = false, ""
			o.store.SetRestoreID(0)
			o.effects.emitEvent("restore.finished", "", fmt.Sprintf("lost instances: %d", catalog.CountLostInstances()))
		} else if next, found := o.runRestoreStep(step, position); found {
			catalog.RestoreCursor = string([]byte{step}) + next
		} else {
			catalog.RestoreCursor = string([]byte{step + 1})
		}
	}
}

// runRestoreStep runs step for the first record from position on, and returns the position after it.
func (o objectRules) runRestoreStep(step byte, position string) (next string, found bool) {
	if step == stepInstances {
		instance := o.store.Catalog.SeekInstance(binary.BigEndian.Uint64(append([]byte(position), make([]byte, 8)...)))
		if instance != nil {
			o.verifyInstance(instance)
		}
		return string(binary.BigEndian.AppendUint64(nil, instance.GetKey()+1)), instance != nil
	}
	key, reported, found := o.store.Catalog.GetReportedMarkers().Seek(position)
	switch {
	case !found:
	case step == stepMarkers:
		o.relocateCopy(reported)
		o.listReportedCopy(reported)
	default:
		o.correctOrder(reported)
		o.store.WriteReportedMarker(&statepb.ReportedMarkerRecord{StoreId: reported.StoreId, CopyId: reported.CopyId})
	}
	return key + "\x00", found
}

// relocateCopy moves a copy of the raise to the store that has reported it, if its worker was removed before the cluster learned the
// key of its store. Its instances become lost, because only the reporting worker attests that. It reports whether it has moved the copy.
func (o objectRules) relocateCopy(reported *statepb.ReportedMarkerRecord) bool {
	catalog := &o.store.Catalog
	c := catalog.GetCopy(reported.CopyId)
	if c == nil || c.Source != reported.Marker.Volumes[0].Definition.Source || c.Order.GetDeletes() {
		return false
	}
	previous := catalog.GetStore(c.StoreId)
	if c.IsRelocated && !previous.IsDetached && previous.Id != reported.StoreId {
		o.recordClaim(c, reported)
	}
	if !previous.IsDetached || len(previous.Key) > 0 && !c.IsRelocated || previous.Id == reported.StoreId {
		return false
	}
	o.store.Block.Cost += c.InstanceKeys.Len()
	if o.store.MoveCopy(c.Id, reported.StoreId); !o.store.IsBelowLevel6() {
		o.markRelocated(c.Id, previous)
	}
	reason := "worker " + catalog.GetStore(reported.StoreId).WorkerName + " has the copy of the removed worker " + previous.WorkerName
	for _, instance := range slices.Collect(catalog.ListNamingInstances(c)) {
		if store.GetInstanceNumber(instance.Key) == 0 && len(instance.OtherCopyIds) == 0 {
			// The key of an unnumbered instance has its store, so listReportedCopy creates another.
			o.store.DeleteInstance(instance.Key)
		} else {
			o.loseRestoredInstance(instance.CloneVT(), reason)
		}
	}
	o.deleteUnusedStore(previous.Id)
	return true
}

// listReportedCopy adds the copy of reported to the instances of its marker. If it is active, those that name another copy are lost.
func (o objectRules) listReportedCopy(reported *statepb.ReportedMarkerRecord) {
	catalog, marker := &o.store.Catalog, reported.Marker
	known, source := catalog.GetCopy(reported.CopyId), marker.Volumes[0].Definition.Source
	if known != nil && (known.StoreId != reported.StoreId || known.Source != source || known.Order.GetDeletes()) {
		return
	}
	if known == nil {
		o.store.WriteCopy(&statepb.CopyRecord{Id: reported.CopyId, StoreId: reported.StoreId, Source: source})
	}
	// The marker of a missing copy still shows that its instance has left the copy of the backup, if the backup precedes it.
	isNewer := !o.store.IsBelowLevel6() && (known == nil || marker.Version > known.Version)
	isActive, workerName := (marker.IsActive || marker.IsMoving) && (!reported.IsMissing || isNewer), catalog.GetStore(reported.StoreId).WorkerName
	for _, marked := range marker.Volumes {
		v := o.findMarkedVolume(marked.Definition, reported.CopyId)
		for _, number := range marked.Numbers[:len(marked.Numbers)*store.CountIf(v != nil)] {
			o.store.Block.Cost++
			key := store.MakeUnnumberedKey(v.Id, reported.StoreId)
			if number != 0 {
				key = store.MakeInstanceKey(v.Id, number)
			}
			switch instance := catalog.GetInstance(key); {
			case instance == nil && catalog.CountInstances() < store.MaxCopies:
				o.loseRestoredInstance(&statepb.InstanceRecord{Key: key, CopyId: reported.CopyId}, "the backup does not have it, but worker "+workerName+" does")
			case o.isLate() && known != nil && store.ListsCopy(instance, reported.CopyId) && known.Order.GetMarker().GetVersion() > marker.Version:
				// The marker precedes the command with which an operator has moved the instance away.
			case instance != nil && instance.CopyId != reported.CopyId:
				o.listOtherCopy(instance, reported.CopyId, isActive, workerName)
			}
		}
	}
	if catalog.GetCopy(reported.CopyId).InstanceKeys.Len() == 0 {
		// A quota is reached. The store keeps the marker and the data.
		o.store.DeleteCopy(reported.CopyId)
	}
}

// findMarkedVolume returns the volume that definition, of the marker of the copy with copyID, describes. It is nil if there is
// none, and the quota forbids a new one.
func (o objectRules) findMarkedVolume(definition *api.VolumeDefinition, copyID uint64) *store.VolumeObject {
	catalog := &o.store.Catalog
	v := catalog.FindVolume(definition.Name)
	if v != nil && (v.Definition.IsShared || v.Definition.Source != definition.Source) {
		// The name has been used again since the backup.
		definition = definition.CloneVT()
		definition.Name, definition.Pattern = definition.Name+"@"+api.FormatCopyID(copyID), ""
		if v = catalog.FindVolume(definition.Name); v != nil && (v.Definition.IsShared || v.Definition.Source != definition.Source) {
			return nil
		}
	}
	if v == nil && catalog.CountVolumes() < store.MaxVolumes {
		return o.store.WriteVolume(&statepb.VolumeRecord{Id: catalog.AllocateVolumeID(), Definition: definition, IsReported: !o.store.IsBelowLevel6()})
	}
	return v
}

// listOtherCopy adds the copy with copyID to instance, which names another one.
func (o objectRules) listOtherCopy(instance *statepb.InstanceRecord, copyID uint64, isActive bool, workerName string) {
	next := instance.CloneVT()
	// An active copy may exceed the limit, up to one for each worker, so that no worker can hide that of another.
	storeID := o.store.Catalog.GetCopy(copyID).StoreId
	isFirstOfWorker := func() bool {
		o.store.Block.Cost += len(next.OtherCopyIds)
		return !slices.ContainsFunc(next.OtherCopyIds, func(id uint64) bool {
			own, other := o.store.Catalog.GetStore(storeID), o.store.Catalog.GetStore(o.store.Catalog.GetCopy(id).StoreId)
			return other == own || !o.store.IsBelowLevel6() && bytes.Equal(other.WorkerKey, own.WorkerKey)
		})
	}
	if !store.ListsCopy(next, copyID) && (len(next.OtherCopyIds) < store.MaxInstanceCopies-1 || isActive && isFirstOfWorker()) {
		next.OtherCopyIds = append(next.OtherCopyIds, copyID)
	}
	// A store that has missed the restore reports once. Any worker can make a new store, which must not be able to stop tasks.
	mayStopTasks := !o.isLate() || o.store.Catalog.GetStore(storeID).IsAbsent
	if isActive && !store.IsLost(instance) && (mayStopTasks || store.IsCreating(instance)) {
		o.loseRestoredInstance(next, "worker "+workerName+" has an active copy that is not the one of the backup")
	} else if !next.EqualVT(instance) {
		o.store.WriteInstance(next)
	}
}

// verifyInstance makes instance lost, unless its store has reported its copy as active.
func (o objectRules) verifyInstance(instance *statepb.InstanceRecord) {
	catalog := &o.store.Catalog
	named := catalog.GetCopy(instance.CopyId)
	if named == nil {
		return
	}
	vs := catalog.GetStore(named.StoreId)
	reported, _ := catalog.GetReportedMarkers().Get(store.MakeMarkerKey(vs.Id, named.Id))
	next, copyName := instance.CloneVT(), "the copy of the backup on worker "+vs.WorkerName
	hasLeft := reported != nil && (!reported.Marker.IsActive || !o.marksInstance(reported.Marker, instance.Key))
	if next.LeftCopyId = 0; hasLeft {
		next.LeftCopyId = named.Id
	}
	switch {
	case store.IsLost(instance):
		if next.LeftCopyId != instance.LeftCopyId {
			o.store.WriteInstance(next)
		}
	case vs.ReportedRestoreId != catalog.GetRestoreID():
		o.loseRestoredInstance(next, "worker "+vs.WorkerName+" has not reported its store since the restore")
	case reported == nil && statepb.IsMigratedCopy(named.Id) && named.Order.GetMayAdopt():
		// The backup precedes the markers of the raise, and no store has one that contradicts it.
	case reported == nil || reported.IsMissing:
		o.loseRestoredInstance(next, copyName+" is missing")
	case hasLeft:
		o.loseRestoredInstance(next, copyName+" is not active")
	case store.IsCreating(instance) || instance.Message != "":
		next.State, next.Message, next.FailedStoreIds = api.InstanceState_INSTANCE_STATE_READY, "", nil
		o.store.WriteInstance(next)
	}
}

// marksInstance is false if the instance with key has left the copy of marker, which can stay active for other instances.
func (o objectRules) marksInstance(marker *statepb.CopyMarker, key uint64) bool {
	name := o.store.Catalog.GetVolume(store.GetVolumeID(key)).GetName()
	return slices.ContainsFunc(marker.Volumes, func(marked *statepb.MarkedVolume) bool {
		o.store.Block.Cost += len(marked.Numbers) / store.RowsPerScanCost
		return marked.Definition.Name == name && slices.Contains(marked.Numbers, store.GetInstanceNumber(key))
	})
}

// loseRestoredInstance stores next as lost, and stops its tasks. Its markers stay as they are.
func (o objectRules) loseRestoredInstance(next *statepb.InstanceRecord, reason string) {
	next.State, next.Message, next.FailedStoreIds = api.InstanceState_INSTANCE_STATE_LOST, "after the restore, "+reason, nil
	o.store.WriteInstance(next)
	named := o.store.Catalog.GetCopy(next.CopyId)
	o.stopTasksOfCopy(named, next.Key, makeWorkerCause(o.store.Catalog.GetStore(named.StoreId).WorkerName))
	// An order of the backup could create the copy again. Only a directory of feature level 4 still needs its first marker.
	if named.Order != nil && (!statepb.IsMigratedCopy(named.Id) || !named.Order.MayAdopt) {
		record := named.CloneRecord()
		record.Order, record.DeadlineClockMs = nil, 0
		o.store.WriteCopy(record)
	}
}

// correctOrder makes the record of the copy of reported describe its marker. It orders another marker if the names in that differ.
func (o objectRules) correctOrder(reported *statepb.ReportedMarkerRecord) {
	catalog := &o.store.Catalog
	c := catalog.GetCopy(reported.CopyId)
	if c == nil || c.StoreId != reported.StoreId || c.Order.GetDeletes() {
		return
	}
	isReady := false
	for instance := range catalog.ListNamingInstances(c) {
		if o.store.Block.Cost++; !store.IsLost(instance) {
			isReady = true
			break
		}
	}
	next := c.CloneRecord()
	next.Version, next.IsActive, next.IsMissing, next.IsForeign = reported.Marker.Version, reported.Marker.IsActive, reported.IsMissing, false
	next.Order, next.DeadlineClockMs = nil, 0
	if next.EqualVT(c.CopyRecord) {
		return
	}
	o.store.WriteCopy(next)
	if isReady {
		o.store.OrderMarker(c.Id, false, false)
	}
}

// selectsSameData reports whether two definitions make a store create or adopt the same data. A mount must state all of that for a
// volume from a marker, or else one worker would choose what the others mount.
func selectsSameData(a, b *api.VolumeDefinition) bool {
	return a.Source == b.Source && a.External == b.External && cmp.Or(a.Driver, "local") == cmp.Or(b.Driver, "local") &&
		slices.EqualFunc(a.Options, b.Options, (*api.Label).EqualVT)
}
