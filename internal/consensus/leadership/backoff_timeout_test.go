package leadership

import (
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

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

// measureTimeoutWithEchoes returns after how long the manager complains while the echoes of echoingPeers show standingQueueDelay.
func (f *fixture) measureTimeoutWithEchoes(progress Progress, echoingPeers ...int) time.Duration {
	startedAt := f.now
	for hasFailed := false; !hasFailed && f.now.Sub(startedAt) < time.Minute; hasFailed, _ = f.CheckLeader(f.now, &progress) {
		f.advanceTime(100 * millisecond)
		for _, peer := range echoingPeers {
			f.RecordEcho(f.now, peer, f.getIdleRoundTrip(peer)+standingQueueDelay)
		}
	}
	return f.now.Sub(startedAt)
}

func TestLeaderThatSendsOnlyPingsIsDetectedEarlyDuringABackoff(t *testing.T) {
	for _, echoingPeers := range [][]int{{1, 2, 3}, {2, 3}} {
		f := newBackoffFixture()
		elapsed := f.measureTimeoutWithEchoes(f.awaitWork(), echoingPeers...)
		require.Greater(t, elapsed, maxBackoffInterval+standingQueueDelay, "echoes of %v", echoingPeers)
		require.Less(t, elapsed, 6*time.Second, "echoes of %v", echoingPeers)
	}
}

func TestLeaderThatMayBeHonestKeepsTheBackoffAllowance(t *testing.T) {
	for name, testCase := range map[string]struct {
		progress     Progress
		echoingPeers []int
	}{
		"its block is in transit":      {Progress{IsNextBlockAnnounced: true}, []int{1, 2, 3}},
		"it may be fetching its base":  {Progress{IsFirstBlockMissing: true}, []int{1, 2, 3}},
		"it waits for a commit":        {Progress{HasUncommittedVote: true}, []int{1, 2, 3}},
		"a follower's queue has grown": {Progress{}, []int{1, 2}},
	} {
		f, progress := newBackoffFixture(), testCase.progress
		progress.Head, progress.HasWork, progress.WorkSentAt = f.head, true, f.now
		require.Greater(t, f.measureTimeoutWithEchoes(progress, testCase.echoingPeers...), backoffQueueCount*standingQueueDelay, name)
	}
}

func TestProposalIsTimedFromTheLastCommitDuringABackoff(t *testing.T) {
	f := newBackoffFixture()
	progress := f.awaitWork()
	f.recordEchoes(30, standingQueueDelay, 1, 2, 3)
	f.RecordCommit(f.now, f.head, f.now, f.now)
	require.Greater(t, f.measureTimeoutWithEchoes(progress, 1, 2, 3), maxBackoffInterval+standingQueueDelay)
}

// The view change and its first commit take two round trips of the queues.
func TestCommitsResumeWithin10SecondsOfAFaultyLeaderDuringABackoff(t *testing.T) {
	var longestGap time.Duration
	for _, isAnnounced := range []bool{false, true} {
		f := newBackoffFixture()
		progress := f.awaitWork()
		progress.IsNextBlockAnnounced = isAnnounced
		longestGap = max(longestGap, f.measureTimeoutWithEchoes(progress, 1, 2, 3)+2*standingQueueDelay)
	}
	knownissue.ExpectFailure(t, "HALT-135", lo.Validate(longestGap <= 10*time.Second, "commits pause for %v", longestGap))
}
