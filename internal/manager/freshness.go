package manager

import (
	"context"
	"fmt"
	"time"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// waitForRead performs the read wait, and returns a state that reflects every command acknowledged before the call.
func (m *Manager) waitForRead(ctx context.Context) (*committedState, error) {
	start := time.Now()
	if err := m.replica.WaitForReadBarrier(ctx); err != nil {
		return nil, fmt.Errorf("read wait: %w", err)
	}
	committed, err := m.history.waitUntil(ctx, (*committedState).canServeReads)
	if err != nil {
		return nil, fmt.Errorf("wait for the epoch's first commit: %w", err)
	}
	m.freshAt.Store(&start)
	return committed, nil
}

// runFreshnessLoop repeats the read wait, on which confirmLease depends.
func (m *Manager) runFreshnessLoop(ctx context.Context) {
	ticker := time.NewTicker(freshnessInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			// A failure leaves freshAt as it was, which is all that the caller needs to know.
			_, _ = m.waitForRead(ctx)
		}
	}
}

// isCurrent reports whether this manager can vouch that epoch is current, and that it knows the outcome of all but
// its latest votes.
func (m *Manager) isCurrent(epoch uint64) bool {
	if freshAt := m.freshAt.Load(); freshAt == nil || time.Since(*freshAt) > maxLeaseStaleness {
		return false
	}
	status := m.replica.GetStatus()
	return status.Ready && !status.EpochEnding && status.Trust.Current().Epoch() == epoch
}

// confirmLease returns nil unless isCurrent holds. If the epoch alone sufficed, a faulty manager could keep two
// certificates to itself, and deliver the older assignment update at any later time.
func (m *Manager) confirmLease(worker *workerStream, heartbeat *workerpb.Heartbeat) *workerpb.HeartbeatReply {
	if !m.isCurrent(worker.epoch) {
		return nil
	}
	return &workerpb.HeartbeatReply{
		Number:        heartbeat.Number,
		Epoch:         worker.epoch,
		ChangeCounter: m.history.getLatest().state.Fleet().GetChangeCounter(worker.index),
		ClockMs:       m.config.Now().UnixMilli(),
	}
}
