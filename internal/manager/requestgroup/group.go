// Package requestgroup bounds the number and the duration of the concurrent requests of one stream.
package requestgroup

import (
	"context"
	"time"

	"github.com/quorate/quorate/internal/async/panics"
)

// Timeout bounds the wait for a read barrier, a height or a relayed response.
const Timeout = 10 * time.Second

// Group runs a bounded number of requests of one stream concurrently.
type Group struct {
	ctx   context.Context
	slots chan struct{}
}

// New returns a group of at most limit requests, which end with ctx.
func New(ctx context.Context, limit int) Group {
	return Group{ctx, make(chan struct{}, limit)}
}

// TryStart runs serve under Timeout in a new goroutine, or returns false at the limit.
func (g Group) TryStart(serve func(ctx context.Context)) bool {
	select {
	case g.slots <- struct{}{}:
	default:
		return false
	}
	go func() {
		defer func() { <-g.slots }()
		ctx, cancel := context.WithTimeout(g.ctx, Timeout)
		defer cancel()
		// The requester gets no response from this manager, and times out.
		defer panics.Recover(nil)
		serve(ctx)
	}()
	return true
}

// Wait blocks until all requests have ended. No request can start afterwards.
func (g Group) Wait() {
	for range cap(g.slots) {
		g.slots <- struct{}{}
	}
}
