package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// newBackgroundCluster returns a cluster in which manager 0, a follower, executes each payload in the background.
func newBackgroundCluster(t *testing.T) (*cluster, *member) {
	c := newCluster(t)
	follower := c.members[0]
	follower.backgroundBytes = 1
	c.restartMember(0)
	c.exchangePings()
	c.exchangePings()
	return c, follower
}

func (c *cluster) waitForExecution(follower *member) {
	c.t.Helper()
	c.runUntil("the follower executes a block", time.Second, func() bool { return follower.execution != nil })
}

func (m *member) finishExecution() {
	m.execution.Run()
	m.execution = nil
	m.ConfirmExecuted()
}

func (m *member) countVotes() int {
	return len(slices.DeleteFunc(slices.Clone(m.sent), func(message *peerpb.PeerMessage) bool { return message.Vote == nil }))
}

func TestVoteAndCommitDoNotWaitForTheNextExecution(t *testing.T) {
	c, follower := newBackgroundCluster(t)
	c.runUntil("the first block commits", time.Second, func() bool { return len(follower.commits) > 0 })
	c.runLoad(6 * tick)
	c.waitForExecution(follower)
	follower.isDiskStalled = true
	follower.finishExecution()
	c.waitForExecution(follower)
	voteCount, journalLength, appliedCount := follower.countVotes(), len(follower.journal), follower.ledger.GetCommitted().Applied
	follower.isDiskStalled = false
	c.runTick()
	require.Equal(t, voteCount+1, follower.countVotes())
	c.runUntil("the follower commits the previous block", 4*latency, func() bool { return follower.ledger.GetCommitted().Applied > appliedCount })
	require.Len(t, follower.journal, journalLength, "the follower has signed during an execution")

	follower.finishExecution()
	c.runUntil("the follower commits every block", time.Second, func() bool { return follower.ledger.GetCommitted().Applied == c.submitted })
}

func TestBackgroundResultIsDiscardedAfterAJumpPastItsBlock(t *testing.T) {
	c, follower := newBackgroundCluster(t)
	c.requireCommit(time.Second, 1, 2, 3)
	c.requireCommit(time.Second, 1, 2, 3)
	require.NotNil(t, follower.execution)
	last := c.members[2].commits[len(c.members[2].commits)-1]
	follower.JumpTo(consensus.Root{Checkpoint: last.Checkpoint, Commit: last.Proof.Certificate, State: last.Execution.State})
	follower.finishExecution()
	c.submitCommand()
	c.waitForExecution(follower)
	follower.finishExecution()
	c.requireCommit(time.Second, 1, 2, 3)
	require.Equal(t, c.submitted-1, follower.ledger.GetCommitted().Applied)
}
