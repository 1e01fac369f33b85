package dispatcher

import (
	"context"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/wire/streampb"
)

// replicaSnapshots gives the replicas of all concentrators the same sequence of states, so that the changes between two
// are encoded once. The zero value is ready.
type replicaSnapshots struct {
	mutex sync.Mutex
	// latest is nil if no source needs it. number and takenAt describe it even then.
	latest  *replicaSnapshot
	number  uint64
	takenAt time.Time
}

// replicaSnapshot is the latest committed state at one instant.
type replicaSnapshot struct {
	committed *statestore.Committed
	// number is 0 for a snapshot that only one source has.
	number uint64
	// changes are those since the snapshot with the previous number.
	changes    replicaChanges
	encodeOnce sync.Once
}

// replicaChanges holds the fields Diff and NetworkChanges of a workerpb.ReplicaUpdate.
type replicaChanges struct{ diff, networkChanges []byte }

// getNumber returns that of the latest snapshot.
func (r *replicaSnapshots) getNumber() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.number
}

// waitForNext returns the latest snapshot once its number is above previousNumber, which takes at most streampb.ReplicaInterval.
func (r *replicaSnapshots) waitForNext(ctx context.Context, states *statestore.Store, previousNumber uint64) (*replicaSnapshot, error) {
	for {
		snapshot, delay := r.takeIfDue(states, previousNumber)
		if snapshot != nil {
			return snapshot, nil
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
}

// takeIfDue returns the result of waitForNext, or nil and the time until the next snapshot.
func (r *replicaSnapshots) takeIfDue(states *statestore.Store, previousNumber uint64) (_ *replicaSnapshot, delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if delay = streampb.ReplicaInterval - time.Since(r.takenAt); delay <= 0 {
		r.number, r.takenAt = r.number+1, time.Now()
		r.latest = &replicaSnapshot{committed: states.GetLatest(), number: r.number}
	}
	if r.number > previousNumber {
		return r.latest, delay
	}
	return nil, delay
}

// releaseLatest keeps an old state from staying in memory after the last source has ended.
func (r *replicaSnapshots) releaseLatest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latest = nil
}
