package load

import (
	"context"
	"errors"
	"slices"
	"time"
)

// NoResponseMs is the latency of a request that failed or had no response at the timeout, as in quorate-lab's report.
const NoResponseMs = 1e9

// retryInterval is the time between two attempts of RetryUntilSuccess.
const retryInterval = 100 * time.Millisecond

// Latency holds nearest-rank percentiles, in milliseconds. Its JSON form is that of quorate-lab's report.
type Latency struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

// SummarizeLatency sorts samplesMs. The percentiles of no samples are NoResponseMs.
func SummarizeLatency(samplesMs []float64) Latency {
	if len(samplesMs) == 0 {
		return Latency{NoResponseMs, NoResponseMs}
	}
	slices.Sort(samplesMs)
	getPercentile := func(percent int) float64 { return samplesMs[(len(samplesMs)*percent+99)/100-1] }
	return Latency{getPercentile(50), getPercentile(99)}
}

// GetLatencyMs returns NoResponseMs if end is zero.
func GetLatencyMs(start, end time.Time) float64 {
	if end.IsZero() {
		return NoResponseMs
	}
	return end.Sub(start).Seconds() * 1000
}

// SleepUntil returns an error if ctx ends before deadline.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return context.Cause(ctx)
}

// RetryUntilSuccess calls attempt until it returns nil or ctx ends.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		attemptError := attempt()
		if attemptError == nil {
			return nil
		}
		if err := SleepUntil(ctx, time.Now().Add(retryInterval)); err != nil {
			return errors.Join(err, attemptError)
		}
	}
}
