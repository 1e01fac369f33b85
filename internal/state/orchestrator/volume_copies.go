package orchestrator

import (
	"bytes"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// This file creates copies, applies what agents report about them, and follows stores between workers. A task is assigned together
// with the order that creates its copy, and its worker starts it only once the copy's marker is active. That takes a second order,
// which follows the confirmation of the first. No task has therefore run with the copy of a creating instance.

const (
	// creationTimeoutMs is how long a worker that is up may leave a creation unanswered.
	creationTimeoutMs = 300_000
	// maxOverdueCreations is the number of creations whose timeout one block handles.
	maxOverdueCreations = 256
	// maxRetryTurns is the number of stores whose failed orders one block exchanges.
	maxRetryTurns = 4
)

// createInstance stores record with a new copy on the store of w or, if sharesCopies allows it, with the copy that its volume has
// there. It replaces the instance with the key of record, and releases each copy of that which record does not list.
func (o objectRules) createInstance(record *statepb.InstanceRecord, w *store.Worker, sharesCopies, mayAdopt bool, cause *api.Cause) {
	v := o.store.Catalog.GetVolume(store.GetVolumeID(record.Key))
	var joined *store.VolumeCopy
	if sharesCopies {
		joined = o.store.Catalog.FindJoinableCopy(v, w.StoreID)
	}
	if joined != nil {
		record.CopyId, record.FailedStoreIds = joined.Id, nil
		record.OtherCopyIds = slices.DeleteFunc(slices.Clone(record.OtherCopyIds), func(id uint64) bool { return id == joined.Id })
		if joined.IsActive {
			record.State = api.InstanceState_INSTANCE_STATE_READY
		}
	} else {
		record.CopyId = o.store.AllocateCopyID()
		o.store.WriteCopy(&statepb.CopyRecord{
			Id: record.CopyId, StoreId: w.StoreID, Source: v.Definition.Source, DeadlineClockMs: o.store.ClockMs + creationTimeoutMs,
		})
	}
	o.replaceInstance(record, cause)
	o.store.OrderMarker(record.CopyId, joined == nil, joined == nil && mayAdopt)
}

// replaceInstance stores next in place of the instance with its key, if there is one. It stops the tasks that mount
// another copy as that instance, and orders the markers of its earlier copies, except for the one that next names.
func (o objectRules) replaceInstance(next *statepb.InstanceRecord, cause *api.Cause) {
	previous := o.store.Catalog.GetInstance(next.Key)
	o.store.WriteInstance(next)
	for id := range store.ListCopyIDs(previous) {
		if id == next.CopyId || id != previous.CopyId && !store.IsLost(previous) && store.ListsCopy(next, id) {
			continue
		}
		if o.releaseCopy(id); o.store.Catalog.GetCopy(id) != nil {
			o.stopTasksOfCopy(o.store.Catalog.GetCopy(id), next.Key, cause)
		}
	}
}

// releaseCopy orders the marker of the copy with id, after an instance has ceased to name or to list it.
func (o objectRules) releaseCopy(id uint64) {
	switch c := o.store.Catalog.GetCopy(id); {
	case !c.IsForeign:
		o.store.OrderMarker(id, false, false)
	case c.InstanceKeys.Len() == 0:
		// The store has no marker for it, and the engine's volume is not the cluster's.
		o.store.DeleteCopy(id)
		o.deleteUnusedStore(c.StoreId)
	}
}

// stopTasksOfCopy stops the tasks that mount c as the instance with key. If key is 0 or c is out of use, it stops all that mount c.
func (o objectRules) stopTasksOfCopy(c *store.VolumeCopy, key uint64, cause *api.Cause) {
	w := o.store.GetCopyWorker(c)
	var ids []uint64
	for t, mount := range w.ListMountsOf(c.Id) {
		// A task keeps the key that its instance had before a selection numbered it.
		isNumberedSince := store.GetVolumeID(mount.InstanceKey) == store.GetVolumeID(key) && store.GetInstanceNumber(mount.InstanceKey) == 0 &&
			o.store.Catalog.GetInstance(mount.InstanceKey).GetCopyId() != c.Id
		if mount.InstanceKey == key || isNumberedSince || key == 0 || !c.IsActive && !c.Order.GetMayCreate() {
			ids = append(ids, t.ID)
		}
	}
	if w != nil {
		o.store.Block.Cost += w.Tasks.Len() / store.RowsPerScanCost
	}
	o.stopTasks(ids, cause)
}

func (o objectRules) stopTasks(ids []uint64, cause *api.Cause) {
	reason := api.EndReason_END_REASON_MOVED
	if !store.IsDirect(cause) {
		reason = api.EndReason_END_REASON_WORKER_UNAVAILABLE
	}
	for _, id := range ids {
		if t := o.store.FindTask(id); !t.IsStopping() {
			o.tasks.stopTaskImmediately(t, cause, reason)
		}
	}
}

func makeWorkerCause(workerName string) *api.Cause {
	return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: workerName}
}

// ApplyVolumeUpdate applies an update that two managers have reported, if Store.NeedsVolumeUpdate holds.
func (o *Orchestrator) ApplyVolumeUpdate(update *statepb.VolumeUpdate) {
	if !o.store.NeedsVolumeUpdate(update) {
		return
	}
	defer o.effects.attributeEvents(len(o.effects.events), update.WorkerIndex)
	rules, c := objectRules{o}, o.store.Catalog.GetCopy(update.CopyId)
	if update.RestoreId != 0 {
		rules.applyInventoryUpdate(update)
		return
	}
	if update.Move != nil {
		rules.applyMoveUpdate(update.WorkerIndex, update.Move)
		return
	}
	prefix, message := "worker "+o.store.Catalog.GetStore(c.StoreId).WorkerName, spec.NormalizeVolumeMessage(update.Message)
	switch update.Outcome {
	case statepb.CopyOutcome_COPY_OUTCOME_DONE:
		rules.confirmOrder(c)
	case statepb.CopyOutcome_COPY_OUTCOME_FAILED:
		rules.failOrder(c, prefix+store.OrderFailureInfix+message)
	case statepb.CopyOutcome_COPY_OUTCOME_FOREIGN:
		rules.loseCopy(c, true, prefix+" has a volume named "+c.Source+" that the cluster does not know")
	default:
		rules.loseCopy(c, false, prefix+" lacks the copy "+api.FormatCopyID(c.Id)+": "+message)
	}
}

// rewriteNamingInstances passes a copy of each instance that names c to edit, and stores it if edit returns true.
func (o objectRules) rewriteNamingInstances(c *store.VolumeCopy, edit func(*statepb.InstanceRecord) bool) {
	o.store.Block.Cost += c.InstanceKeys.Len()
	for _, instance := range slices.Collect(o.store.Catalog.ListNamingInstances(c)) {
		next := &statepb.InstanceRecord{
			Key: instance.Key, State: instance.State, CopyId: instance.CopyId, OtherCopyIds: instance.OtherCopyIds,
			Message: instance.Message, FailedStoreIds: instance.FailedStoreIds, MoveFailure: instance.MoveFailure,
		}
		if edit(next) {
			o.store.WriteInstance(next)
		}
	}
}

func (o objectRules) confirmOrder(c *store.VolumeCopy) {
	if c.Order.Deletes {
		o.store.DeleteCopy(c.Id)
		return
	}
	next, isCreated := c.CloneRecord(), false
	next.Order, next.DeadlineClockMs, next.IsMissing = nil, 0, false
	o.store.WriteCopy(next)
	o.rewriteNamingInstances(c, func(instance *statepb.InstanceRecord) bool {
		if store.IsLost(instance) || !store.IsCreating(instance) && instance.Message == "" {
			return false
		}
		isCreated = isCreated || store.IsCreating(instance)
		instance.State, instance.Message, instance.FailedStoreIds = api.InstanceState_INSTANCE_STATE_READY, "", nil
		return true
	})
	if isCreated {
		o.store.OrderMarker(c.Id, false, false)
	}
}

// failOrder records why the order of c is not carried out. The order stays, but the tasks that wait for a creation are stopped,
// so that their slots may place it again.
func (o objectRules) failOrder(c *store.VolumeCopy, message string) {
	var failedKey uint64
	o.rewriteNamingInstances(c, func(instance *statepb.InstanceRecord) bool {
		if store.IsLost(instance) {
			return false
		}
		if instance.Message = message; store.IsCreating(instance) {
			failedKey = instance.Key
		}
		return true
	})
	next := c.CloneRecord()
	if next.DeadlineClockMs = 0; !o.store.IsBelowLevel6() {
		next.OrderQueue = statepb.OrderQueue_ORDER_QUEUE_RETRIES
	}
	o.store.WriteCopy(next)
	if failedKey != 0 {
		o.stopTasksOfCopy(c, 0, makeWorkerCause(o.store.Catalog.GetStore(c.StoreId).WorkerName))
	}
}

// loseCopy makes the instances that name c lost. Its marker, if there is one, stays as it is.
func (o objectRules) loseCopy(c *store.VolumeCopy, isForeign bool, message string) {
	next := c.CloneRecord()
	next.Order, next.DeadlineClockMs, next.IsActive, next.IsMissing, next.IsForeign = nil, 0, false, true, isForeign
	o.store.WriteCopy(next)
	var lostKey uint64
	o.rewriteNamingInstances(c, func(instance *statepb.InstanceRecord) bool {
		instance.State, instance.Message, instance.FailedStoreIds, lostKey = api.InstanceState_INSTANCE_STATE_LOST, message, nil, instance.Key
		return true
	})
	if lostKey != 0 {
		o.effects.emitEvent("volume.lost", o.store.Catalog.GetVolume(store.GetVolumeID(lostKey)).GetName(), o.store.Catalog.FormatInstanceName(lostKey)+": "+message)
		o.stopTasksOfCopy(c, 0, makeWorkerCause(o.store.Catalog.GetStore(c.StoreId).WorkerName))
	}
}

func (o objectRules) failOverdueCreations() {
	for range maxOverdueCreations {
		c := o.store.FindOverdueCreation()
		if c == nil {
			return
		}
		o.failUnansweredCreation(c)
	}
}

// advanceRetryTurns gives the next failed orders of some stores their turn.
func (o objectRules) advanceRetryTurns() {
	for range maxRetryTurns {
		if vs := o.store.FindDueRetryTurn(); vs != nil {
			o.store.AdvanceRetryTurn(vs)
		}
	}
}

func (o objectRules) failUnansweredCreation(c *store.VolumeCopy) {
	if o.store.Catalog.GetRestoreID() != 0 {
		// The old cluster may have used the copy, which the markers will show.
		next := c.CloneRecord()
		next.DeadlineClockMs = 0
		o.store.WriteCopy(next)
		return
	}
	o.failOrder(c, "worker "+o.store.Catalog.GetStore(c.StoreId).WorkerName+" has not confirmed its creation")
}

// failCreations gives up the unconfirmed creations on the store with storeID.
func (o objectRules) failCreations(storeID uint32) {
	for _, id := range o.store.ListOrderedCopies(storeID) {
		if c := o.store.Catalog.GetCopy(id); c.DeadlineClockMs != 0 {
			o.failUnansweredCreation(c)
		}
	}
}

// reconcileWorker places the creations of a worker again that cannot carry them out.
func (o objectRules) reconcileWorker(w *store.Worker) {
	if w.StoreID != 0 && (o.store.IsEvictedOrBypassed(w) || !w.HasUsableStore()) {
		o.failCreations(w.StoreID)
	}
}

// recordStoreStatus gives w the store whose key it has stated.
func (o objectRules) recordStoreStatus(w *store.Worker) {
	key, current := w.StoreStatus.GetKey(), o.store.Catalog.GetStore(w.StoreID)
	if len(key) == 0 || current != nil && bytes.Equal(current.Key, key) {
		return
	}
	next := &statepb.VolumeStoreRecord{Key: key, WorkerKey: w.Spec.GetKey(), WorkerName: w.Spec.GetName()}
	switch known := o.store.Catalog.FindStore(key); {
	case known != nil:
		o.detachStore(w)
		next.Id, next.ReportedRestoreId, next.IsAbsent = known.Id, known.ReportedRestoreId, known.IsAbsent
		o.effects.emitEvent("worker.store-attached", next.WorkerName, "the store was last on worker "+known.WorkerName)
	case current != nil && len(current.Key) == 0:
		// The worker's key has stood for this store since the raise.
		next.Id, next.IsAbsent = current.Id, current.IsAbsent
	default:
		o.detachStore(w)
		next.Id = o.store.Catalog.AllocateStoreID()
	}
	if o.deleteNewerStore(next.WorkerName) && next.ReportedRestoreId == 0 {
		next.IsAbsent = true
	}
	o.store.WriteStore(next)
	o.releaseFencesOfStore(key)
	o.resolveClaims()
}

// detachStore takes its store, if it has one, from w, and stops the tasks that mount a copy.
func (o objectRules) detachStore(w *store.Worker) {
	vs := o.store.Catalog.GetStore(w.StoreID)
	if vs == nil {
		return
	}
	o.cancelMovesOf(vs)
	o.failCreations(vs.Id)
	var ids []uint64
	for t := range w.Tasks.All() {
		if t.Volumes != nil && o.store.ClassifyData(t.Template).IsPinned {
			ids = append(ids, t.ID)
		}
	}
	o.stopTasks(ids, makeWorkerCause(vs.WorkerName))
	next := vs.CloneVT()
	next.IsDetached = true
	o.store.WriteStore(next)
	if vs.CopyCount > 0 {
		o.effects.emitEvent("worker.store-detached", next.WorkerName, "the volumes on its store wait for that store or a move")
	}
	o.deleteUnusedStore(next.Id)
}

func (o objectRules) deleteUnusedStore(id uint32) {
	vs := o.store.Catalog.GetStore(id)
	isExpected := vs.IsAbsent && len(vs.Key) > 0
	if vs.IsDetached && vs.CopyCount == 0 && !isExpected && o.store.Catalog.GetRestoreID() == 0 {
		o.store.DeleteReportedMarkers(id)
		o.store.WriteStore(&statepb.VolumeStoreRecord{Id: id})
	}
}

// removeWorkerTasks fences only the volumes that another worker may reach. The others are out of reach until a worker reports the
// store, which confirms the exits.
func (o objectRules) removeWorkerTasks(w *store.Worker, isForced bool, cause *api.Cause) {
	defer o.measureWork(o.store.Block.Cost + o.store.Block.SearchCost)
	fence := &statepb.VolumeFenceRecord{
		WorkerKey: w.Spec.GetKey(), WorkerName: w.Spec.GetName(), Writers: slices.Clone(o.store.Catalog.GetFence(w.Spec.GetKey()).GetWriters()),
	}
	if vs := o.store.Catalog.GetStore(w.StoreID); vs != nil {
		fence.StoreKey = vs.Key
	}
	for _, t := range w.Tasks.Collect() {
		o.scanCost += len(t.Volumes.ListMounts())
		for _, mount := range t.Volumes.ListMounts() {
			isReachable := mount.CopyId == 0 || store.MayReachDataOfOtherStores(t.Template.Spec.GetContainer().GetMounts()[mount.Index])
			if isReachable && t.Writes(mount) && !t.Held {
				fence.Writers = append(fence.Writers, &statepb.FencedWriter{
					VolumeId: store.GetVolumeID(mount.InstanceKey), ServiceId: t.Template.ServiceID, Slot: t.Slot, IsExempt: mount.IsExempt,
				})
			}
		}
		o.tasks.deleteTaskOfRemovedWorker(t, cause)
	}
	o.detachStore(w)
	o.resolveClaims()
	if isForced && len(fence.Writers) > 0 {
		slices.SortStableFunc(fence.Writers, store.CompareFencedWriters)
		o.store.WriteFence(fence)
	}
}

// releaseRemovedWorker releases at most one fence, because the operator's statement is about one machine.
func (o objectRules) releaseRemovedWorker(name string) bool {
	defer o.measureWork(o.store.Block.Cost + o.store.Block.SearchCost)
	var matches []*statepb.VolumeFenceRecord
	for _, fence := range o.store.Catalog.ListFences() {
		if o.store.Block.Cost++; fence.WorkerName == name || strings.HasPrefix(name, fence.WorkerName) && store.GetFenceAlias(fence) == name {
			matches = append(matches, fence)
		}
	}
	if len(matches) == 1 {
		o.confirmWorkerStop(matches[0].WorkerKey)
	}
	return o.deleteNewerStore(name) || len(matches) == 1
}

func (o objectRules) confirmWorkerStop(workerKey []byte) {
	if o.store.Catalog.GetFence(workerKey) != nil {
		o.store.WriteFence(&statepb.VolumeFenceRecord{WorkerKey: workerKey})
	}
}

// releaseFencesOfStore deletes the fences of the workers that had the store with key.
func (o objectRules) releaseFencesOfStore(key []byte) {
	var workerKeys [][]byte
	for _, fence := range o.store.Catalog.ListFences() {
		if o.store.Block.Cost++; bytes.Equal(fence.StoreKey, key) {
			workerKeys = append(workerKeys, fence.WorkerKey)
		}
	}
	for _, workerKey := range workerKeys {
		o.confirmWorkerStop(workerKey)
	}
}
