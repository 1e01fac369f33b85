// Package statestore holds a manager's committed states in memory: the latest one with its certificate, and recent ones
// for the reads that are pinned to a height.
package statestore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// Committed is a final state with the certificate of exactly its height. That is nil at height 0, and for a
// snapshot of a block that became final through a descendant.
type Committed struct {
	State       *state.State
	Checkpoint  certificate.Checkpoint
	Certificate *api.CommitCertificate
	// OpenedShares is the dispatcher's cache of decrypted shares, so that a block that starts a service on
	// many workers costs one decryption.
	OpenedShares sync.Map
}

// CanServeReads reports whether a read or an assignment update may be served from c.
func (c *Committed) CanServeReads() bool {
	return c != nil && c.Certificate != nil && !c.Checkpoint.EndsEpoch()
}

type retainedState struct {
	height      uint64
	state       *state.State
	committedAt time.Time
	// taskChangeTotal is the number of task changes in the retained blocks up to this one, from an arbitrary origin.
	taskChangeTotal int
}

// Store holds the latest committed state, and earlier ones for reads that are pinned to a height.
type Store struct {
	latest atomic.Pointer[Committed]
	// publishedAt is when latest was last replaced.
	publishedAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	// recent is in ascending order of height.
	recent []retainedState
	// taskChangeTotal is that of the last element of recent.
	taskChangeTotal int
	// uncommitted holds every executed state above the height of latest, and so each that an undecided vote names.
	uncommitted []retainedState
	// changed is closed when latest changes. It is nil while nobody waits.
	changed chan struct{}
	// waiters holds the callers of WaitForHeight, so that a commit wakes only those whose height it reaches.
	waiters heightWaiters
}

// New returns a Store without a state.
func New() *Store { return &Store{} }

// GetLatest returns nil until the replica has installed a state.
func (s *Store) GetLatest() *Committed { return s.latest.Load() }

// HasRecentCommit reports whether a state has been published within maxAge.
func (s *Store) HasRecentCommit(maxAge time.Duration) bool {
	publishedAt := s.publishedAt.Load()
	return publishedAt != nil && time.Since(*publishedAt) <= maxAge
}

// Retain makes committed, the state at height, available to pinned reads. Its block made taskChangeCount task changes.
func (s *Store) Retain(height uint64, committed *state.State, taskChangeCount int, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.recent) > 0 && s.recent[len(s.recent)-1].height >= height {
		s.recent = s.recent[:len(s.recent)-1]
	}
	if len(s.recent) == maxRecentStates {
		s.dropOldest()
	}
	s.taskChangeTotal += taskChangeCount
	s.recent = append(s.recent, retainedState{height, committed, now, s.taskChangeTotal})
}

func (s *Store) dropOldest() {
	s.recent[0] = retainedState{}
	s.recent = s.recent[1:]
}

// Publish replaces the latest state, which the caller has retained.
func (s *Store) Publish(latest *Committed) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.publishedAt.Store(new(time.Now()))
	s.latest.Store(latest)
	s.uncommitted = slices.DeleteFunc(s.uncommitted, func(executed retainedState) bool { return executed.height <= latest.Checkpoint.Height })
	s.waiters.wakeUpTo(latest.Checkpoint.Height)
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// RecordExecution keeps executed until height has committed. It precedes the vote for that block.
func (s *Store) RecordExecution(height uint64, executed *state.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uncommitted = append(s.uncommitted, retainedState{height: height, state: executed})
}

// ListPossibleStates returns the latest committed state and all uncommitted ones. If this manager has signed the
// cluster's newest certificate, the certified state is among them.
func (s *Store) ListPossibleStates() []*state.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	states := []*state.State{s.latest.Load().State}
	for _, executed := range s.uncommitted {
		states = append(states, executed.state)
	}
	return states
}

// Prune drops the retained states that have expired at now.
func (s *Store) Prune(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.recent) > 1 && now.Sub(s.recent[1].committedAt) > s.getRetention(s.recent[0]) {
		s.dropOldest()
	}
}

// getRetention returns how long retained is kept after its successor has committed.
func (s *Store) getRetention(retained retainedState) time.Duration {
	if s.taskChangeTotal-retained.taskChangeTotal > maxRetainedTaskChanges {
		return minRetention
	}
	return maxRetention
}

// WaitUntil returns the latest state once isSatisfied accepts it.
func (s *Store) WaitUntil(ctx context.Context, isSatisfied func(*Committed) bool) (*Committed, error) {
	for {
		s.mutex.Lock()
		if latest := s.latest.Load(); latest != nil && isSatisfied(latest) {
			s.mutex.Unlock()
			return latest, nil
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// waitForCommit returns once height has committed, or with the error of ctx.
func (s *Store) waitForCommit(ctx context.Context, height uint64) error {
	s.mutex.Lock()
	latest := s.latest.Load()
	if latest != nil && latest.Checkpoint.Height >= height {
		s.mutex.Unlock()
		return nil
	}
	reached := s.waiters.add(height)
	s.mutex.Unlock()
	select {
	case <-reached:
		return nil
	case <-ctx.Done():
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.waiters.remove(height, reached)
		return ctx.Err()
	}
}

// WaitForHeight returns the state at height, once it has committed.
func (s *Store) WaitForHeight(ctx context.Context, height uint64) (*state.State, error) {
	err := s.waitForCommit(ctx, height)
	if err != nil {
		return nil, fmt.Errorf("wait for height %d: %w", height, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, found := slices.BinarySearchFunc(s.recent, height, func(retained retainedState, height uint64) int {
		return cmp.Compare(retained.height, height)
	})
	if !found {
		return nil, fmt.Errorf("the state at height %d is no longer held", height)
	}
	return s.recent[index].state, nil
}
