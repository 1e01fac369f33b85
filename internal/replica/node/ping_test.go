package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// A manager reads a ping of each peer, whose echo is 800 ms old, before or after it handles its ping timer.
func TestPausesOfAManagerDoNotCountAsQueues(t *testing.T) {
	const delay = 800 * time.Millisecond
	for name, testCase := range map[string]struct{ isPaused, isTimerFirst bool }{
		"queues on the links":          {false, true},
		"a pause, and the pings first": {true, false},
		"a pause, and the timer first": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			start := time.Unix(1e9, 0)
			n := &Node{openedAt: start, now: start, policy: leadership.New(0, leadership.DefaultMaxTimeout)}
			n.config.Tuning = DefaultTuning
			n.sendPings()
			for range 6 {
				sentAt, readAt := n.now, n.now.Add(delay)
				for !testCase.isPaused && n.pingAt.Before(readAt) {
					n.now = n.pingAt
					n.sendPings()
				}
				if n.now = readAt; testCase.isTimerFirst {
					n.sendPings()
				}
				for peer := 1; peer < certificate.ManagerCount; peer++ {
					n.recordEcho(readAt, peer, &peerpb.Ping{SentAtUs: 1, EchoUs: n.getPingClock(sentAt)})
				}
				n.sendPings()
				expectedHoldTime := time.Duration(0)
				if testCase.isPaused {
					expectedHoldTime = delay - DefaultTuning.PingInterval
				}
				require.Equal(t, expectedHoldTime, readAt.Sub(n.peers[1].pingArrivedAt), "the hold time in the echo for the peer")
			}
			require.Equal(t, !testCase.isPaused, n.policy.IsBackingOff())
		})
	}
}
