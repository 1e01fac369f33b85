package fairshare

import (
	"errors"
	"fmt"
	"sync"
)

// ErrExhausted is the refusal of a Quota.
var ErrExhausted = errors.New("the key has exhausted its share")

// QuotaLimits bounds a Quota, in the unit of its amounts. At least one of Total and KeyLimit must be set.
type QuotaLimits struct {
	// Total is shared: beyond KeyReserve, a key may hold no more than all keys have left free. 0 means no limit.
	Total int64
	// KeyLimit bounds one key even if it is alone. 0 means no limit.
	KeyLimit int64
	// KeyReserve is what each key may hold whatever the others do. Together, the keys hold at most Total and their reserves.
	KeyReserve int64
}

// Quota divides a resource that keys hold, by dynamic thresholds. It is safe for concurrent use.
//
// A key that is alone gets half of Total, and n keys that keep asking converge on Total/(n+1) each. One share thus stays
// free for a further key, without taking anything back from its holder.
type Quota[K comparable] struct {
	resource Resource
	limits   QuotaLimits

	mutex       sync.Mutex
	heldAmounts map[K]int64
	totalAmount int64
}

// NewQuota returns a Quota of which nothing is held.
func NewQuota[K comparable](resource Resource, limits QuotaLimits) *Quota[K] {
	return &Quota[K]{resource: resource, limits: limits, heldAmounts: map[K]int64{}}
}

// Acquire adds amount to what key holds, or returns an error that wraps ErrExhausted.
func (q *Quota[K]) Acquire(key K, amount int64) error {
	q.mutex.Lock()
	requested, limit := q.heldAmounts[key]+amount, q.computeKeyLimit(amount)
	isAllowed := requested <= limit
	if isAllowed {
		q.addAmount(key, amount)
	}
	q.mutex.Unlock()
	if isAllowed {
		return nil
	}
	q.resource.RecordThrottling(key)
	return fmt.Errorf("%w of %s: it would hold %d, limit %d", ErrExhausted, q.resource.Name, requested, limit)
}

// Release returns amount, which key has acquired.
func (q *Quota[K]) Release(key K, amount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addAmount(key, -amount)
}

// computeKeyLimit returns the most that a key may hold after it has acquired amount.
func (q *Quota[K]) computeKeyLimit(amount int64) int64 {
	limit := q.limits.KeyLimit
	if q.limits.Total == 0 {
		return limit
	}
	share := max(q.limits.Total-q.totalAmount-amount, q.limits.KeyReserve)
	if limit == 0 {
		return share
	}
	return min(share, limit)
}

func (q *Quota[K]) addAmount(key K, amount int64) {
	q.totalAmount += amount
	if held := q.heldAmounts[key] + amount; held != 0 {
		q.heldAmounts[key] = held
	} else {
		delete(q.heldAmounts, key)
	}
}
