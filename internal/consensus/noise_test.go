package consensus

import (
	"testing"
	"time"
)

func newConnectedPolicy(now time.Time) *LeaderPolicy {
	policy := NewLeaderPolicy(0, DefaultMaxTimeout, &Statistics{})
	for peer := 1; peer <= 3; peer++ {
		policy.SetConnected(peer, true)
		policy.RecordPing(now, peer, true, time.Millisecond)
	}
	return policy
}

func TestLeadersThatAllStallAreNotSuspectedButOneThatStandsOutIs(t *testing.T) {
	now := time.Unix(1e9, 0)
	policy := newConnectedPolicy(now)
	// Each leader is 50 ms late in one view of five, which accumulates faster than timely views take off.
	runViews := func(count int, extraDelay time.Duration) {
		for view := range count {
			now = now.Add(50 * time.Millisecond)
			peer, delay := 1+view%3, time.Duration(0)
			if view%5 == 0 {
				delay = 50 * time.Millisecond
			}
			if peer == 2 {
				delay += extraDelay
			}
			policy.recordDelay(now, peer, delayProposal, delay)
		}
	}
	if runViews(150, 0); policy.statistics.Suspicions != 0 {
		t.Fatalf("equal stalls caused %d suspicions", policy.statistics.Suspicions)
	}
	if runViews(30, 90*time.Millisecond); policy.findSuspect(now) != 2 {
		t.Errorf("the suspect is %d, expected the slow leader 2", policy.findSuspect(now))
	}
}
