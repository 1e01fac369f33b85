package manager

import (
	"context"
	"runtime"
	"slices"
	"sync"
)

// processChunks calls process on disjoint chunks that cover items, concurrently if there are many.
func processChunks[T any](items []T, process func(chunk []T)) {
	if len(items) < parallelThreshold {
		process(items)
		return
	}
	var group sync.WaitGroup
	for chunk := range slices.Chunk(items, max(parallelThreshold/2, len(items)/runtime.GOMAXPROCS(0)+1)) {
		group.Go(func() { process(chunk) })
	}
	group.Wait()
}

// requestGroup runs a bounded number of requests of one stream concurrently.
type requestGroup struct {
	ctx   context.Context
	slots chan struct{}
}

func newRequestGroup(ctx context.Context, limit int) requestGroup {
	return requestGroup{ctx, make(chan struct{}, limit)}
}

// tryStart runs serve under requestTimeout in a new goroutine, or returns false at the limit.
func (g requestGroup) tryStart(serve func(ctx context.Context)) bool {
	select {
	case g.slots <- struct{}{}:
	default:
		return false
	}
	go func() {
		defer func() { <-g.slots }()
		ctx, cancel := context.WithTimeout(g.ctx, requestTimeout)
		defer cancel()
		serve(ctx)
	}()
	return true
}

// wait blocks until all requests have ended. No request can start afterwards.
func (g requestGroup) wait() {
	for range cap(g.slots) {
		g.slots <- struct{}{}
	}
}
