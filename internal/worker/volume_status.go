package worker

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/volumestore"
)

// volumeStatusSender paces the statuses of the store. Each is complete, so a manager needs only the newest.
type volumeStatusSender struct {
	sent *workerpb.VolumeStatus
	// nextAt is the earliest time of the next status, and isScheduled is set while a timer waits for it.
	nextAt      time.Time
	isScheduled bool
}

// inventory is the list of the store's markers for one restore.
type inventory struct {
	restoreID uint64
	isListing bool
	retryAt   time.Time
	// pages is nil until the markers are listed. The agent sends them in turn until the restore ends.
	pages     [][]*statepb.VolumeUpdate
	pageIndex int
}

// requestInventory lists the markers for the restore of assignment, once no task that it omits can write a copy.
func (a *Agent) requestInventory(assignment *workerpb.Assignment) {
	if a.inventory.restoreID != assignment.RestoreId {
		a.inventory = &inventory{restoreID: assignment.RestoreId}
	}
	current, store := a.inventory, a.store.usable
	if current.restoreID == 0 || store == nil || current.pages != nil || current.isListing || time.Now().Before(current.retryAt) {
		return
	}
	if occupiedSlots, _ := a.getOccupiedSlots(); len(occupiedSlots) > 0 || len(a.orders.running) > 0 {
		return
	}
	current.isListing = true
	a.background.Go(func() {
		entries, err := store.ListCopies(a.store.ctx)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if current.isListing = false; err != nil {
			a.config.Logger.Error("cannot list the copies of volumes, so the restore cannot finish; retrying", "error", err)
			current.retryAt = a.scheduleRetry(storeCheckInterval)
			return
		}
		current.pages = splitInventory(current.restoreID, entries)
		a.requestReconcile()
	})
}

// splitInventory returns at least one page. Each ends with the number of all markers.
func splitInventory(restoreID uint64, entries []volumestore.Entry) (pages [][]*statepb.VolumeUpdate) {
	end := &statepb.VolumeUpdate{RestoreId: restoreID, MarkerCount: uint32(len(entries))}
	var page []*statepb.VolumeUpdate
	pageBytes := 0
	for _, entry := range entries {
		update := &statepb.VolumeUpdate{
			RestoreId: restoreID, CopyId: entry.Marker.CopyId, Marker: entry.Marker, Outcome: statepb.CopyOutcome_COPY_OUTCOME_DONE,
		}
		if entry.IsMissing {
			update.Outcome = statepb.CopyOutcome_COPY_OUTCOME_MISSING
		}
		if pageBytes += update.SizeVT(); pageBytes > inventoryPageBytes {
			pages, page, pageBytes = append(pages, append(page, end)), nil, update.SizeVT()
		}
		page = append(page, update)
	}
	return append(pages, append(page, end))
}

// listVolumeUpdates returns the current page of the inventory or, without a restore, the outcomes of orders and the missing copies.
func (a *Agent) listVolumeUpdates() (updates []*statepb.VolumeUpdate) {
	if a.store.usable == nil {
		return nil
	}
	if pages := a.inventory.pages; pages != nil {
		return pages[a.inventory.pageIndex%len(pages)]
	}
	for _, waiting := range a.waitingTasks {
		// If the assignment has no room for the copy's order, the cluster ignores this update.
		if waiting.missingCopyID != 0 && a.orders.byCopyID[waiting.missingCopyID] == nil {
			updates = append(updates, &statepb.VolumeUpdate{
				CopyId: waiting.missingCopyID, Outcome: statepb.CopyOutcome_COPY_OUTCOME_MISSING, Message: waiting.message,
			})
		}
	}
	updates = sortByCopy(updates)
	updates = updates[:min(len(updates), maxMissingCopies)]
	for copyID, order := range a.orders.byCopyID {
		if order.outcome != statepb.CopyOutcome_COPY_OUTCOME_UNSPECIFIED {
			updates = append(updates, &statepb.VolumeUpdate{
				CopyId: copyID, MarkerVersion: order.GetMarker().GetVersion(), Outcome: order.outcome, Message: order.message,
			})
		}
	}
	return append(sortByCopy(updates), a.listMoveUpdates()...)
}

// sortByCopy sorts updates, and keeps one for each copy.
func sortByCopy(updates []*statepb.VolumeUpdate) []*statepb.VolumeUpdate {
	slices.SortFunc(updates, func(left, right *statepb.VolumeUpdate) int {
		return cmp.Or(cmp.Compare(left.CopyId, right.CopyId), cmp.Compare(left.Message, right.Message))
	})
	return slices.CompactFunc(updates, func(left, right *statepb.VolumeUpdate) bool { return left.CopyId == right.CopyId })
}

// sendVolumeStatus sends the status of the store to every manager if it has changed, now or when the previous one allows.
func (a *Agent) sendVolumeStatus() {
	sender := &a.volumeSender
	if sender.isScheduled || !a.running || a.store.status == nil && sender.sent == nil {
		return
	}
	status := &workerpb.VolumeStatus{Store: a.store.status, PossessionProof: a.store.possessionProof, Updates: a.listVolumeUpdates()}
	if status.EqualVT(sender.sent) {
		return
	}
	if delay := time.Until(sender.nextAt); delay > 0 {
		sender.isScheduled = true
		time.AfterFunc(delay, func() {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			sender.isScheduled = false
			a.sendVolumeStatus()
		})
		return
	}
	sender.sent, sender.nextAt = status, time.Now().Add(minVolumeStatusInterval+time.Duration(status.SizeVT())*volumeStatusDelayPerByte)
	for _, s := range a.streams {
		if s != nil {
			s.sendDeferredRequests()
			s.stream.Send(&workerpb.WorkerRequest{Volumes: status})
		}
	}
	if len(a.inventory.pages) > 1 {
		a.inventory.pageIndex++
		a.sendVolumeStatus()
	}
}

// sendFirstRequest adds the store to request, because the exits in it count only with the store. The updates follow separately, so that
// neither message has too many fields.
func (a *Agent) sendFirstRequest(s *managerStream, request *workerpb.WorkerRequest) {
	sent := a.volumeSender.sent
	if sent != nil {
		request.Volumes = &workerpb.VolumeStatus{Store: sent.Store, PossessionProof: sent.PossessionProof}
	}
	s.stream.Send(request)
	if len(sent.GetUpdates()) > 0 {
		s.stream.Send(&workerpb.WorkerRequest{Volumes: sent})
	}
}
