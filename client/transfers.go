package client

import (
	"context"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

// countTransfers returns the number of managers from which a large message is arriving. Everything else that such a
// manager sends waits behind it, and on a slow link the other managers' messages do too.
func (c *Client) countTransfers(current *epoch) (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, progress := range current.progress {
		if progress != nil && current.connections[index] != nil && progress.GetIncompleteBytes() >= minTransferBytes {
			count++
		}
	}
	return count
}

// withReadTimeout returns a context that ends after the ready timeout. For up to maxTransferTime, that timeout starts
// again while a large message is arriving.
func (c *Client) withReadTimeout(ctx context.Context, current *epoch) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	startedAt := time.Now()
	// Most reads end before the first check.
	firstCheck := time.AfterFunc(min(transferCheckInterval, c.readyTimeout), func() {
		defer cancel(errReadyTimeout)
		for deadline := startedAt.Add(c.readyTimeout); ; {
			if c.countTransfers(current) > 0 && time.Since(startedAt) < maxTransferTime {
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
