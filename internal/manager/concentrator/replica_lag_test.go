package concentrator

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// delayingSource responds to each round after delay, and has no directory.
type delayingSource struct {
	stream *trunk.Stream
	delay  *atomic.Int64
}

func (s delayingSource) HandleMessage(transport.Encoded) {
	time.AfterFunc(time.Duration(s.delay.Load()), func() { s.stream.Send(&workerpb.ReplicaUpdate{IsLast: true}) })
}

func (delayingSource) HandleEnd(error) {}

func TestConcentratorDropsMostPollsOnlyWhileItsRoundsLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		key := certificate.PublicKey{1}
		concentratorEnd, managerEnd := linktest.NewPipe(ctx, key, certificate.PublicKey{2})
		accept := func(stream *trunk.Stream, _ *streampb.StreamOpening) trunk.Handler {
			return delayingSource{stream, &delay}
		}
		running.Go(func() { _ = trunk.New(managerEnd, trunk.NewQuota(nil)).Run(ctx, &trunk.Manager{Accept: accept}) })
		replica := newDirectoryReplica(newPollResources(nil), slog.New(slog.DiscardHandler))
		current := &uplink{Trunk: trunk.New(concentratorEnd, trunk.NewQuota(nil)), replica: replica}
		running.Go(func() { _ = current.runWithReplica(ctx, key) })

		encodedPoll := api.Encode(&workerpb.WorkerRequest{Directory: &workerpb.DirectoryRequest{MinHeight: 1}})
		for _, step := range []struct {
			delay                  time.Duration
			expectedForwardedCount int
		}{{300 * time.Millisecond, 20}, {time.Second, 4}, {0, 20}} {
			delay.Store(int64(step.delay))
			time.Sleep(5 * time.Second)
			forwardedCount := 0
			for range 20 {
				if !replica.takePoll(ctx, &directoryReader{}, encodedPoll) {
					forwardedCount++
				}
			}
			require.Equal(t, step.expectedForwardedCount, forwardedCount, "with rounds of %s", step.delay)
			require.False(t, replica.takePoll(ctx, &directoryReader{}, api.Encode(&workerpb.WorkerRequest{ProbeReply: 1})))
		}
	})
}
