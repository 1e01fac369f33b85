package fairshare

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

// RateLimits bounds a Rate, in the unit of its costs. At least one of the two rates must be set.
type RateLimits struct {
	// TotalPerSecond is divided equally among the keys that have unpaid usage. 0 means no limit.
	TotalPerSecond float64
	// KeyPerSecond bounds one key even if it is alone. 0 means no limit.
	KeyPerSecond float64
	// KeyBurst is the unpaid usage up to which a key is not delayed.
	KeyBurst float64
}

// Rate gives each key its max-min fair share of a flow, by generalized processor sharing. It is safe for concurrent use.
//
// A cost may be charged after the work, when it is known. A key that obeys its delays uses at most its share, KeyBurst
// and the costs that it has in progress. A key below its share is never delayed, whatever the others do.
type Rate[K comparable] struct {
	resource Resource

	mutex     sync.Mutex
	limits    RateLimits
	accounts  accountTable[K, chargeHistory]
	updatedAt time.Time
	// turns holds the keys that have a call of Run in progress.
	turns map[K]*turn
}

// chargeHistory lets a waiting caller tell the usage up to its own charge from later usage.
type chargeHistory struct {
	// accountID differs among the successive accounts of a key.
	accountID uint64
	// totalCost is the sum of the account's positive costs.
	totalCost float64
}

// turn serializes the calls of Run for one key.
type turn struct {
	lock        chan struct{}
	callerCount int
}

// NewRate returns a Rate without usage.
func NewRate[K comparable](resource Resource, limits RateLimits) *Rate[K] {
	return &Rate[K]{resource: resource, limits: limits, turns: map[K]*turn{}}
}

// SetLimits applies limits from now on.
func (r *Rate[K]) SetLimits(limits RateLimits, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceTime(now)
	r.limits = limits
}

// Charge adds cost to the usage of key, and returns GetDelay. A negative cost is a refund.
func (r *Rate[K]) Charge(key K, cost float64, now time.Time) time.Duration {
	delay, _ := r.addCharge(key, cost, now)
	return delay
}

func (r *Rate[K]) addCharge(key K, cost float64, now time.Time) (time.Duration, chargeHistory) {
	r.mutex.Lock()
	r.advanceTime(now)
	charged := r.accounts.addCost(key, cost)
	charged.data.accountID = cmp.Or(charged.data.accountID, charged.updateNumber)
	charged.data.totalCost += max(cost, 0)
	delay, history := r.computeDelay(charged, 0), charged.data
	r.mutex.Unlock()
	if delay > 0 {
		r.resource.RecordThrottling(key)
	}
	return delay, history
}

// GetDelay returns 0 if key may use the resource at now, and otherwise the time until it may, at its current share.
func (r *Rate[K]) GetDelay(key K, now time.Time) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceTime(now)
	if charged := r.accounts.byKey[key]; charged != nil {
		return r.computeDelay(charged, 0)
	}
	return 0
}

// getDelayAsOf is GetDelay without the costs that have been charged after history.
func (r *Rate[K]) getDelayAsOf(key K, history chargeHistory, now time.Time) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceTime(now)
	if charged := r.accounts.byKey[key]; charged != nil && charged.data.accountID == history.accountID {
		return r.computeDelay(charged, charged.data.totalCost-history.totalCost)
	}
	return 0
}

// ChargeAndWait charges cost at the current time, and blocks until the key's usage up to that charge is within its
// share, or ctx ends. The concurrent callers of one key thus continue one by one, in order, at the key's rate.
func (r *Rate[K]) ChargeAndWait(ctx context.Context, key K, cost float64) error {
	delay, history := r.addCharge(key, cost, time.Now())
	for ; delay > 0; delay = r.getDelayAsOf(key, history, time.Now()) {
		err := wait.Sleep(ctx, min(delay, max(minWaitStep, delay/4)))
		if err != nil {
			return err
		}
	}
	return nil
}

// Run calls work once key has no delay, and charges the cost that it returns. The calls for one key do not overlap, so
// the key exceeds its share by at most one cost. If ctx ends first, Run returns its error without the call.
func (r *Rate[K]) Run(ctx context.Context, key K, work func() (cost float64)) error {
	keyTurn := r.countCaller(key, 1)
	defer r.countCaller(key, -1)
	select {
	case keyTurn.lock <- struct{}{}:
		defer func() { <-keyTurn.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	err := r.ChargeAndWait(ctx, key, 0)
	if err != nil {
		return err
	}
	cost := work()
	r.Charge(key, cost, time.Now())
	return nil
}

// countCaller adds change to the callers of Run for key, and returns their turn.
func (r *Rate[K]) countCaller(key K, change int) *turn {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keyTurn := r.turns[key]
	if keyTurn == nil {
		keyTurn = &turn{lock: make(chan struct{}, 1)}
		r.turns[key] = keyTurn
	}
	keyTurn.callerCount += change
	if keyTurn.callerCount == 0 {
		delete(r.turns, key)
	}
	return keyTurn
}

func (r *Rate[K]) computeDelay(charged *account[K, chargeHistory], ignoredCost float64) time.Duration {
	excess := charged.finishTime - r.accounts.virtualTime - ignoredCost - r.limits.KeyBurst
	if excess <= 0 {
		return 0
	}
	return time.Duration(math.Ceil(excess / r.getSharePerSecond() * float64(time.Second)))
}

// getSharePerSecond returns the rate at which each account is paid. There must be one.
func (r *Rate[K]) getSharePerSecond() float64 {
	equalShare := r.limits.TotalPerSecond / float64(len(r.accounts.ordered))
	if equalShare == 0 || r.limits.KeyPerSecond == 0 {
		return max(equalShare, r.limits.KeyPerSecond)
	}
	return min(equalShare, r.limits.KeyPerSecond)
}

// advanceTime pays the accounts up to now. Each one that is paid in full leaves its share to the others.
func (r *Rate[K]) advanceTime(now time.Time) {
	// Concurrent callers may have read the clock in another order.
	if !now.After(r.updatedAt) {
		return
	}
	remainingSeconds := now.Sub(r.updatedAt).Seconds()
	r.updatedAt = now
	for accounts := &r.accounts; len(accounts.ordered) > 0; accounts.removeFirst() {
		sharePerSecond, finishTime := r.getSharePerSecond(), accounts.ordered[0].finishTime
		secondsToFinish := (finishTime - accounts.virtualTime) / sharePerSecond
		if secondsToFinish > remainingSeconds {
			accounts.virtualTime += remainingSeconds * sharePerSecond
			return
		}
		remainingSeconds -= secondsToFinish
		accounts.virtualTime = finishTime
	}
}
