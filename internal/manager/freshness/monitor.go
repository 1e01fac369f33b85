// Package freshness decides whether a manager's committed state is recent enough to serve a read or renew a lease.
//
// The read wait blocks until every block that the manager has voted for is committed or abandoned. Afterwards the latest
// state reflects every command whose certificate has this manager's signature.
package freshness

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/replica"
)

// Monitor repeats the read wait, and so knows whether the manager's states are recent.
type Monitor struct {
	replica *replica.Replica
	states  *statestore.Store
	// freshAt is when the read wait that finished last had begun.
	freshAt atomic.Pointer[time.Time]
	// statusChanged wakes the callers of WaitUntilReady.
	statusChanged wait.Broadcast
}

// NewMonitor returns a Monitor of the states that source commits.
func NewMonitor(source *replica.Replica, states *statestore.Store) *Monitor {
	return &Monitor{replica: source, states: states}
}

// CheckReady returns why the manager cannot take part in commits, or nil if it can.
func (m *Monitor) CheckReady() error {
	if status := m.replica.GetStatus(); !status.Ready {
		return fmt.Errorf("manager is not ready: %s", status.Reason)
	}
	return nil
}

// NotifyStatusChange must be called after each change of the replica's status.
func (m *Monitor) NotifyStatusChange() { m.statusChanged.Notify() }

// WaitUntilReady blocks until the manager can take part in commits, or ctx ends.
func (m *Monitor) WaitUntilReady(ctx context.Context) {
	m.statusChanged.WaitUntil(ctx, func() bool { return m.replica.GetStatus().Ready })
}

// WaitForStateOrReadiness blocks until isSatisfied accepts the latest state, the manager is ready, or ctx ends.
func (m *Monitor) WaitForStateOrReadiness(ctx context.Context, isSatisfied func(*statestore.Committed) bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		m.WaitUntilReady(ctx)
	}()
	_, _ = m.states.WaitUntil(ctx, isSatisfied)
}

// WaitForRead performs the read wait, and returns a state that reflects every command acknowledged before the call.
func (m *Monitor) WaitForRead(ctx context.Context) (*statestore.Committed, error) {
	start := time.Now()
	if err := m.replica.WaitForReadBarrier(ctx); err != nil {
		return nil, fmt.Errorf("read wait: %w", err)
	}
	committed, err := m.states.WaitUntil(ctx, (*statestore.Committed).CanServeReads)
	if err != nil {
		return nil, fmt.Errorf("wait for the epoch's first commit: %w", err)
	}
	m.freshAt.Store(&start)
	return committed, nil
}

// Run repeats the read wait, on which IsCurrent depends, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	ticker := time.NewTicker(freshnessInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			// A failure leaves freshAt as it was, which is all that the caller needs to know.
			_, _ = m.WaitForRead(ctx)
		}
	}
}

// IsCurrent reports whether this manager knows that epoch is current, and knows the outcome of all but
// its latest votes.
func (m *Monitor) IsCurrent(epoch uint64) bool {
	if freshAt := m.freshAt.Load(); freshAt == nil || time.Since(*freshAt) > MaxLeaseStaleness {
		return false
	}
	status := m.replica.GetStatus()
	return status.Ready && !status.EpochEnding && status.Trust.Current().Epoch() == epoch
}
