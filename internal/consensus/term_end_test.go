package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

// successor leads the view after that of the faulty manager.
const successor = faulty + 1

// newStartedTermCluster returns a cluster in which the block "a" of the faulty leader has committed.
func newStartedTermCluster(t *testing.T) *cluster {
	c := newCluster(t)
	for _, each := range c.members {
		each.ledger.RoundTrips = roundtrip.Matrix{20_000, 20_000, 20_000, 20_000, 20_000, 20_000}
	}
	for _, follower := range honest {
		c.deliverNow(faulty, follower, &peerpb.PeerMessage{Block: c.buildBlock("a").Block})
	}
	c.runUntil("the first block has committed", 2*latency, func() bool { return len(c.members[successor].commits) == 1 })
	return c
}

// endViewWithoutSuccessor gives the last block only to the two other followers. So the successor, which chooses the next
// leader, holds the lock before that block. If isCommitted, it also holds the commit.
func (c *cluster) endViewWithoutSuccessor(isCommitted bool) {
	last := c.buildBlock("ab.")
	for _, follower := range []int{0, 3} {
		c.deliverNow(faulty, follower, &peerpb.PeerMessage{Block: last.Block})
	}
	if isCommitted {
		c.sendMessage(faulty, &peerpb.PeerMessage{Vote: c.signVote(faulty, last)}, 0, successor)
	}
	c.runUntil("the next view has begun", 4*latency, func() bool { return c.members[successor].View() == successor })
}

func TestSuccessorNoticesAnEarlyEndWithoutVotingForTheLastBlock(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		t.Run(fmt.Sprint("committed ", isCommitted), func(t *testing.T) {
			c := newStartedTermCluster(t)
			c.endViewWithoutSuccessor(isCommitted)
			require.True(t, c.members[successor].policy.IsExcluded(c.GetTime(), faulty))
		})
	}
}

func TestLeaderIsExcludedOnlyIfItsLastBlockIsOverdue(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		for delay, isExcluded := range map[time.Duration]bool{latency: false, 10 * latency: true} {
			t.Run(fmt.Sprint("committed ", isCommitted, " after ", delay), func(t *testing.T) {
				c := newStartedTermCluster(t)
				own := c.members[successor]
				own.policy.LimitTerm(latency)
				own.ledger.Submit(c.GetTime(), ledger.Command{Number: 1})
				for range delay / tick {
					c.runTick()
				}
				c.endViewWithoutSuccessor(isCommitted)
				require.Equal(t, isExcluded, own.policy.IsExcluded(c.GetTime(), faulty))
			})
		}
	}
}
