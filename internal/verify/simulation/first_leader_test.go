package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Z leads the first view of each epoch. Its new streams take longer than a follower waits for a block.
func TestFollowersWaitForTheirHandshakesWithTheFirstLeaderOfAnEpoch(t *testing.T) {
	const handshakeDuration = 200 * time.Millisecond
	s := newScenario(t, 0)
	s.prepareLearner()
	s.startLoad(5*time.Millisecond, 2*time.Second)
	s.runFor(time.Second)
	s.submitReconfiguration(s.machines[learner], managerC)
	s.waitUntil("Z has entered epoch 2", livenessBound, func() bool {
		return s.machines[managerZ].running.status.Trust.Current().Epoch() == 2
	})
	complaintCount := 0
	s.network.filter = func(_, _ *machine, message *peerpb.PeerMessage) bool {
		if message.Epoch == 2 {
			complaintCount += len(message.Complaints)
		}
		return true
	}
	s.setPartitioned(true, managerZ, managerA, managerB, learner)
	s.runFor(handshakeDuration)
	s.setPartitioned(false, managerZ, managerA, managerB, learner)
	s.submitCommand()
	s.waitUntilApplied(livenessBound, managerA, managerZ, managerB, learner)
	require.Zero(t, complaintCount, "complaints in epoch 2")
}
