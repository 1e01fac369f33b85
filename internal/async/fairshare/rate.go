package fairshare

import (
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
	accounts  accountTable[K, struct{}]
	updatedAt time.Time
}

// NewRate returns a Rate without usage.
func NewRate[K comparable](resource Resource, limits RateLimits) *Rate[K] {
	return &Rate[K]{resource: resource, limits: limits}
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
	r.mutex.Lock()
	r.advanceTime(now)
	delay := r.computeDelay(r.accounts.addCost(key, cost))
	r.mutex.Unlock()
	if delay > 0 {
		r.resource.RecordThrottling(key)
	}
	return delay
}

// GetDelay returns 0 if key may use the resource at now, and otherwise the time until it may, at its current share.
func (r *Rate[K]) GetDelay(key K, now time.Time) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceTime(now)
	return r.computeDelay(r.accounts.byKey[key])
}

// ChargeAndWait charges cost at the current time, and blocks until key may use the resource again, or ctx ends.
func (r *Rate[K]) ChargeAndWait(ctx context.Context, key K, cost float64) error {
	for delay := r.Charge(key, cost, time.Now()); delay > 0; delay = r.GetDelay(key, time.Now()) {
		err := wait.Sleep(ctx, min(delay, maxWaitStep))
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Rate[K]) computeDelay(charged *account[K, struct{}]) time.Duration {
	if charged == nil {
		return 0
	}
	excess := charged.finishTime - r.accounts.virtualTime - r.limits.KeyBurst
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
