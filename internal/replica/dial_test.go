package replica

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/transport"
)

type dialedStream struct{ transport.Stream }

func TestHedgedDialOutlastsALossAndWaitsForASlowPeer(t *testing.T) {
	const dialTimeout, shortHandshake = 10 * time.Second, 100 * time.Millisecond
	for name, test := range map[string]struct {
		// An attempt that starts within lossDuration times out.
		lossDuration, handshakeDuration, expectedDuration time.Duration
		expectsError                                      bool
	}{
		"no loss":          {0, shortHandshake, shortHandshake, false},
		"a slow peer":      {0, 3 * dialHedgeInterval / 2, 3 * dialHedgeInterval / 2, false},
		"a loss that ends": {5 * dialHedgeInterval / 2, shortHandshake, 3*dialHedgeInterval + shortHandshake, false},
		"a lasting loss":   {time.Hour, shortHandshake, dialTimeout, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			stream, err := dialHedged(t.Context(), dialHedgeInterval, func(ctx context.Context) (transport.Stream, error) {
				if time.Since(startedAt) < test.lossDuration {
					return nil, errors.Join(wait.Sleep(ctx, dialTimeout), context.DeadlineExceeded)
				}
				return dialedStream{}, wait.Sleep(ctx, test.handshakeDuration)
			})
			require.Equal(t, test.expectsError, err != nil, "%s: the error is %v", name, err)
			require.Equal(t, test.expectsError, stream == nil, name)
			require.Equal(t, test.expectedDuration, time.Since(startedAt), name)
		})
	}
}
