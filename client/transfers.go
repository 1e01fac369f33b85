package client

import (
	"context"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
)

// countTransfers returns the number of managers from which a large message is arriving. Everything else that such a
// manager sends waits behind it, and on a slow link the other managers' messages do too.
func (c *Client) countTransfers(current *epoch) (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range certificate.ManagerCount {
		if current.isTransferring(index) {
			count++
		}
	}
	return count
}

// isReadDelayedByTransfer reports whether a large message is arriving, and a read can succeed once it has. A single sender
// may be faulty, so it counts only beside two other managers that serve fresh reads, and if isExcusedBySender holds for its index.
func (c *Client) isReadDelayedByTransfer(current *epoch, isExcusedBySender func(index int) bool) bool {
	transferCount, servingCount, senderIndex := 0, 0, noManager
	c.mutex.Lock()
	for index := range certificate.ManagerCount {
		if current.isTransferring(index) {
			transferCount, senderIndex = transferCount+1, index
		} else if readiness, _ := current.getReadiness(index, time.Now()); readiness.GetReadHeight() != 0 {
			servingCount++
		}
	}
	c.mutex.Unlock()
	return transferCount >= certificate.Witnesses || transferCount == 1 && transferCount+servingCount >= certificate.Quorum && isExcusedBySender(senderIndex)
}

// isTransferring reports whether a large message is arriving from manager index. The caller holds Client.mutex.
func (e *epoch) isTransferring(index int) bool {
	return e.progress[index] != nil && e.connections[index] != nil && e.progress[index].GetIncompleteBytes() >= minTransferBytes
}

// withReadTimeout returns a context that ends after the ready timeout. For up to maxTransferTime, that timeout starts
// again while isReadDelayedByTransfer holds. One goroutine calls isExcusedBySender, with the returned context.
func (c *Client) withReadTimeout(
	ctx context.Context, current *epoch, isExcusedBySender func(ctx context.Context, index int) bool,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	startedAt := time.Now()
	// Most reads end before the first check.
	firstCheck := time.AfterFunc(min(transferCheckInterval, c.readyTimeout), func() {
		defer cancel(errReadyTimeout)
		for deadline := startedAt.Add(c.readyTimeout); ; {
			isDelayed := c.isReadDelayedByTransfer(current, func(index int) bool { return isExcusedBySender(ctx, index) })
			if isDelayed && time.Since(startedAt) < maxTransferTime {
				deadline = time.Now().Add(c.readyTimeout)
			}
			if remaining := time.Until(deadline); remaining <= 0 || wait.Sleep(ctx, min(transferCheckInterval, remaining)) != nil {
				return
			}
		}
	})
	return ctx, func() {
		firstCheck.Stop()
		cancel(nil)
	}
}
