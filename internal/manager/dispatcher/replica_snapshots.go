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

// waitForNext returns a snapshot that is newer than the call, within streampb.ReplicaInterval.
func (r *replicaSnapshots) waitForNext(ctx context.Context, states *statestore.Store) (*replicaSnapshot, error) {
	r.mutex.Lock()
	previousNumber, dueAt := r.number, r.takenAt.Add(streampb.ReplicaInterval)
	r.mutex.Unlock()
	if err := wait.Sleep(ctx, time.Until(dueAt)); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.number == previousNumber || r.latest == nil {
		r.number, r.takenAt = r.number+1, time.Now()
		r.latest = &replicaSnapshot{committed: states.GetLatest(), number: r.number}
	}
	return r.latest, nil
}

// releaseLatest keeps an old state from staying in memory after the last source has ended.
func (r *replicaSnapshots) releaseLatest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latest = nil
}
