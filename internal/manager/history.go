package manager

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// committedState is a final state with the certificate of exactly its height. That is nil at height 0, and for a
// snapshot of a block that became final through a descendant.
type committedState struct {
	state       *state.State
	checkpoint  certificate.Checkpoint
	certificate *api.CommitCertificate
	// openedShares maps a secretVersion to this manager's *workerpb.PushedShare, so that a block that starts a service on
	// many workers costs one decryption.
	openedShares sync.Map
}

// canServeReads reports whether a read or an assignment update may be served from c.
func (c *committedState) canServeReads() bool {
	return c != nil && c.certificate != nil && !c.checkpoint.EndsEpoch()
}

type retainedState struct {
	height    uint64
	state     *state.State
	expiresAt time.Time
}

// history holds the latest committed state, and earlier ones for reads that are pinned to a height.
type history struct {
	latest atomic.Pointer[committedState]

	mutex sync.Mutex
	// recent is in rising order of height.
	recent []retainedState
	pinned map[uint64]retainedState
	// pinnedHistories holds the results of state.ReduceToHistory.
	pinnedHistories map[uint64]retainedState
	// uncommitted holds every executed state above the height of latest, and so each that an undecided vote names.
	uncommitted []retainedState
	// changed is closed when latest changes. It is nil while nobody waits.
	changed chan struct{}
}

func newHistory() *history {
	return &history{pinned: map[uint64]retainedState{}, pinnedHistories: map[uint64]retainedState{}}
}

// getLatest returns nil until the replica has installed a state.
func (h *history) getLatest() *committedState { return h.latest.Load() }

// retain makes committed, the state at height, available to pinned reads.
func (h *history) retain(height uint64, committed *state.State, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for len(h.recent) > 0 && h.recent[len(h.recent)-1].height >= height {
		h.recent = h.recent[:len(h.recent)-1]
	}
	if len(h.recent) == maxRecentStates {
		h.dropOldest()
	}
	h.recent = append(h.recent, retainedState{height, committed, now.Add(historyDuration)})
}

func (h *history) dropOldest() {
	h.recent[0] = retainedState{}
	h.recent = h.recent[1:]
}

// publish replaces the latest state, which the caller has retained.
func (h *history) publish(latest *committedState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.latest.Store(latest)
	h.uncommitted = slices.DeleteFunc(h.uncommitted, func(executed retainedState) bool { return executed.height <= latest.checkpoint.Height })
	if h.changed != nil {
		close(h.changed)
		h.changed = nil
	}
}

// recordExecution keeps executed until height has committed. It precedes the vote for that block.
func (h *history) recordExecution(height uint64, executed *state.State) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.uncommitted = append(h.uncommitted, retainedState{height: height, state: executed})
}

// listPossibleStates returns the latest committed state and all uncommitted ones. If this manager has signed the
// cluster's newest certificate, the certified state is among them.
func (h *history) listPossibleStates() []*state.State {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	states := []*state.State{h.latest.Load().state}
	for _, executed := range h.uncommitted {
		states = append(states, executed.state)
	}
	return states
}

func (h *history) prune(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A state expires historyDuration after it was superseded, that is when its successor's time is up.
	for len(h.recent) > 1 && now.After(h.recent[1].expiresAt) {
		h.dropOldest()
	}
	isExpired := func(_ uint64, retained retainedState) bool { return now.After(retained.expiresAt) }
	maps.DeleteFunc(h.pinned, isExpired)
	maps.DeleteFunc(h.pinnedHistories, isExpired)
}

// waitUntil returns the latest state once isSatisfied accepts it.
func (h *history) waitUntil(ctx context.Context, isSatisfied func(*committedState) bool) (*committedState, error) {
	for {
		h.mutex.Lock()
		if latest := h.latest.Load(); latest != nil && isSatisfied(latest) {
			h.mutex.Unlock()
			return latest, nil
		}
		if h.changed == nil {
			h.changed = make(chan struct{})
		}
		changed := h.changed
		h.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// waitForHeight returns the state at height, once it has committed.
func (h *history) waitForHeight(ctx context.Context, height uint64) (*state.State, error) {
	if _, err := h.waitUntil(ctx, func(latest *committedState) bool { return latest.checkpoint.Height >= height }); err != nil {
		return nil, fmt.Errorf("wait for height %d: %w", height, err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if retained, found := h.pinned[height]; found {
		return retained.state, nil
	}
	index, found := slices.BinarySearchFunc(h.recent, height, func(retained retainedState, height uint64) int {
		return cmp.Compare(retained.height, height)
	})
	if !found {
		return nil, fmt.Errorf("the state at height %d is no longer held", height)
	}
	return h.recent[index].state, nil
}

// pin keeps the state at height for pinDuration, for the later pages of a read. At the limit it does nothing.
func (h *history) pin(height uint64, pinned *state.State) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if _, found := h.pinned[height]; found || len(h.pinned) < maxPinnedStates {
		h.pinned[height] = retainedState{height, pinned, time.Now().Add(pinDuration)}
	}
}

// pinForQuery is pin for no more of the state than the later pages of query need.
func (h *history) pinForQuery(query *api.Query, height uint64, pinned *state.State) {
	if !state.ReadsArchive(query) {
		h.pin(height, pinned)
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if _, found := h.pinnedHistories[height]; found || len(h.pinnedHistories) < maxPinnedHistories {
		h.pinnedHistories[height] = retainedState{height, pinned.ReduceToHistory(), time.Now().Add(pinDuration)}
	}
}

// waitForQuerySource is waitForHeight for a state that need only serve query.
func (h *history) waitForQuerySource(ctx context.Context, query *api.Query, height uint64) (*state.State, error) {
	h.mutex.Lock()
	retained, found := h.pinnedHistories[height]
	h.mutex.Unlock()
	if found && state.ReadsArchive(query) {
		return retained.state, nil
	}
	return h.waitForHeight(ctx, height)
}
