package dispatcher

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
)

func TestDirectoryRateYieldsToCongestionAndRecovers(t *testing.T) {
	const workerCount, wholeRate, windowFraction = 1000, 1000 * allowanceBytesPerWorker, 0.1
	var allowance fleetAllowance
	now := time.Unix(1000, 0)
	var congestedAt, timelyAt time.Time
	expectFraction := func(expected float64, elapsed time.Duration) {
		t.Helper()
		now = now.Add(elapsed)
		require.InEpsilon(t, expected*wholeRate, allowance.updateRate(workerCount, windowFraction*wholeRate, congestedAt, timelyAt, now), 1e-9)
	}
	congestLink := func() {
		t.Helper()
		congestedAt = now.Add(time.Millisecond)
		expectFraction(windowFraction, time.Second)
	}
	expectRise := func(expected float64, elapsed time.Duration) {
		t.Helper()
		timelyAt = now.Add(elapsed)
		expectFraction(expected, elapsed)
	}
	expectFraction(1, 0)
	// Without a rise between them, these count as one congestion.
	congestLink()
	congestLink()
	// No probe has been timely since.
	expectFraction(windowFraction, time.Second)
	expectRise(0.25, minRecoveryTime/4)
	// The last timely probe is too old.
	expectFraction(0.25, time.Minute)

	for _, recoveryTime := range []time.Duration{recoveryBackoffFactor * minRecoveryTime, maxRecoveryTime, maxRecoveryTime} {
		congestLink()
		expectRise(0.5, recoveryTime/2)
	}
	expectRise(1, maxRecoveryTime)
	expectRise(1, time.Second)
	congestLink()
	expectRise(0.5, minRecoveryTime/2)
}

func TestDirectoryUpdatesOfALargeFleetAreNotDelayed(t *testing.T) {
	// Each worker polls one manager every 2 s.
	const workerCount, updateBytes, pollInterval = 20_000, 6000, 2 * time.Second
	workers := newWorkerRegistry()
	for index := range uint32(workerCount) {
		workers.add(&workerStream{index: index})
	}
	d := &Dispatcher{workers: workers, pacer: pacer.New(workers.count), resources: newResources(nil)}
	d.AdaptDirectoryRate()
	now := time.Now()
	for range workerCount {
		now = now.Add(pollInterval / workerCount)
		require.Zero(t, d.resources.directoryLinkBytes.Charge(struct{}{}, updateBytes, now))
	}
}

// pollSimulation sends the directory updates of the peak workload's fleet, 6 MB/s, over a link with an unlimited queue.
type pollSimulation struct {
	*Dispatcher
	random *rand.Rand
	idleAt time.Time
}

func newPollSimulation() *pollSimulation {
	workers := newWorkerRegistry()
	for index := range uint32(2000) {
		workers.add(&workerStream{index: index})
	}
	d := &Dispatcher{workers: workers, pacer: pacer.New(workers.count), resources: newResources(nil)}
	return &pollSimulation{Dispatcher: d, random: rand.New(rand.NewPCG(1, 0))}
}

// servePolls returns the rate of the updates, and their longest wait in the link's queue.
func (s *pollSimulation) servePolls(duration, roundTrip time.Duration, linkBytesPerSecond int) (bytesPerSecond float64, maxDelay time.Duration) {
	const updateBytes = 6000
	sentBytes := 0
	for tick := range duration / time.Millisecond {
		if time.Sleep(time.Millisecond); tick%100 == 0 {
			s.AdaptDirectoryRate()
			// A push makes the pacer look for late probes.
			ctx, cancel := context.WithCancel(context.Background())
			s.pacer.Admit(ctx, pacer.KindPush, cancel)
			cancel()
		}
		if !s.hasDirectoryCapacity(time.Now()) {
			continue
		}
		delay := max(0, time.Until(s.idleAt)) + updateBytes*time.Second/time.Duration(linkBytesPerSecond)
		s.idleAt, maxDelay, sentBytes = time.Now().Add(delay), max(maxDelay, delay), sentBytes+updateBytes
		if probe := s.recordDirectoryUpdate(s.random.Uint32N(2000), updateBytes); probe != 0 {
			time.AfterFunc(delay+roundTrip, func() { s.pacer.RecordReply(probe) })
		}
	}
	return float64(sentBytes) / duration.Seconds(), maxDelay
}

func TestDirectoryUpdatesResumeWithinASecondAfterRepeatedCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fastLink, roundTrip = 100 << 20, 40 * time.Millisecond
		s := newPollSimulation()
		s.servePolls(time.Second, roundTrip, fastLink)
		for range 3 {
			s.servePolls(3*time.Second, 500*time.Millisecond, fastLink)
			require.Less(t, s.pacer.GetWindowBytes(), 256<<10, "the late probes have not counted as congestion")
			s.servePolls(time.Second, roundTrip, fastLink)
			rate, _ := s.servePolls(3*time.Second, roundTrip, fastLink)
			require.InEpsilon(t, 6e6, rate, 0.001)
		}
	})
}

func TestDirectoryUpdatesFillASlowLinkAndKeepItsQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowLink, roundTrip = 2 << 20, 40 * time.Millisecond
		s := newPollSimulation()
		s.servePolls(15*time.Second, roundTrip, slowLink)
		rate, delay := s.servePolls(10*time.Second, roundTrip, slowLink)
		require.Greater(t, rate, 0.9*slowLink)
		require.Less(t, delay, 400*time.Millisecond)
	})
}
