package leadership

import (
	"testing"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

// standingQueueDelay is the round trip of a queue of 1.2 s in each uplink.
const standingQueueDelay = 2400 * millisecond

// newBackoffFixture returns a follower of manager 1 whose probes and echoes all show standingQueueDelay.
func newBackoffFixture() *fixture {
	f := newFixture(0)
	for index := range outlierCount + 2 {
		f.advanceTime(standingQueueDelay)
		// The first probe measures the idle link.
		for peer := range f.peers {
			f.RecordRoundTrip(f.now, peer, f.getIdleRoundTrip(peer)+time.Duration(min(index, 1))*standingQueueDelay)
		}
	}
	f.recordEchoes(echoCount, standingQueueDelay, 1, 2, 3)
	f.startTerm(1)
	return f
}

// measureTimeoutWithEchoes returns after how long the manager complains while the echoes of all peers show standingQueueDelay.
func (f *fixture) measureTimeoutWithEchoes(progress Progress) time.Duration {
	startedAt := f.now
	for hasFailed := false; !hasFailed && f.now.Sub(startedAt) < time.Minute; hasFailed, _ = f.CheckLeader(f.now, &progress) {
		f.recordEchoes(1, standingQueueDelay, 1, 2, 3)
	}
	return f.now.Sub(startedAt)
}

// The view change takes 3 s on these links, and commits must resume within 10 s.
func TestLeaderThatSendsOnlyPingsIsDetectedEarlyDuringABackoff(t *testing.T) {
	f := newBackoffFixture()
	elapsed := f.measureTimeoutWithEchoes(f.awaitWork())
	knownissue.ExpectFailure(t, "HALT-135", lo.Validate(elapsed < 7*time.Second, "the follower complained after %v", elapsed))
}
