package load

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// newService returns a service that commits parallelism payloads at once, each in delay.
func newService(parallelism int, delay time.Duration) SubmitFunc {
	slots := make(chan struct{}, parallelism)
	return func(ctx context.Context, _ []byte) error {
		slots <- struct{}{}
		defer func() { <-slots }()
		return SleepUntil(ctx, time.Now().Add(delay))
	}
}

func TestMeasureServiceFindsLatencyAndPeak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := Plan{Rate: 10, Duration: 10 * time.Second, PeakDuration: time.Second, ClientCounts: []int{2, 8, 4}}
		result, err := plan.MeasureService(t.Context(), newService(8, 30*time.Millisecond))
		if err != nil || result.Open.Latency != (Latency{30, 30}) || result.Peak.ClientCount != 8 || result.Peak.Rate != 8*33 {
			t.Errorf("result %+v, error %v", result, err)
		}
	})
}

func TestOpenLoopIncludesQueueingAndFailedPayloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Of 100 payloads in 1 s, 73 commit within the 11 s until the timeout.
		step := runOpenLoop(t.Context(), newService(1, 150*time.Millisecond), 100, time.Second)
		if step.FailedCount != 27 || step.Latency.P50 < 6000 || step.Latency.P50 > 7500 || step.Latency.P99 != NoResponseMs {
			t.Errorf("unexpected step %+v", step)
		}
	})
}

func TestClosedLoopSubmitsDistinctPayloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var seen sync.Map
		runClosedLoop(t.Context(), func(ctx context.Context, payload []byte) error {
			if _, found := seen.LoadOrStore([IDBytes]byte(payload), nil); found || len(payload) != PayloadBytes {
				t.Errorf("payload %x is repeated or has the wrong size", payload)
			}
			return SleepUntil(ctx, time.Now().Add(time.Millisecond))
		}, 4, time.Second)
	})
}
