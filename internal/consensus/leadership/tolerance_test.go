package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// delayProbes lets count probes of peer return excess late, one in each period.
func (f *fixture) delayProbes(peer, count int, excess time.Duration) {
	for range count {
		f.RecordRoundTrip(f.now, peer, f.network.roundTrips[f.self][peer]+f.getBlockInterval(0)+deadlineMargin+excess)
		for range sampleCount {
			f.RecordRoundTrip(f.now, peer, f.network.roundTrips[f.self][peer])
		}
		f.advanceTime(delayPeriodLength)
	}
}

// countSparseDelays returns how many responses that are 20 ms late, two in each period, cause a complaint.
func (f *fixture) countSparseDelays() (count int) {
	for ; !f.HasLeaderFailed() && count < 100; count++ {
		f.advanceTime(delayPeriodLength / 2)
		f.respondLate(20 * millisecond)
	}
	return count
}

// stallLeader lets leader start a term and then fall silent, and returns after how long this manager complains.
func (f *fixture) stallLeader(leader int) time.Duration {
	f.startTerm(leader)
	f.advanceTime(delayPeriodLength)
	timeout := f.measureTimeout(f.awaitWork())
	f.leaveView(0, 3)
	return timeout
}

// The faulty manager needs only one honest complaint to depose the leader.
func TestOneRetransmissionCausesNoComplaint(t *testing.T) {
	for leader := 1; leader <= 3; leader++ {
		f := newFixture(0)
		f.startTerm(leader)
		f.respondLate(f.network.roundTrips[0][leader] + 5*millisecond)
		require.False(t, f.HasLeaderFailed(), "leader %d", leader)
	}
}

func TestRetransmissionTimeoutCausesNoComplaintOnceOtherLinksHaveHadTwo(t *testing.T) {
	const retransmissionTimeout = 200 * millisecond
	for _, test := range []struct {
		peer, count int
		hasFailed   bool
	}{{3, 1, true}, {3, 2, false}, {1, 10, true}} {
		f := newFixture(0)
		f.startTerm(1)
		f.delayProbes(test.peer, test.count, retransmissionTimeout)
		f.respondLate(retransmissionTimeout)
		require.Equal(t, test.hasFailed, f.HasLeaderFailed(), "%+v", test)
	}
}

func TestOnePauseOfThisManagerRaisesNoTimeoutButTwoDo(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	for _, expected := range []time.Duration{0, toleranceFactor * 100 * millisecond} {
		f.Resume(f.now, f.now.Add(-100*millisecond))
		f.advanceTime(delayPeriodLength)
		requireMilliseconds(t, blockTimeoutMs+expected.Seconds()*1000, f.GetTimeout(0))
	}
}

func TestLongDelaysSoonExcuseLittleAndNothingAfterAMinute(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	f.delayProbes(1, 10, 3*time.Second)
	require.Equal(t, DefaultMaxTimeout, f.GetTimeout(0))
	f.advanceTime(18 * time.Second)
	requireMilliseconds(t, blockTimeoutMs+(toleranceFactor*300*millisecond).Seconds()*1000, f.GetTimeout(0))
	f.advanceTime(memory - 18*time.Second)
	requireMilliseconds(t, blockTimeoutMs, f.GetTimeout(0))
}

// Delays that no probe shows must not depose leaders for ever.
func TestTimeoutsRiseWhileSeveralLeadersFailButNotForOne(t *testing.T) {
	f := newFixture(0)
	for range 10 {
		requireMilliseconds(t, blockTimeoutMs, f.stallLeader(2))
	}
	var timeout time.Duration
	for index := range 16 {
		timeout = f.stallLeader(1 + index%2)
	}
	require.Greater(t, timeout, 500*millisecond)
}

// Manager 3 is faulty, and seconds each false alarm of manager 0. It then leads, and stalls.
func TestSecondedFalseAlarmsGiveTheFaultyManagerOnlyWhatHonestLeadersNeeded(t *testing.T) {
	const lateness = 60 * millisecond
	f := newFixture(0)
	ordinaryTimeout := newFixture(0).stallLeader(3)
	for count := range 20 {
		f.startTerm(1 + count%2)
		f.advanceTime(delayPeriodLength)
		f.respondLate(lateness)
		f.leaveView(0, 3)
	}
	require.InDelta(t, ordinaryTimeout+toleranceFactor*lateness, f.stallLeader(3), float64(millisecond))
}

func TestSecondedComplaintsWithoutADelayGiveTheFaultyManagerNoLongerTimeout(t *testing.T) {
	f := newFixture(0)
	for count := range 20 {
		f.deposeLeader(1+count%2, 0, 3)
	}
	require.Equal(t, newFixture(0).stallLeader(3), f.stallLeader(3))
}

// newRaisedFixture returns a policy whose timeouts have risen, because managers 1 and 2 have stalled in 30 terms.
func newRaisedFixture(t *testing.T) *fixture {
	f := newFixture(0)
	for count := range 30 {
		f.stallLeader(1 + count%2)
	}
	require.Greater(t, f.GetTimeout(0), time.Second)
	return f
}

// runTerm lets leader respond with lateness, and returns for how long it has led.
func (f *fixture) runTerm(leader int, lateness time.Duration) time.Duration {
	f.startTerm(leader)
	start := f.now
	for !f.HasLeaderFailed() && f.now.Sub(start) < FullTerm {
		f.respondLate(lateness)
	}
	if f.HasLeaderFailed() {
		f.leaveView(0, 3)
	} else {
		f.leaveView()
	}
	return f.now.Sub(start)
}

func TestRaisedTimeoutsFallInEachTermAndEndAfterAMinute(t *testing.T) {
	f := newRaisedFixture(t)
	for start := f.now; f.now.Sub(start) < memory; {
		previousTimeout := f.GetTimeout(0)
		require.GreaterOrEqual(t, f.runTerm(2, 0), FullTerm)
		require.LessOrEqual(t, f.GetTimeout(0), min(previousTimeout, 800*millisecond))
	}
	requireMilliseconds(t, blockTimeoutMs, f.GetTimeout(0))
}

func TestRaisedTimeoutsShelterNoSlowLeader(t *testing.T) {
	f := newRaisedFixture(t)
	for range 2 {
		require.Less(t, f.runTerm(3, 50*millisecond), delayPeriodLength/2)
	}
}

func TestLateFirstBlocksOfItsSuccessorGiveALeaderNoTolerance(t *testing.T) {
	f := newFixture(0)
	for range 5 {
		f.EnterView(f.now, 1, false)
		f.measureTimeout(Progress{Head: f.head, IsFirstBlockMissing: true})
		f.advanceTime(delayPeriodLength)
	}
	f.startTerm(2)
	requireMilliseconds(t, blockTimeoutMs, f.GetTimeout(0))
}

func TestStallsOfOthersShelterNoLeaderThatIsAlwaysLate(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	f.delayProbes(1, 30, 100*millisecond)
	start := f.now
	f.countLateResponses(50 * millisecond)
	require.Less(t, f.now.Sub(start), delayPeriodLength)
}

func TestOverdueTimeMayGrowWithThatOfAnotherLeader(t *testing.T) {
	f := newFixture(0)
	f.startTerm(1)
	require.Equal(t, 6, f.countSparseDelays())
	f.startTerm(2)
	require.Equal(t, 30, f.countSparseDelays())
}

// Manager 3 is faulty. While manager 2 restarts, it withholds its votes, and lengthens the timeouts with late probes.
func TestCommitTimeoutsDuringAnOutageGiveTheFaultyManagerNoTolerance(t *testing.T) {
	f := newFixture(0)
	f.startTerm(1)
	f.delayProbes(3, 2, 500*millisecond)
	f.SetConnected(2, false)
	for range 2 {
		f.startTerm(1)
		f.advanceTime(delayPeriodLength)
		f.RecordVote(f.now, true)
		require.Greater(t, f.measureTimeout(Progress{HasUncommittedVote: true}), time.Second)
		f.leaveView(0, 3)
	}
	f.SetConnected(2, true)
	require.Equal(t, newFixture(0).stallLeader(3), f.stallLeader(3))
}
