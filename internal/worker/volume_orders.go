package worker

import (
	"errors"
	"maps"
	"slices"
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
	// runningCounts has the number of those attempts in each pool.
	runningCounts map[orderPool]int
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

// orderPool groups the orders that share maxConcurrentOrders attempts. An order that is slow or keeps failing, such as one that needs
// a missing plugin, thus delays only its own kind.
type orderPool struct {
	// createsData is set for an order to create or adopt, and driver is then that of its volume.
	driver                        string
	createsData, deletes, isRetry bool
}

func (o *copyOrder) getPool() orderPool {
	pool := orderPool{createsData: o.MayCreate || o.MayAdopt, deletes: o.Deletes, isRetry: !o.retryAt.IsZero()}
	if volumes := o.GetMarker().GetVolumes(); pool.createsData && len(volumes) > 0 {
		pool.driver = volumes[0].GetDefinition().GetDriver()
	}
	return pool
}

// listDueOrders returns the orders of assignment that may be attempted now. Those that have waited longest for a retry precede the other retries.
func (a *Agent) listDueOrders(assignment *workerpb.Assignment) (orders []*copyOrder) {
	for _, assigned := range assignment.CopyOrders {
		copyID := assigned.GetMarker().GetCopyId()
		if order := a.orders.byCopyID[copyID]; order.isPending() && !a.orders.running[copyID] && !time.Now().Before(order.retryAt) {
			orders = append(orders, order)
		}
	}
	slices.SortStableFunc(orders, func(left, right *copyOrder) int { return left.retryAt.Compare(right.retryAt) })
	return orders
}

// startOrders carries out the due orders in the background. It reports whether assignment stayed authorized.
func (a *Agent) startOrders(assignment *workerpb.Assignment) bool {
	store := a.findStore(assignment)
	if store == nil {
		return true
	}
	for _, order := range a.listDueOrders(assignment) {
		copyID, pool := order.GetMarker().GetCopyId(), order.getPool()
		if a.orders.running[copyID] || a.orders.runningCounts[pool] == maxConcurrentOrders {
			continue
		}
		a.orders.beginAttempt(copyID, pool)
		if !a.callDriver(assignment, func(driver.Driver) { a.background.Go(func() { a.executeOrder(store, order, pool) }) }) {
			a.orders.endAttempt(copyID, pool)
			return false
		}
	}
	return true
}

func (o *copyOrders) beginAttempt(copyID uint64, pool orderPool) {
	if o.runningCounts == nil {
		o.runningCounts = map[orderPool]int{}
	}
	o.running[copyID] = true
	o.runningCounts[pool]++
}

func (o *copyOrders) endAttempt(copyID uint64, pool orderPool) {
	delete(o.running, copyID)
	if o.runningCounts[pool]--; o.runningCounts[pool] == 0 {
		delete(o.runningCounts, pool)
	}
}

// executeOrder makes one attempt. It takes the mutex itself.
func (a *Agent) executeOrder(store *volumestore.Store, order *copyOrder, pool orderPool) {
	copyID := order.GetMarker().GetCopyId()
	err := store.ExecuteOrder(a.store.ctx, order.CopyOrder)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.orders.endAttempt(copyID, pool)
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
