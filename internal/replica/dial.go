package replica

import (
	"context"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/transport"
)

// dialHedged returns the result of dial, unless a later attempt, of which one starts in each interval, opens a stream first.
//
// A handshake that has lost several packets waits for TCP's backoff, long after the loss has ended. The later attempts
// are short, so one of them starts soon after that end. The first keeps its full timeout, for a peer that is only slow.
func dialHedged(ctx context.Context, interval time.Duration, dial func(context.Context) (transport.Stream, error)) (transport.Stream, error) {
	ctx, cancel := context.WithCancel(ctx)
	var hedge sync.WaitGroup
	var hedgedStream transport.Stream
	hedge.Go(func() {
		for next := time.Now().Add(interval); wait.Sleep(ctx, time.Until(next)) == nil; {
			next = time.Now().Add(interval)
			attemptContext, cancelAttempt := context.WithDeadline(ctx, next)
			stream, err := dial(attemptContext)
			cancelAttempt()
			if err == nil {
				hedgedStream = stream
				cancel()
				return
			}
		}
	})
	stream, err := dial(ctx)
	cancel()
	hedge.Wait()
	if hedgedStream == nil {
		return stream, err
	}
	if err == nil {
		stream.Close()
	}
	return hedgedStream, nil
}
