package corebench

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
)

// sample is the latency, from the due time to the commit at the origin, of Count payloads.
type sample struct {
	Latency time.Duration
	Count   uint64
}

// loadResult is what one generator has submitted and measured.
type loadResult struct {
	Submitted stream
	Samples   []sample
	// TimelyCount counts the payloads that committed within the duration.
	TimelyCount uint64
}

type outstandingBatch struct {
	dueAt                time.Time
	firstSequence, count uint64
}

// generator submits the payloads of one origin: a quarter of the load.
type generator struct {
	origin      int
	application *application
	gossip      func([]byte)
	random      *rand.ChaCha8
	outstanding []outstandingBatch
	result      loadResult
}

func (g *generator) submitPayloads(count uint64, dueAt time.Time) {
	payloads, sequence := make([]byte, count*payloadBytes), g.result.Submitted.Count
	g.outstanding = append(g.outstanding, outstandingBatch{dueAt, sequence, count})
	_, _ = g.random.Read(payloads) // It never fails.
	for payload := range slices.Chunk(payloads, payloadBytes) {
		payload[0] = byte(g.origin)
		binary.BigEndian.PutUint64(payload[1:], sequence)
		sequence++
	}
	g.result.Submitted.addPayloads(payloads)
	g.gossip(payloads)
	g.application.addBatch(g.origin, payloads)
}

// generateLoad returns when the duration has passed and all of this origin's payloads have committed.
func (g *generator) generateLoad(ctx context.Context, load Load) (loadResult, error) {
	window, random := uint64(load.Clients/certificate.ManagerCount), rand.New(g.random)
	dueAt, endAt := time.Now(), time.Now().Add(load.Duration)
	for {
		committed, _ := g.application.getCommitted()
		now, committedCount := time.Now(), committed.Streams[g.origin].Count
		for ; len(g.outstanding) > 0 && g.outstanding[0].firstSequence < committedCount; g.outstanding = g.outstanding[1:] {
			g.result.Samples = append(g.result.Samples, sample{now.Sub(g.outstanding[0].dueAt), g.outstanding[0].count})
		}
		if now.Before(endAt) {
			g.result.TimelyCount = committedCount
		}
		if load.Rate == 0 {
			dueAt = now
		}
		for !dueAt.After(now) && dueAt.Before(endAt) && g.result.Submitted.Count < committedCount+window {
			if load.Rate == 0 {
				g.submitPayloads(min(committedCount+window-g.result.Submitted.Count, maxBatchPayloads), now)
			} else {
				g.submitPayloads(1, dueAt)
				dueAt = dueAt.Add(time.Duration(random.ExpFloat64() * certificate.ManagerCount / load.Rate * float64(time.Second)))
			}
		}
		if !dueAt.Before(endAt) && len(g.outstanding) == 0 {
			return g.result, nil
		}
		var due <-chan time.Time
		if dueAt.After(now) && dueAt.Before(endAt) {
			due = time.After(time.Until(dueAt))
		}
		select {
		case <-due:
		case <-g.application.committedSignal:
		case <-ctx.Done():
			return g.result, context.Cause(ctx)
		}
	}
}
