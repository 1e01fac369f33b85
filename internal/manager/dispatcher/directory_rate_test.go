package dispatcher

import (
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
// Congestion has withdrawn the allowance, and left the pacer's window at 64 KiB.
type pollSimulation struct {
	*Dispatcher
	random *rand.Rand
	idleAt time.Time
}

func newPollSimulation() *pollSimulation {
	d := New(Config{})
	d.resources.directoryLinkBytes.SetLimits(getDirectoryLinkLimits(directoryWindowsPerSecond*64<<10), time.Now())
	return &pollSimulation{Dispatcher: d, random: rand.New(rand.NewPCG(1, 0))}
}

// servePolls returns the rate of the updates, and their longest wait in the link's queue. The workers have round trips of 2 to
// 62 ms, and slowPercent of them echo a second later.
func (s *pollSimulation) servePolls(duration time.Duration, linkBytesPerSecond int, slowPercent uint32) (bytesPerSecond float64, maxDelay time.Duration) {
	const updateBytes = 6000
	sentBytes := 0
	for range duration / time.Millisecond {
		if time.Sleep(time.Millisecond); !s.hasDirectoryCapacity(time.Now()) {
			continue
		}
		delay := max(0, time.Until(s.idleAt)) + updateBytes*time.Second/time.Duration(linkBytesPerSecond)
		s.idleAt, maxDelay, sentBytes = time.Now().Add(delay), max(maxDelay, delay), sentBytes+updateBytes
		worker := s.random.Uint32N(2000)
		if delay += time.Duration(2+20*(worker%4)) * time.Millisecond; worker/20 < slowPercent {
			delay += time.Second
		}
		if probe := s.recordDirectoryUpdate(worker, updateBytes); probe != 0 {
			time.AfterFunc(delay, func() { s.recordProbeReply(nil, probe) })
		}
	}
	return float64(sentBytes) / duration.Seconds(), maxDelay
}

func TestDirectoryUpdatesResumeWithinTheStopDelayAfterACongestion(t *testing.T) {
	for _, slowPercent := range []uint32{0, 25} {
		synctest.Test(t, func(t *testing.T) {
			const fastLink = 100 << 20
			s := newPollSimulation()
			s.servePolls(time.Second, fastLink, slowPercent)
			for range 3 {
				s.servePolls(3*time.Second, fastLink, 100)
				s.servePolls(2*time.Second, fastLink, slowPercent)
				rate, _ := s.servePolls(3*time.Second, fastLink, slowPercent)
				require.Greater(t, rate, 0.95*6e6, "with %d%% of slow workers", slowPercent)
			}
		})
	}
}

func TestDirectoryUpdatesFillASlowLinkAndKeepItsQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowLink = 2 << 20
		rate, delay := newPollSimulation().servePolls(20*time.Second, slowLink, 0)
		require.Greater(t, rate, 0.8*slowLink)
		// From 200 ms on, the probes of assignment updates would be late.
		require.Less(t, delay, 150*time.Millisecond)
	})
}
