package statestore

import "github.com/tidwall/btree"

// heightWaiters indexes the requests that wait for a commit by its height. The zero value is empty.
type heightWaiters struct {
	groups btree.Map[uint64, *waiterGroup]
}

// waiterGroup stands for the waiters of one height.
type waiterGroup struct {
	reached     chan struct{}
	waiterCount int
}

// add registers a waiter, and returns the channel that wakeUpTo closes for height.
func (w *heightWaiters) add(height uint64) <-chan struct{} {
	group, found := w.groups.Get(height)
	if !found {
		group = &waiterGroup{reached: make(chan struct{})}
		w.groups.Set(height, group)
	}
	group.waiterCount++
	return group.reached
}

// remove undoes the call of add that returned reached, unless that channel has been closed.
func (w *heightWaiters) remove(height uint64, reached <-chan struct{}) {
	group, found := w.groups.Get(height)
	if !found || group.reached != reached {
		return
	}
	group.waiterCount--
	if group.waiterCount == 0 {
		w.groups.Delete(height)
	}
}

// wakeUpTo wakes and removes the waiters of all heights up to committedHeight.
func (w *heightWaiters) wakeUpTo(committedHeight uint64) {
	for {
		height, group, found := w.groups.Min()
		if !found || height > committedHeight {
			return
		}
		close(group.reached)
		w.groups.Delete(height)
	}
}
