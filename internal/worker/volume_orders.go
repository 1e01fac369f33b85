package worker

import (
	"errors"
	"maps"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/volumestore"
)

// copyOrders is the agent's progress with the orders of its assignment.
type copyOrders struct {
	// byCopyID has each order of the assignment, and running the copies for which the store is carrying out this or an earlier order.
	byCopyID map[uint64]*copyOrder
	running  map[uint64]bool
	// finishedCount rises whenever a marker may have changed.
	finishedCount uint64
}

// copyOrder is an order with the result of its attempts.
type copyOrder struct {
	*statepb.CopyOrder
	// outcome is unspecified until the order has ended or failed twice.
	outcome statepb.CopyOutcome
	message string
	// retryAt is zero before the first failure.
	retryAt time.Time
	// isMountable is set if the last attempt has left a copy that tasks may use.
	isMountable bool
}

// isPending reports whether the agent has yet to carry out the order, or retries it.
func (o *copyOrder) isPending() bool {
	return o.outcome == statepb.CopyOutcome_COPY_OUTCOME_UNSPECIFIED || o.outcome == statepb.CopyOutcome_COPY_OUTCOME_FAILED
}

// recordOrders replaces the orders with those of assignment, and keeps the results of those that are unchanged.
func (a *Agent) recordOrders(assignment *workerpb.Assignment) {
	previous := a.orders.byCopyID
	a.orders.byCopyID = nil
	for _, order := range assignment.CopyOrders {
		copyID := order.GetMarker().GetCopyId()
		if a.orders.byCopyID == nil {
			a.orders.byCopyID = make(map[uint64]*copyOrder, len(assignment.CopyOrders))
		}
		if known := previous[copyID]; known != nil && known.EqualVT(order) {
			a.orders.byCopyID[copyID] = known
		} else {
			a.orders.byCopyID[copyID] = &copyOrder{CopyOrder: order}
		}
	}
	// The outcome of an order supersedes what a task has found.
	maps.DeleteFunc(a.waitingTasks, func(identity driver.Identity, waiting waitingTask) bool {
		hasIdentity := isAssigned(assignment, identity)
		return !hasIdentity || a.orders.byCopyID[waiting.missingCopyID] != nil
	})
}

// startOrders carries out the pending orders in the background, up to maxConcurrentOrders. It reports whether assignment stayed authorized.
func (a *Agent) startOrders(assignment *workerpb.Assignment) bool {
	for _, assigned := range assignment.CopyOrders {
		store, copyID := a.findStore(assignment), assigned.GetMarker().GetCopyId()
		if store == nil || len(a.orders.running) == maxConcurrentOrders {
			break
		}
		order := a.orders.byCopyID[copyID]
		if !order.isPending() || a.orders.running[copyID] || time.Now().Before(order.retryAt) {
			continue
		}
		a.orders.running[copyID] = true
		if !a.callDriver(assignment, func(driver.Driver) { a.background.Go(func() { a.executeOrder(store, order) }) }) {
			delete(a.orders.running, copyID)
			return false
		}
	}
	return true
}

// executeOrder makes one attempt. It takes the mutex itself.
func (a *Agent) executeOrder(store *volumestore.Store, order *copyOrder) {
	copyID := order.GetMarker().GetCopyId()
	err := store.ExecuteOrder(a.store.ctx, order.CopyOrder)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.orders.running, copyID)
	a.orders.finishedCount++
	outcome := classifyOutcome(err)
	order.isMountable = order.Marker.GetIsActive() && (err == nil || errors.Is(err, volumestore.ErrNotRewritten))
	switch isRetried := outcome == statepb.CopyOutcome_COPY_OUTCOME_FAILED; {
	case err == nil:
		order.outcome, order.message = outcome, ""
	case a.store.ctx.Err() != nil:
	case isRetried && order.retryAt.IsZero():
		// A deletion fails while the copy's last container is being removed. The delay also paces the placements of a failing creation.
		order.retryAt = a.scheduleRetry(firstOrderRetryDelay)
	default:
		// Managers confirm only equal messages, so the first one stays.
		if order.outcome != outcome {
			order.outcome, order.message = outcome, formatLine(err.Error(), statepb.MaxStatusUpdateMessageBytes)
			a.config.Logger.Warn("cannot carry out an order for a copy of a volume", "copy", api.FormatCopyID(copyID), "error", err)
		}
		order.retryAt = a.scheduleRetry(volumeRetryInterval)
	}
	a.requestReconcile()
}

func classifyOutcome(err error) statepb.CopyOutcome {
	switch {
	case err == nil:
		return statepb.CopyOutcome_COPY_OUTCOME_DONE
	case errors.Is(err, volumestore.ErrMissing):
		return statepb.CopyOutcome_COPY_OUTCOME_MISSING
	case errors.Is(err, volumestore.ErrForeign):
		return statepb.CopyOutcome_COPY_OUTCOME_FOREIGN
	}
	return statepb.CopyOutcome_COPY_OUTCOME_FAILED
}

// scheduleRetry makes a pass run after delay, and returns that time.
func (a *Agent) scheduleRetry(delay time.Duration) time.Time {
	retryAt := time.Now().Add(delay)
	time.AfterFunc(delay, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.requestReconcile()
	})
	return retryAt
}
