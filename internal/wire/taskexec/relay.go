package taskexec

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Relay passes chunks between two streams until either of them or ctx ends, and returns why. It closes worker, and sends
// operator that reason before it closes it. It enforces the window, so that neither end can fill the other's send queue.
func Relay(ctx context.Context, operator, worker transport.Stream, charge ChargeFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var inputBytes, outputBytes atomic.Int64
	var directions sync.WaitGroup
	directions.Go(func() { cancel(relayChunks(ctx, operator, worker, &inputBytes, &outputBytes, charge)) })
	directions.Go(func() {
		cancel(fmt.Errorf("the worker's stream has ended: %w", relayChunks(ctx, worker, operator, &outputBytes, &inputBytes, charge)))
	})
	<-ctx.Done()
	operator.Send(&workerpb.ExecChunk{Error: context.Cause(ctx).Error()})
	operator.Close()
	worker.Close()
	directions.Wait()
	return context.Cause(ctx)
}

// relayChunks serves one direction. sentBytes counts its unacknowledged data, and oppositeBytes that of the other direction.
func relayChunks(ctx context.Context, source, target transport.Stream, sentBytes, oppositeBytes *atomic.Int64, charge ChargeFunc) error {
	for {
		chunk := &workerpb.ExecChunk{}
		size, err := link.ReceiveBounded(source, chunk)
		if err != nil {
			return err
		}
		if sentBytes.Add(int64(len(chunk.Data))) > windowBytes || oppositeBytes.Add(-int64(chunk.AcknowledgedBytes)) < 0 {
			return errWindowViolated
		}
		if chunk.Error != "" {
			return errors.New("only a manager may send a chunk with an error")
		}
		// Bytes outside the window would otherwise accumulate behind a slow link at the full rate.
		overheadBytes := size - len(chunk.Data)
		if err := charge(ctx, max(len(chunk.Data)+overheadBytes*overheadCostFactor, MinChunkCost)); err != nil {
			return err
		}
		target.Send(chunk)
	}
}
