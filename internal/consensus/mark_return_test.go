package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/peerpb"
)

// The faulty follower sends nothing but pings, and holds its probe responses for probeDelay. A second absence makes the
// leader hold its mark.
func TestCommitsResumeSoonAfterAMarkedFollowerReturns(t *testing.T) {
	const faultyFollower, leader, observer = 0, 1, 2
	for _, probeDelay := range []time.Duration{0, 900 * time.Millisecond, 1500 * time.Millisecond} {
		for _, absenceCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("probeDelay %v, absenceCount %d", probeDelay, absenceCount), func(t *testing.T) {
				c := newCluster(t)
				c.getSendDelay = func(from int) time.Duration { return lo.Ternary(from == faultyFollower, probeDelay, 0) }
				isWithholding := false
				c.intercept = func(from, _ int, _ *peerpb.PeerMessage) bool { return from != faultyFollower || !isWithholding }
				for range 7 * time.Second / tick {
					c.runTick()
				}
				for number := 1; number <= absenceCount; number++ {
					c.runLoad(300 * time.Millisecond)
					require.Equal(t, leader, peerpb.GetLeader(c.members[observer].View()))
					c.members[absent].isDown = true
					c.runLoad(300 * time.Millisecond)
					c.members[absent].isDown, isWithholding = false, number == absenceCount
					c.catchUpMember(absent, observer)
				}
				// That allows for a ping, the timeout, and the view of the faulty manager, which is the chosen successor.
				c.requireCommit(500*time.Millisecond, leader, observer, absent)
				c.runLoad(300 * time.Millisecond)
				c.requireCommit(100*time.Millisecond, leader, observer, absent)
			})
		}
	}
}

// catchUpMember gives manager index the commits of source that it lacks, and what its peers resend to a new stream.
func (c *cluster) catchUpMember(index, source int) {
	lagging := c.members[index]
	for _, final := range c.members[source].commits[len(lagging.commits):] {
		lagging.ReceiveFinal(c.GetTime(), source, &peerpb.SyncEntry{Commit: final.Proof.Certificate, Block: final.Block})
		c.stepMember(index)
	}
	for _, peer := range c.members {
		peer.ResendState(index)
	}
}
