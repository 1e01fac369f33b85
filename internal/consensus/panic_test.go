package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// panickingLedger panics in each block with a payload, while isPanicking is set.
type panickingLedger struct {
	*ledger.Ledger
	isPanicking bool
	panicCount  int
}

func (l *panickingLedger) Execute(parent *ledger.State, managers *certificate.Managers, height uint64, payload []byte) (ledger.Execution, error) {
	if l.isPanicking && len(payload) > 0 {
		l.panicCount++
		return ledger.Execution{}, consensus.ErrPanicked
	}
	return l.Ledger.Execute(parent, managers, height, payload)
}

func (c *cluster) injectPanics(index int) *panickingLedger {
	panicking := &panickingLedger{Ledger: c.members[index].ledger, isPanicking: true}
	c.members[index].application = consensus.EraseTypes(panicking)
	c.restartMember(index)
	return panicking
}

func TestPanicEndsTheViewWithoutAVoteOrAnAccusation(t *testing.T) {
	c := newCluster(t)
	ledgers := map[int]*panickingLedger{}
	for _, index := range honest {
		ledgers[index] = c.injectPanics(index)
	}
	c.exchangePings()
	c.exchangePings()
	c.submitCommand()
	c.runUntil("three views have ended", 10*time.Second, func() bool { return c.members[0].View() > 3 })
	for index, panicking := range ledgers {
		require.Zero(t, panicking.GetCommitted().Applied)
		require.Equal(t, -1, c.findSuspect(index))
		require.Positive(t, panicking.panicCount)
		require.Less(t, panicking.panicCount, 10)
		panicking.isPanicking = false
	}
	c.requireCommit(10*time.Second, 0, 1, 2, 3)
}

// The votes of the two other followers lock the block, so the next view needs the third follower to execute it.
func TestLockedBlockIsExecutedAgainAfterAPanic(t *testing.T) {
	c := newSoleBlockCluster(t)
	panicking := c.injectPanics(0)
	c.sendMessage(faulty, &peerpb.PeerMessage{Block: c.proposeFirst(0).Block}, 0, honest...)
	c.runUntil("a follower has entered the next view", time.Second, func() bool { return c.members[2].View() > 1 })
	require.Equal(t, 1, panicking.panicCount)
	panicking.isPanicking = false
	c.requireCommit(10*time.Second, honest...)
}

func TestPanicInAFinalBlockIsNoDivergence(t *testing.T) {
	c := newCluster(t)
	c.injectPanics(0)
	first, affected := c.proposeFirst(0), c.members[0]
	c.deliverNow(faulty, 0, &peerpb.PeerMessage{Block: first.Block})
	for signer := 1; signer < certificate.ManagerCount; signer++ {
		affected.Receive(c.GetTime(), signer, &peerpb.PeerMessage{Epoch: 1, Vote: c.signVote(signer, first)})
	}
	var failure error
	for step := 0; step < 10 && failure == nil; step++ {
		failure = affected.Step(c.GetTime()).Failure
	}
	require.ErrorIs(t, failure, consensus.ErrPanicked)
	require.NotErrorIs(t, failure, consensus.ErrDiverged)
}
