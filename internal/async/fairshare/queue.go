package fairshare

import "slices"

// Queue orders the items of several keys by start-time fair queuing: the next item is the oldest one of the key that has
// been charged least. It is not safe for concurrent use.
//
// The first item of a key without recent usage waits for at most one item of each other key, however many they have
// queued. Keys that always have items get equal costs, up to that of one item. The caller bounds the number of items.
type Queue[K comparable, V comparable] struct {
	resource    Resource
	reportCost  float64
	accounts    accountTable[K, backlog[V]]
	queuedCount int
}

// backlog is what a Queue keeps for one key.
type backlog[V comparable] struct {
	items []V
	// contendedCost has been charged while other keys had items, and has not been reported.
	contendedCost float64
}

// NewQueue returns an empty Queue. It reports a key as throttled each time that the key has been charged reportCost
// while other keys waited, without a pause.
func NewQueue[K comparable, V comparable](resource Resource, reportCost float64) *Queue[K, V] {
	return &Queue[K, V]{resource: resource, reportCost: reportCost}
}

// Len returns the number of items.
func (q *Queue[K, V]) Len() int { return q.queuedCount }

// Push appends item to those of key.
func (q *Queue[K, V]) Push(key K, item V) {
	owner := q.accounts.byKey[key]
	if owner == nil {
		owner = q.accounts.addCost(key, 0)
	}
	owner.data.items = append(owner.data.items, item)
	q.queuedCount++
}

// Remove deletes item from those of key, and reports whether it was there.
func (q *Queue[K, V]) Remove(key K, item V) bool {
	owner := q.accounts.byKey[key]
	if owner == nil {
		return false
	}
	index := slices.Index(owner.data.items, item)
	if index < 0 {
		return false
	}
	owner.data.items = slices.Delete(owner.data.items, index, index+1)
	q.queuedCount--
	return true
}

// Pop removes the next item. The caller charges its cost afterwards. Pop on an empty Queue forgets all usage, because
// it has delayed nobody who still waits.
func (q *Queue[K, V]) Pop() (key K, item V, found bool) {
	for accounts := &q.accounts; len(accounts.ordered) > 0; accounts.removeFirst() {
		first := accounts.ordered[0]
		if items := first.data.items; len(items) > 0 {
			key, item = first.key, items[0]
			clear(items[:1])
			first.data.items = items[1:]
			q.queuedCount--
			accounts.virtualTime = first.finishTime
			// Until they are charged, keys with equal usage take turns.
			accounts.addCost(key, 0)
			return key, item, true
		}
	}
	return key, item, false
}

// Charge adds cost to the usage of key.
func (q *Queue[K, V]) Charge(key K, cost float64) {
	charged := &q.accounts.addCost(key, cost).data
	if q.queuedCount == len(charged.items) {
		return
	}
	charged.contendedCost += cost
	if charged.contendedCost >= q.reportCost {
		charged.contendedCost = 0
		q.resource.RecordThrottling(key)
	}
}
