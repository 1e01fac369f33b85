package dispatcher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
)

func TestSecondStreamOfOneInstanceIsAdmittedOnlyAfterTheFirst(t *testing.T) {
	sendHeartbeat := func(_ *Dispatcher, first *workerStream) { first.recordHeartbeatTime(time.Now()) }
	for name, test := range map[string]struct {
		delay         time.Duration
		event         func(*Dispatcher, *workerStream)
		expectedErr   error
		expectedDelay time.Duration
	}{
		"the first closes":       {time.Second, func(d *Dispatcher, first *workerStream) { d.workers.remove(first) }, nil, time.Second},
		"the first is in use":    {time.Second, sendHeartbeat, witness.ErrDuplicateAgent, time.Second},
		"a heartbeat is delayed": {lateHeartbeatDelay, sendHeartbeat, nil, lateHeartbeatDelay + streampb.LeaseDuration},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := &Dispatcher{workers: newWorkerRegistry(), config: Config{Witness: witness.New()}}
				_, stream := linktest.NewPipe(context.Background(), certificate.PublicKey{1}, certificate.PublicKey{2})
				defer stream.Close()
				first, second := &workerStream{instanceID: 5}, &workerStream{stream: stream, instanceID: 5}
				require.NoError(t, d.waitForEarlierStream(t.Context(), first))
				d.workers.add(first)
				openedAt := time.Now()
				time.AfterFunc(test.delay, func() { test.event(d, first) })
				require.Equal(t, test.expectedErr, d.waitForEarlierStream(t.Context(), second))
				require.InDelta(t, test.expectedDelay, time.Since(openedAt), float64(earlierStreamPollInterval))
			})
		})
	}
}

func TestHeartbeatsThatAnOverloadHasQueuedAreNotThoseOfAClone(t *testing.T) {
	const firstNumberOfSecondStream = 10
	for name, test := range map[string]struct {
		number      uint64
		delay       time.Duration
		expectedErr error
	}{
		"an earlier heartbeat":            {firstNumberOfSecondStream - 1, 4 * time.Second, nil},
		"a later heartbeat":               {firstNumberOfSecondStream, time.Second, witness.ErrDuplicateAgent},
		"a clone whose numbers are ahead": {1, maxQueuedHeartbeatDelay + time.Second, witness.ErrDuplicateAgent},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := &Dispatcher{workers: newWorkerRegistry(), config: Config{Witness: witness.New()}}
				_, stream := linktest.NewPipe(context.Background(), certificate.PublicKey{1}, certificate.PublicKey{2})
				defer stream.Close()
				first := &workerStream{instanceID: 5, openedAt: time.Now()}
				first.lastHeartbeatNumber.Store(test.number)
				d.workers.add(first)
				for _, delay := range []time.Duration{test.delay / 2, test.delay} {
					time.AfterFunc(delay, func() { first.recordHeartbeatTime(time.Now()) })
				}
				second := &workerStream{stream: stream, instanceID: 5, firstHeartbeatNumber: firstNumberOfSecondStream}
				require.Equal(t, test.expectedErr, d.waitForEarlierStream(t.Context(), second))
			})
		})
	}
}
