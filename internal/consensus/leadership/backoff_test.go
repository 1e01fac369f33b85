package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordEchoes gives the manager with index 0 count rounds of echoes, in which the links to delayedPeers have queueDelay.
func (f *fixture) recordEchoes(count int, queueDelay time.Duration, delayedPeers ...int) {
	for range count {
		f.advanceTime(100 * millisecond)
		delays := map[int]time.Duration{}
		for _, peer := range delayedPeers {
			delays[peer] = queueDelay
		}
		for peer := range f.peers {
			f.RecordEcho(f.now, peer, f.getIdleRoundTrip(peer)+delays[peer])
		}
	}
}

func TestBackoffNeedsLastingQueuesOnTwoLinks(t *testing.T) {
	for name, testCase := range map[string]struct {
		count        int
		queueDelay   time.Duration
		delayedPeers []int
		isBackingOff bool
	}{
		"two links":          {echoCount, backoffQueueDelay, []int{1, 2}, true},
		"one faulty manager": {100, time.Hour, []int{1}, false},
		"a pause":            {echoCount - 1, time.Minute, []int{1, 2, 3}, false},
		"short queues":       {100, backoffQueueDelay - millisecond, []int{1, 2, 3}, false},
	} {
		f := newFixture(0)
		f.recordEchoes(testCase.count, testCase.queueDelay, testCase.delayedPeers...)
		require.Equal(t, testCase.isBackingOff, f.IsBackingOff(), name)
	}
}

func TestBackoffReducesTrafficAndExtendsTimeouts(t *testing.T) {
	const queueDelay = 3 * time.Second
	f := newFixture(0)
	f.startTerm(1)
	f.recordEchoes(echoCount, queueDelay, 1, 2, 3)
	require.Greater(t, f.GetTimeout(0), backoffQueueCount*queueDelay)
	require.True(t, f.IsAvailable(f.now.Add(2*queueDelay), 1))
	require.True(t, f.IsNetworkCongested(f.now))
	require.Equal(t, pingTimeout/2, f.GetMinPingInterval())
	for range 10 {
		f.respondLate(queueDelay)
	}
	require.False(t, f.HasLeaderFailed())
	f.startTerm(0)
	f.RecordProposal(f.now)
	require.Equal(t, f.now.Add(maxBackoffInterval), f.GetNextProposalTime())
}

func TestFaultyManagerCannotProlongABackoff(t *testing.T) {
	f := newFixture(0)
	f.startTerm(1)
	ordinaryTimeout := f.GetTimeout(0)
	f.recordEchoes(echoCount, time.Hour, 1, 2, 3)
	f.recordEchoes(1, time.Hour, 1)
	require.Equal(t, DefaultMaxTimeout, f.GetTimeout(100))
	f.recordEchoes(220, time.Hour, 1)
	require.False(t, f.IsBackingOff())
	require.Equal(t, ordinaryTimeout, f.GetTimeout(0))
}

// The leader's last pings take half of queueDelay, the view change takes twice that delay, and commits must resume within 10 s.
func TestFrozenLeaderIsDetectedEarlyDuringABackoff(t *testing.T) {
	const queueDelay = 2400 * millisecond
	f := newFixture(0)
	f.startTerm(1)
	f.recordEchoes(echoCount, queueDelay, 1, 2, 3)
	frozenAt := f.now
	f.RecordPing(frozenAt, 1, true)
	for hasFailed := false; !hasFailed; hasFailed, _ = f.CheckLeader(f.now, &Progress{}) {
		f.now = f.now.Add(100 * millisecond)
		f.RecordPing(f.now, 2, true)
		f.RecordPing(f.now, 3, true)
	}
	require.True(t, f.IsBackingOff())
	require.Greater(t, f.now.Sub(frozenAt), 2*pingTimeout)
	require.Less(t, f.now.Sub(frozenAt), 3*time.Second)
}
