package fairshare

import "container/heap"

// account is the usage of one key, with the data that its owner keeps for the key.
type account[K comparable, D any] struct {
	key K
	// finishTime is the virtual time at which the key's usage is paid for.
	finishTime float64
	// updateNumber orders accounts with equal finishTime, so that the least recently updated one is first.
	updateNumber uint64
	heapIndex    int
	data         D
}

// accountTable holds the accounts of the keys that have used the resource recently, in the order of their finishTime.
type accountTable[K comparable, D any] struct {
	// virtualTime is the usage that a continuously active key has been entitled to.
	virtualTime float64
	byKey       map[K]*account[K, D]
	ordered     accountHeap[K, D]
	updateCount uint64
	// spare saves an allocation for each message of a key whose account expires between its messages.
	spare []*account[K, D]
}

// addCost charges cost to key, and returns its account. Idle time earns no credit, and neither does a negative cost.
func (t *accountTable[K, D]) addCost(key K, cost float64) *account[K, D] {
	charged := t.byKey[key]
	if charged == nil {
		charged = t.insertAccount(key)
	}
	t.updateCount++
	charged.finishTime, charged.updateNumber = max(charged.finishTime+cost, t.virtualTime), t.updateCount
	heap.Fix(&t.ordered, charged.heapIndex)
	return charged
}

func (t *accountTable[K, D]) insertAccount(key K) (inserted *account[K, D]) {
	if last := len(t.spare) - 1; last >= 0 {
		inserted, t.spare = t.spare[last], t.spare[:last]
	} else {
		inserted = new(account[K, D])
	}
	if t.byKey == nil {
		t.byKey = map[K]*account[K, D]{}
	}
	inserted.key, inserted.finishTime = key, t.virtualTime
	t.byKey[key] = inserted
	heap.Push(&t.ordered, inserted)
	return inserted
}

// removeFirst deletes the account with the lowest finishTime.
func (t *accountTable[K, D]) removeFirst() {
	removed := heap.Pop(&t.ordered).(*account[K, D])
	delete(t.byKey, removed.key)
	if len(t.spare) < maxSpareAccounts {
		*removed = account[K, D]{}
		t.spare = append(t.spare, removed)
	}
	if len(t.ordered) == 0 {
		// Small values keep the precision of float64.
		t.virtualTime = 0
	}
}

// accountHeap implements heap.Interface.
type accountHeap[K comparable, D any] []*account[K, D]

func (h *accountHeap[K, D]) Len() int { return len(*h) }

func (h *accountHeap[K, D]) Less(leftIndex, rightIndex int) bool {
	left, right := (*h)[leftIndex], (*h)[rightIndex]
	if left.finishTime != right.finishTime {
		return left.finishTime < right.finishTime
	}
	return left.updateNumber < right.updateNumber
}

func (h *accountHeap[K, D]) Swap(leftIndex, rightIndex int) {
	accounts := *h
	accounts[leftIndex], accounts[rightIndex] = accounts[rightIndex], accounts[leftIndex]
	accounts[leftIndex].heapIndex, accounts[rightIndex].heapIndex = leftIndex, rightIndex
}

func (h *accountHeap[K, D]) Push(value any) {
	pushed := value.(*account[K, D])
	pushed.heapIndex = len(*h)
	*h = append(*h, pushed)
}

func (h *accountHeap[K, D]) Pop() any {
	last := len(*h) - 1
	popped := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return popped
}
