package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

// After a fork, only the faulty leader's closing vote locks the parent of the early block. It sends that vote to one
// follower, which has already entered the view on another base and so announces no lock. Then it falls silent.
func TestSuccessorLearnsALockThatOnlyAFollowerHolds(t *testing.T) {
	c := newCluster(t)
	for _, each := range c.members {
		each.ledger.RoundTrips = roundtrip.Matrix{20_000, 20_000, 20_000, 20_000, 20_000, 20_000}
	}
	c.buildBlock("a")
	c.submitCommand()
	for receiver, paths := range [][]string{0: {"a"}, successor: {"a", "ab."}, 3: {"a", "ac."}} {
		for _, path := range paths {
			c.deliverNow(faulty, receiver, &peerpb.PeerMessage{Block: c.buildBlock(path).Block})
		}
	}
	c.deliverNow(faulty, 0, &peerpb.PeerMessage{Complaints: []*peerpb.Vote{c.members[faulty].signer.SignComplaint(1)}})
	c.runUntil("manager 0 has entered the next view", 2*latency, func() bool { return c.members[0].View() == successor })
	c.deliverNow(faulty, 0, &peerpb.PeerMessage{Vote: c.signClosingVote(faulty, "ab."), Block: c.buildBlock("ab.").Block})
	require.Equal(t, uint64(successor), c.members[0].GetReadBarrier().View, "manager 0 has not voted for the early block")
	c.members[faulty].isDown = true
	c.requireCommit(time.Second, honest...)
}

// The other branch of the fork reaches the successor only as a final block.
func TestSuccessorResignsWithEvidenceIfAnotherLastBlockCommits(t *testing.T) {
	c, _ := newEarlyBlockCluster(t)
	final, own := c.buildBlock("ac."), c.members[successor]
	commit := forge.BuildCommit(c.signVote(0, final), c.signVote(faulty, final), c.signVote(3, final))
	own.ReceiveFinal(c.GetTime(), faulty, &peerpb.SyncEntry{Commit: commit, Block: final.Block})
	c.stepMember(successor)
	require.Equal(t, uint64(successor), own.View())
	require.Len(t, own.evidence, 1)
	require.True(t, slices.ContainsFunc(own.sent, func(sent *peerpb.PeerMessage) bool {
		return len(sent.Complaints) > 0 && sent.Complaints[0].View == successor
	}), "the successor has not resigned")
}
