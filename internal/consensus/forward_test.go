package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// backloggedLedger has more work to forward at every call.
type backloggedLedger struct {
	*ledger.Ledger
	searchCount int
}

func (l *backloggedLedger) ForwardWork(_ *ledger.State, _ uint64, now, _ time.Time) ([]byte, time.Time, bool) {
	l.searchCount++
	return []byte{1}, now, true
}

func TestSlowSearchesForWorkDoNotStarveExecution(t *testing.T) {
	const stepCount = 10
	c := newCluster(t)
	follower := c.members[0]
	backlogged := &backloggedLedger{Ledger: follower.ledger}
	follower.application = consensus.EraseTypes(backlogged)
	c.restartMember(0)
	block := c.proposeFirst(0).Block
	follower.Receive(c.GetTime(), faulty, &peerpb.PeerMessage{Epoch: 1, Block: block})

	hasVoted, now := false, c.GetTime()
	for range stepCount {
		now = now.Add(2 * consensus.ForwardInterval)
		output := follower.Step(now)
		hasVoted = hasVoted || output.Signed != nil
	}
	require.True(t, hasVoted, "the follower has not voted in %d steps", stepCount)
	require.Greater(t, backlogged.searchCount, stepCount/2, "forwarding must resume after the execution")
}
