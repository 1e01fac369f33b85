// Package load offers payloads to an ordering service, and summarizes latencies.
package load

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// PayloadBytes is the size of each payload.
	PayloadBytes = 200
	// IDBytes is the length of the random prefix that identifies a payload.
	IDBytes = 16
	// StartTimeout limits the start of a cluster, up to its first commit.
	StartTimeout = time.Minute
	// ResponseTimeout is how long after the end of a step a response still counts.
	ResponseTimeout = 10 * time.Second
	// failureDelay is the pause of a closed-loop client after a failure.
	failureDelay = 10 * time.Millisecond
)

// SubmitFunc returns nil once payload has committed. It returns when ctx ends, and is safe for concurrent use.
type SubmitFunc func(ctx context.Context, payload []byte) error

// Plan is an open-loop step at Rate, followed by a closed-loop step for each of ClientCounts.
type Plan struct {
	Rate                   float64
	Duration, PeakDuration time.Duration
	ClientCounts           []int
}

// Step is the outcome of one step.
type Step struct {
	// ClientCount is 0 for the open loop.
	ClientCount int
	// Rate counts the payloads per second that committed within the step's duration.
	Rate        float64
	Latency     Latency
	FailedCount int
}

// Result holds the open-loop step, and the closed-loop step with the highest rate.
type Result struct{ Open, Peak Step }

// RunSteps calls runStep for each step of the plan. A clientCount of 0 selects the open loop.
func (p Plan) RunSteps(runStep func(clientCount int) (Step, error)) (result Result, err error) {
	for _, clientCount := range append([]int{0}, p.ClientCounts...) {
		step, err := runStep(clientCount)
		if err != nil {
			return result, err
		}
		step.ClientCount = clientCount
		log.Printf("  %+v", step)
		if clientCount == 0 {
			result.Open = step
		} else if step.Rate >= result.Peak.Rate {
			result.Peak = step
		}
	}
	return result, nil
}

// MeasureService waits for a first commit, and then runs the plan.
func (p Plan) MeasureService(ctx context.Context, submit SubmitFunc) (Result, error) {
	startContext, cancel := context.WithTimeout(ctx, StartTimeout)
	defer cancel()
	if err := RetryUntilSuccess(startContext, func() error { return submit(startContext, NewPayload()) }); err != nil {
		return Result{}, fmt.Errorf("waiting for the first commit: %w", err)
	}
	return p.RunSteps(func(clientCount int) (Step, error) {
		if clientCount == 0 {
			return runOpenLoop(ctx, submit, p.Rate, p.Duration), context.Cause(ctx)
		}
		return runClosedLoop(ctx, submit, clientCount, p.PeakDuration), context.Cause(ctx)
	})
}

// NewPayload returns PayloadBytes random bytes.
func NewPayload() []byte {
	payload := make([]byte, PayloadBytes)
	cryptorand.Read(payload)
	return payload
}

type recorder struct {
	submit SubmitFunc
	endAt  time.Time

	mutex                    sync.Mutex
	samplesMs                []float64
	timelyCount, failedCount int
}

func (r *recorder) submitPayload(ctx context.Context, dueAt time.Time) error {
	err := r.submit(ctx, NewPayload())
	respondedAt := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		respondedAt = time.Time{}
		r.failedCount++
	} else if respondedAt.Before(r.endAt) {
		r.timelyCount++
	}
	r.samplesMs = append(r.samplesMs, GetLatencyMs(dueAt, respondedAt))
	return err
}

// recordStep runs the goroutines that start adds to group, and waits for them.
func recordStep(ctx context.Context, submit SubmitFunc, duration time.Duration, start func(context.Context, *recorder, *sync.WaitGroup)) Step {
	ctx, cancel := context.WithTimeout(ctx, duration+ResponseTimeout)
	defer cancel()
	r := &recorder{submit: submit, endAt: time.Now().Add(duration)}
	var group sync.WaitGroup
	start(ctx, r, &group)
	group.Wait()
	return Step{Rate: float64(r.timelyCount) / duration.Seconds(), Latency: SummarizeLatency(r.samplesMs), FailedCount: r.failedCount}
}

// runOpenLoop submits Poisson arrivals whatever is outstanding. Latency counts from the due time.
func runOpenLoop(ctx context.Context, submit SubmitFunc, rate float64, duration time.Duration) Step {
	random, offsets := rand.New(rand.NewPCG(1, 1)), make([]time.Duration, int(rate*duration.Seconds()))
	for index := range offsets {
		offsets[index] = time.Duration(random.Int64N(int64(duration)))
	}
	slices.Sort(offsets)
	return recordStep(ctx, submit, duration, func(ctx context.Context, r *recorder, group *sync.WaitGroup) {
		for _, offset := range offsets {
			dueAt := r.endAt.Add(offset - duration)
			_ = SleepUntil(ctx, dueAt) // After an error the submission fails, and is counted.
			group.Go(func() { _ = r.submitPayload(ctx, dueAt) })
		}
	})
}

func runClosedLoop(ctx context.Context, submit SubmitFunc, clientCount int, duration time.Duration) Step {
	return recordStep(ctx, submit, duration, func(ctx context.Context, r *recorder, group *sync.WaitGroup) {
		for range clientCount {
			group.Go(func() {
				for ctx.Err() == nil && time.Now().Before(r.endAt) {
					if r.submitPayload(ctx, time.Now()) != nil {
						time.Sleep(failureDelay)
					}
				}
			})
		}
	})
}
