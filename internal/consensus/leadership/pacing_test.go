package leadership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Manager 3 is faulty. It withdraws its claim just before each round of this follower's pings.
func TestClaimOfALagThatIsWithdrawnBetweenTwoPingsIsRelayed(t *testing.T) {
	const leader, faulty, blockCount = 2, 3, 100
	f := newFixture(0)
	f.startTerm(leader)
	f.RecordBacklog(faulty, blockCount, 0)
	f.executeBlock(f.now, 6*millisecond, Execution{})
	require.True(t, f.GetNextExecutionTime().After(f.now), "the follower does not pause")
	f.RecordBacklog(faulty, 0, 0)
	for _, expected := range []uint64{blockCount, 0} {
		for _, recipient := range []int{faulty, leader} {
			require.EqualValues(t, expected, f.TakeClaimedBacklog(f.now, recipient), "recipient %d", recipient)
		}
	}
	f.RecordBacklog(leader, blockCount, blockCount)
	require.Zero(t, f.TakeClaimedBacklog(f.now, leader), "the leader's claim circulates")
}
