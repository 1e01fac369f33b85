package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

const successor = 2

// newEarlyBlockCluster returns a cluster in which only the successor has the last block "ab." of view 1, and has
// proposed two blocks on it. The second one has a command.
func newEarlyBlockCluster(t *testing.T) (c *cluster, early []*peerpb.Block) {
	c = newCluster(t)
	for _, each := range c.members {
		each.ledger.RoundTrips = roundtrip.Matrix{20_000, 20_000, 20_000, 20_000, 20_000, 20_000}
	}
	c.buildBlock("a")
	c.submitCommand()
	for _, path := range []string{"a", "ab."} {
		c.deliverNow(faulty, successor, &peerpb.PeerMessage{Block: c.buildBlock(path).Block})
	}
	c.members[0].isDown, c.members[3].isDown = true, true
	for range 2 * latency / tick {
		c.runTick()
	}
	c.members[0].isDown, c.members[3].isDown = false, false
	c.members[successor].ResendState(0)
	c.members[successor].ResendState(3)
	for _, sent := range c.members[successor].sent {
		if sent.Block != nil {
			early = append(early, sent.Block)
		}
	}
	require.Len(t, early, 2)
	require.Nil(t, early[0].Justification)
	require.Equal(t, uint64(1), c.members[successor].View())
	c.requireNoEarlyVote()
	return c, early
}

// requireNoEarlyVote checks that the successor has cast no block vote in its view, and would journal no block of it.
func (c *cluster) requireNoEarlyVote() {
	c.t.Helper()
	own := c.members[successor]
	require.Equal(c.t, uint64(1), own.GetReadBarrier().View)
	journaled, _ := own.Summarize()
	for _, output := range own.journal {
		journaled = append(journaled, output.Blocks...)
	}
	for _, block := range journaled {
		header, err := certificate.DecodeHeader(block.Header.Header)
		require.NoError(c.t, err)
		require.NotEqual(c.t, uint64(successor), header.View)
	}
}

func TestEarlyBlocksCommitOnceTheirParentIsLocked(t *testing.T) {
	c, early := newEarlyBlockCluster(t)
	for _, follower := range []int{0, 3} {
		for _, block := range early {
			c.deliverNow(successor, follower, &peerpb.PeerMessage{Block: block})
		}
		for _, path := range []string{"a", "ab."} {
			c.deliverNow(faulty, follower, &peerpb.PeerMessage{Block: c.buildBlock(path).Block})
		}
	}
	c.runUntil("the early blocks have committed", 3*latency, func() bool { return len(c.members[0].commits) == 4 })
	require.Equal(t, early[1].Header, c.members[0].commits[3].Block.Header)
	hasRequested := slices.ContainsFunc(c.members[0].sent, func(sent *peerpb.PeerMessage) bool { return sent.BlockRequest != nil })
	require.False(t, hasRequested, "a follower has requested a block")
}

func TestForkVoidsEarlyBlocksAndExcludesOnlyItsSigner(t *testing.T) {
	c, _ := newEarlyBlockCluster(t)
	for _, follower := range []int{0, 3} {
		for _, path := range []string{"a", "ac."} {
			c.deliverNow(faulty, follower, &peerpb.PeerMessage{Block: c.buildBlock(path).Block})
		}
	}
	c.runUntil("the next view has begun", 4*latency, func() bool { return c.members[0].View() == successor+1 })
	c.requireNoEarlyVote()
	c.requireCommit(4*latency, honest...)
	for _, follower := range []int{0, 3} {
		require.False(t, c.members[follower].policy.IsExcluded(c.GetTime(), successor))
	}
	c.requireNoHonestSuspect()
}

func TestLeaderThatEntersItsViewOnAnotherBaseDoesNotVoteForItsEarlyBlock(t *testing.T) {
	c, _ := newEarlyBlockCluster(t)
	votes := []*peerpb.Vote{c.signClosingVote(0, "ac"), c.signClosingVote(successor, "ab."), c.signClosingVote(3, "a")}
	c.deliverNow(0, successor, &peerpb.PeerMessage{Justification: &peerpb.Justification{View: successor, ClosingVotes: votes}})
	require.Equal(t, uint64(successor), c.members[successor].View())
	c.requireNoEarlyVote()
}

func TestLeaderThatHasForkedDoesNotGetTheNextView(t *testing.T) {
	const nextView = 1 + certificate.ManagerCount
	c := newCluster(t)
	c.deliverBlocks("a", "ab.", "ac.")
	for view := uint64(1); view < nextView; view++ {
		for _, signer := range []int{1, 2, 3} {
			c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: c.signSkip(signer, view)})
		}
	}
	require.Equal(t, uint64(nextView), c.members[0].View())
	require.True(t, slices.ContainsFunc(c.members[0].sent, func(sent *peerpb.PeerMessage) bool {
		return len(sent.Complaints) > 0 && sent.Complaints[0].View == nextView
	}))
}

// The faulty manager names an early block in its closing vote. Only the successor holds that block.
func TestLockOnAnUnjustifiedBlockIsNotUsed(t *testing.T) {
	c, early := newEarlyBlockCluster(t)
	c.members[successor].SetVoting(false)
	for _, vote := range []*peerpb.Vote{c.members[faulty].signer.SignViewChange(successor, early[0].Header), c.signSkip(0, successor), c.signSkip(3, successor)} {
		c.deliverNow(faulty, successor, &peerpb.PeerMessage{Vote: vote})
	}
	require.Len(t, c.members[successor].ListLockedBlocks(successor), 1)
	require.Equal(t, uint64(1), c.members[successor].View())
}

func TestSuccessorThatRestartsAfterAnEarlyBlockProposesNoOther(t *testing.T) {
	c, _ := newEarlyBlockCluster(t)
	c.restartMember(successor)
	c.requireCommit(time.Second, honest...)
	c.requireNoHonestSuspect()
	require.Greater(t, c.members[0].View(), uint64(successor))
}

func TestEarlyBlockFromBeforeARejoinDoesNotCauseAnother(t *testing.T) {
	c, early := newEarlyBlockCluster(t)
	signer, reply := c.members[successor].signer, &peerpb.StartupReply{Proposal: early[0].Header}
	require.True(t, consensus.ProvesStaleLog(signer, &peerpb.SigningHistory{}, reply))
	require.False(t, consensus.ProvesStaleLog(signer, &peerpb.SigningHistory{Floor: 1}, reply))
}
