package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A block holds only a manager's newest report, so every report repeats the volume updates that the committed state lacks. The workers
// take turns, and so one that never stops stating something new delays the others by one report.

// storeObservation is the newest status of a worker's store.
type storeObservation struct {
	// store is nil until the agent has stated a key, whose possession it has proved, or a problem.
	store         *api.VolumeStoreStatus
	volumeUpdates []*statepb.VolumeUpdate
	// isVolumeQueued is set while the worker is in Witness.volumeQueue.
	isVolumeQueued bool
	// withheldExits holds the exits that only the agent with the task's store can confirm, while this one lacks it.
	withheldExits map[uint64]*statepb.TaskStatusUpdate
}

// RecordVolumeStatus replaces the status of the store of the worker with key. The caller has verified the proof of possession.
func (w *Witness) RecordVolumeStatus(key certificate.PublicKey, status *workerpb.VolumeStatus) error {
	if size := status.SizeVT(); size > workerpb.MaxVolumeStatusBytes {
		return fmt.Errorf("the status of the store has %d bytes, limit %d", size, workerpb.MaxVolumeStatusBytes)
	}
	var store *api.VolumeStoreStatus
	if status.Store != nil {
		store = spec.NormalizeStoreStatus(status.Store)
	}
	if len(store.GetKey()) == 0 && len(status.Updates) > 0 {
		return errors.New("the status has volume updates, and no store")
	}
	updates := make([]*statepb.VolumeUpdate, len(status.Updates))
	for index, update := range status.Updates {
		var err error
		if updates[index], err = copyVolumeUpdate(update); err != nil {
			return err
		}
		updates[index].StoreKeyPrefix = binary.BigEndian.Uint64(store.Key)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	observed := w.getObservation(key)
	observed.store, observed.volumeUpdates = store, updates
	w.enqueueVolumeUpdates(observed)
	if len(observed.withheldExits) > 0 {
		w.enqueueWorker(observed)
	}
	return nil
}

// copyVolumeUpdate returns update without unknown fields, with which the report would be invalid, and without a marker that belongs to no inventory.
func copyVolumeUpdate(update *statepb.VolumeUpdate) (*statepb.VolumeUpdate, error) {
	if size := max(len(update.GetMessage()), len(update.GetMove().GetFailure()), len(update.GetMove().GetProblem())); size > statepb.MaxStatusUpdateMessageBytes {
		return nil, fmt.Errorf("the update of copy %s has a message of %d bytes, limit %d", api.FormatCopyID(update.CopyId), size, statepb.MaxStatusUpdateMessageBytes)
	}
	copied := &statepb.VolumeUpdate{}
	err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(api.Encode(update), copied)
	if copied.RestoreId == 0 {
		copied.Marker = nil
	}
	return copied, err
}

func (w *Witness) enqueueVolumeUpdates(observed *observation) {
	if !observed.isVolumeQueued && len(observed.volumeUpdates) > 0 {
		observed.isVolumeQueued, w.volumeQueue = true, append(w.volumeQueue, observed)
	}
}

// VolumeUpdates is what CollectVolumeUpdates selects for one report.
type VolumeUpdates struct {
	Updates []*statepb.VolumeUpdate
	// NewCount is the number of those that the previous report lacked.
	NewCount int
	// Remainder is the draft of the report, less what Updates take of it.
	Remainder Draft
}

// volumeUpdateCollector accumulates the volume updates of one report.
type volumeUpdateCollector struct {
	Draft
	updates []*statepb.VolumeUpdate
	// subjects has those of the updates that the state needs, including the ones that the signer has claimed.
	subjects             map[string]bool
	maxBytes, fieldCount int
}

// CollectVolumeUpdates returns the volume updates of the next report, up to its limits. Calls must not overlap.
func (w *Witness) CollectVolumeUpdates(draft Draft, now time.Time) (result VolumeUpdates) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	collector := volumeUpdateCollector{Draft: draft, maxBytes: maxReportVolumeUpdateBytes}
	if draft.IsSmall {
		collector.maxBytes = smallReportVolumeUpdateBytes
	}
	for remaining, isFull := len(w.volumeQueue), false; remaining > 0 && !isFull; remaining-- {
		observed := w.volumeQueue[0]
		w.volumeQueue, observed.isVolumeQueued = w.volumeQueue[1:], false
		if draft.Committed.IsBelowLevel5() || draft.Committed.IsOrchestrationPaused() ||
			now.Sub(observed.lastSeenAt) > recentHeartbeatAge || !observed.findIndex(draft.Committed) {
			// ScanWorkers queues the worker again.
			continue
		}
		earlierCount := len(collector.updates)
		isFull = !collector.examineWorker(observed)
		isAhead := observed.changeCounter > draft.Committed.Fleet().GetChangeCounter(observed.index)
		switch hasAdded := len(collector.updates) > earlierCount; {
		case isFull && !hasAdded && earlierCount > 0:
			// The worker has not had its turn.
			observed.isVolumeQueued, w.volumeQueue = true, slices.Insert(w.volumeQueue, 0, observed)
		case hasAdded || isAhead:
			w.enqueueVolumeUpdates(observed)
		}
		w.yieldMutex()
	}
	result.Updates, result.Remainder = collector.updates, collector.Draft
	fieldCount := collector.fieldCount + countExtraConditionFields(draft.ConditionCount)
	result.Remainder.ReducedStatusUpdates = max(draft.ReducedStatusUpdates, (fieldCount+statusUpdateFields-1)/statusUpdateFields)
	reported := make(map[string]*statepb.VolumeUpdate, len(result.Updates))
	for _, update := range result.Updates {
		subject := state.GetVolumeUpdateSubject(update)
		if reported[subject] = update; !update.EqualVT(w.reportedVolumeUpdates[subject]) {
			result.NewCount++
		}
	}
	w.reportedVolumeUpdates = reported
	return result
}

// examineWorker adds the volume updates of a worker that the committed state needs, and reports whether all of them fit.
func (c *volumeUpdateCollector) examineWorker(o *observation) (hasFit bool) {
	fleet := c.Committed.Fleet()
	isCurrent := o.changeCounter >= fleet.GetChangeCounter(o.index)
	clear(c.subjects)
	for _, update := range o.volumeUpdates {
		// A copy that was missing under an earlier assignment may have been selected or created since.
		if update.MarkerVersion == 0 && update.RestoreId == 0 && update.Move == nil && !isCurrent {
			continue
		}
		if update.WorkerIndex = o.index; !fleet.NeedsVolumeUpdate(update) {
			continue
		}
		if update.Marker != nil && c.Committed.IsBelowLevel6() && fleet.MayMoveUseCopyID(update.CopyId) {
			// Feature level 5 would apply it, even if a move has reserved its ID.
			continue
		}
		if update.Marker == nil && update.RestoreId != 0 && c.Committed.IsBelowLevel6() && fleet.HasOverwrittenCopy(o.index) {
			// The end of the inventory would delete the marker without which no later snapshot loads.
			continue
		}
		subject := state.GetVolumeUpdateSubject(update)
		if c.subjects[subject] {
			continue
		}
		if c.subjects == nil {
			c.subjects = map[string]bool{}
		}
		if c.subjects[subject] = true; c.Committed.HasVolumeClaim(c.Signer, update) {
			continue
		}
		byteCount, fieldCount := c.VolumeUpdateBytes+update.SizeVT()+volumeUpdateFramingBytes, c.fieldCount+countFields(update)
		if byteCount > c.maxBytes || fieldCount > maxReportVolumeUpdateFields || len(c.updates) == statepb.MaxReportVolumeUpdates {
			return false
		}
		c.VolumeUpdateBytes, c.fieldCount = byteCount, fieldCount
		c.updates = append(c.updates, update.CloneVT())
	}
	return true
}

// countFields returns an upper bound of the fields that update adds to a report.
func countFields(update *statepb.VolumeUpdate) int {
	const updateFields, markerFields, volumeFields, optionFields, moveFields = 10, 3, 11, 3, 9
	count := updateFields
	if update.Move != nil {
		count += moveFields
	}
	if update.Marker != nil {
		count += markerFields
	}
	for _, volume := range update.GetMarker().GetVolumes() {
		count += volumeFields + optionFields*len(volume.GetDefinition().GetOptions())
	}
	return count
}

// canConfirmExit reports whether the worker's agent can know that a task has no process. For a task with volumes, only the agent that
// has the task's store can: any other may run on a copy of the worker's data directory, on another machine.
func (o *observation) canConfirmExit(committed *state.State, taskID uint64) bool {
	storeKey := committed.Fleet().GetTaskStoreKey(taskID)
	return len(storeKey) == 0 || bytes.Equal(storeKey, o.store.GetKey())
}

// withholdExit keeps exit for later, and returns what a report may say instead. If the agent has stated a problem or another store, the
// task is failing, so that it no longer counts as ready.
func (o *observation) withholdExit(exit *statepb.TaskStatusUpdate) *statepb.TaskStatusUpdate {
	if o.withheldExits == nil {
		o.withheldExits = map[uint64]*statepb.TaskStatusUpdate{}
	}
	o.withheldExits[exit.TaskId] = exit
	return &statepb.TaskStatusUpdate{TaskId: exit.TaskId, Failing: o.store != nil}
}

// retryWithheldExits queues the withheld exits again, unless their outcome would be the same.
func (o *observation) retryWithheldExits(committed *state.State, signer int) {
	for taskID, exit := range o.withheldExits {
		_, isPending := o.statusUpdates[taskID]
		if o.canConfirmExit(committed, taskID) || !isPending && committed.NeedsStatusUpdate(signer, o.index, o.withholdExit(exit)) {
			delete(o.withheldExits, taskID)
			o.addStatusUpdate(exit)
		}
	}
}
