package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

const millisecond = time.Millisecond

// referenceMatrix ranks the managers 2, 1, 0 and 3.
var referenceMatrix = roundtrip.Matrix{20_000, 40_000, 60_000, 30_000, 50_000, 35_000}

// fixture is the policy of one manager with a clock.
type fixture struct {
	*Policy
	now  time.Time
	head *Block
}

func newFixture(self int) *fixture {
	f := &fixture{Policy: New(self, DefaultMaxTimeout), now: time.Unix(1e9, 0), head: &Block{}}
	f.SetCertifiedRoundTrips(referenceMatrix)
	for peer := range certificate.ManagerCount {
		f.SetConnected(peer, true)
	}
	f.advanceTime(0)
	return f
}

// advanceTime moves the clock, and keeps all peers available.
func (f *fixture) advanceTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	for peer := range certificate.ManagerCount {
		f.RecordPing(f.now, peer, true)
	}
}

func (f *fixture) startTerm(leader int) {
	f.EnterView(f.now, leader, false)
	f.RecordVote(f.now, true)
	f.StartTerm(f.now)
}

func (f *fixture) deposeLeader(leader int, complainers ...int) {
	f.startTerm(leader)
	f.advanceTime(time.Second)
	f.leaveView(complainers...)
}

func (f *fixture) leaveView(complainers ...int) {
	var hasComplained [certificate.ManagerCount]bool
	for _, complainer := range complainers {
		hasComplained[complainer] = true
	}
	f.LeaveView(f.now, hasComplained, len(complainers) > 0)
}

// executeBlock executes a block that arrives now, and advances the clock by cost.
func (f *fixture) executeBlock(workSentAt time.Time, cost time.Duration, execution Execution) *Block {
	block := &Block{ArrivedAt: f.now, WorkSentAt: workSentAt}
	f.RecordExecution(f.now, block, f.head, execution)
	f.advanceTime(cost)
	f.Resume(f.now, time.Time{})
	f.head = block
	return block
}

// respondLate sends the leader work, which comes back lateness after its deadline and commits.
func (f *fixture) respondLate(lateness time.Duration) {
	sentAt := f.now
	f.advanceTime(f.getBlockDelay(0, 0) + lateness)
	f.RecordCommit(f.now, f.executeBlock(sentAt, 0, Execution{}), f.now, f.now)
}

// countLateResponses returns how many responses with lateness cause a complaint, up to 1,000.
func (f *fixture) countLateResponses(lateness time.Duration) (count int) {
	for ; !f.HasLeaderFailed() && count < 1000; count++ {
		f.respondLate(lateness)
	}
	return count
}

// measureTimeout runs the timers, and returns after how long the manager complains.
func (f *fixture) measureTimeout(progress Progress) time.Duration {
	for start := f.now; ; {
		hasFailed, wakeAt := f.CheckLeader(f.now, &progress)
		if hasFailed || wakeAt.IsZero() {
			return f.now.Sub(start)
		}
		f.advanceTime(wakeAt.Sub(f.now))
	}
}

func (f *fixture) awaitWork() Progress {
	return Progress{Head: f.head, HasWork: true, WorkSentAt: f.now}
}

func requireMilliseconds(t *testing.T, expected float64, actual time.Duration) {
	t.Helper()
	require.InDelta(t, expected, actual.Seconds()*1000, 0.5)
}

// These are the round trip from manager 0 to manager 2, the block interval and the margin, and then the stall timeout.
const blockDelayMs, blockTimeoutMs = 40 + 2.8 + 1, blockDelayMs + 45

func TestTimeoutFollowsTheCertifiedRoundTrip(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	for range sampleCount {
		f.RecordRoundTrip(f.now, 2, 500*millisecond)
	}
	requireMilliseconds(t, blockTimeoutMs, f.measureTimeout(f.awaitWork()))
}

func TestJitterOfOtherLinksLengthensTheDeadlineButOnePauseDoesNot(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	f.RecordRoundTrip(f.now, 1, 3*time.Second)
	requireMilliseconds(t, blockTimeoutMs, f.GetTimeout(0))
	for range outlierCount + 1 {
		f.RecordRoundTrip(f.now, 3, 70*millisecond)
		f.RecordSync(f.now, 2*millisecond)
	}
	requireMilliseconds(t, blockTimeoutMs+15+3, f.GetTimeout(0))
}

func TestOverdueTimeAddsUpAndFades(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	require.Equal(t, 1000, f.countLateResponses(0))
	for range 10 {
		f.respondLate(10 * millisecond)
	}
	f.advanceTime(10 * memory)
	require.Equal(t, 12, f.countLateResponses(10*millisecond))
}

func TestOneDelayOfAnotherManagerExcusesOverdueTimeButNoStall(t *testing.T) {
	newDelayedFixture := func(peer int) *fixture {
		f := newFixture(0)
		f.startTerm(2)
		f.delayProbes(peer, 1, 100*millisecond)
		return f
	}
	require.Equal(t, 6, newDelayedFixture(2).countSparseDelays(), "after a delay of the leader's own link")
	require.Equal(t, 26, newDelayedFixture(1).countSparseDelays())
	require.Equal(t, 1, newDelayedFixture(1).countLateResponses(stallTimeout+millisecond))
}

func TestOwnPauseIsNotChargedToTheLeader(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	progress := f.awaitWork()
	_, wakeAt := f.CheckLeader(f.now, &progress)
	f.advanceTime(500 * millisecond)
	f.Resume(f.now, wakeAt)
	hasFailed, wakeAt := f.CheckLeader(f.now, &progress)
	require.False(t, hasFailed)
	require.Equal(t, stallTimeout, wakeAt.Sub(f.now))
	f.RecordCommit(f.now, f.executeBlock(progress.WorkSentAt, 0, Execution{}), f.now, f.now)
	require.False(t, f.HasLeaderFailed())
}

func TestOnlyWorkThatTheLeaderCannotChooseLengthensItsDeadline(t *testing.T) {
	for expectedMs, execution := range map[float64]Execution{
		blockTimeoutMs - 2.8 + 30: {}, blockTimeoutMs: {LeaderCost: 6 * millisecond, ValidationCost: 4 * millisecond},
	} {
		f := newFixture(0)
		f.startTerm(2)
		f.executeBlock(time.Time{}, 10*millisecond, execution)
		requireMilliseconds(t, expectedMs, f.measureTimeout(f.awaitWork()))
	}
}

func TestBurstsOfBlocksAndTheLeadersOwnReportsCountAsLate(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	for range 11 {
		f.executeBlock(time.Time{}, 0, Execution{})
	}
	requireMilliseconds(t, 9.4, f.head.chargedUntil.Sub(f.now))
	f.advanceTime(time.Second)
	require.Equal(t, 5*millisecond, f.executeBlock(time.Time{}, 0, Execution{LeaderCost: 5 * millisecond}).chargedUntil.Sub(f.now))
}

func TestFirstBlockGetsTheTimeToFetchABaseThatWasNotEchoed(t *testing.T) {
	for expectedMs, prepare := range map[float64]func(*fixture){
		blockTimeoutMs:      func(f *fixture) { f.EnterView(f.now, 2, false) },
		blockTimeoutMs + 60: func(f *fixture) { f.EnterView(f.now, 2, true) },
		blockTimeoutMs + 80: func(f *fixture) {
			f.executeBlock(time.Time{}, 0, Execution{TransferTime: 20 * millisecond})
			f.EnterView(f.now, 2, false)
		},
	} {
		f := newFixture(0)
		prepare(f)
		requireMilliseconds(t, expectedMs, f.measureTimeout(Progress{Head: f.head, IsFirstBlockMissing: true}))
	}
}

func TestTimeoutDoublesWithEachViewWithoutACommit(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	require.InDelta(t, 4*blockTimeoutMs, f.GetTimeout(2).Seconds()*1000, 1, "after two views without a commit")
	require.Equal(t, DefaultMaxTimeout, f.GetTimeout(1<<40))
}

func TestCommitTimeoutHasNoCapWhileAFollowerIsUnavailable(t *testing.T) {
	for _, isConnected := range []bool{true, false} {
		f := newFixture(0)
		f.startTerm(2)
		f.SetConnected(3, isConnected)
		timeout := f.measureTimeout(Progress{HasUncommittedVote: true, FailedViewCount: 8})
		require.Equal(t, isConnected, timeout == DefaultMaxTimeout)
		require.GreaterOrEqual(t, timeout, DefaultMaxTimeout)
	}
}

func TestOnlyUnavailableLeaderFailsAtOnce(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	f.SetConnected(2, false)
	f.SetConnected(3, false)
	hasFailed, _ := f.CheckLeader(f.now, &Progress{})
	require.False(t, hasFailed, "while the fault may be local")
	f.SetConnected(3, true)
	hasFailed, _ = f.CheckLeader(f.now, &Progress{})
	require.True(t, hasFailed)
}

func TestSuccessorIsTheNearestThatIsNotExcluded(t *testing.T) {
	f := newFixture(2)
	chooseSuccessor := func() int {
		f.startTerm(2)
		successor := f.ChooseSuccessor(f.now)
		f.startTerm(successor)
		return successor
	}
	require.Equal(t, 1, chooseSuccessor())
	f.deposeLeader(1, 0, 3)
	require.Equal(t, 0, chooseSuccessor())
	f.deposeLeader(0, 1, 3)
	require.Equal(t, 3, chooseSuccessor())
	f.SetCertifiedRoundTrips(roundtrip.Matrix{20_000, 40_000, 200_000, 30_000, 200_000, 200_000})
	require.Equal(t, 1, chooseSuccessor(), "if the last manager is too distant")
	f.SetCertifiedRoundTrips(referenceMatrix)
	f.deposeLeader(1, 0, 3)
	f.advanceTime(memory)
	require.Equal(t, 1, chooseSuccessor(), "after the exclusions")
	f.SetConnected(1, false)
	require.Equal(t, 0, chooseSuccessor())
}

func TestSuccessorThatSkipsItsOwnViewIsExcluded(t *testing.T) {
	f := newFixture(2)
	f.startTerm(2)
	successor := f.ChooseSuccessor(f.now)
	f.startTerm(2)
	require.True(t, f.IsExcluded(f.now, successor))
}

func TestLateChoiceOfASuccessorIsNotSupportedAndExcludesNobody(t *testing.T) {
	f := newFixture(0)
	f.startTerm(1)
	require.True(t, f.MayChooseSuccessor(f.now))
	f.advanceTime(shortTerm / 2)
	require.False(t, f.MayChooseSuccessor(f.now))
	f.startTerm(2)
	f.advanceTime(80 * millisecond)
	f.leaveView(1, 3)
	require.False(t, f.IsExcluded(f.now, 2))
}

func TestLeaderThatEndsItsTermEarlyIsExcluded(t *testing.T) {
	for _, test := range []struct {
		leader               int
		length               time.Duration
		hasNonce, isExcluded bool
	}{
		{2, FullTerm, false, false}, {2, shortTerm, false, true}, {3, shortTerm, false, false},
		{2, shortTerm, true, false}, {2, shortTerm / 2, true, true},
	} {
		f := newFixture(0)
		f.startTerm(test.leader)
		f.advanceTime(test.length)
		f.RecordLastBlock(f.now, test.hasNonce)
		require.Equal(t, test.isExcluded, f.IsExcluded(f.now, test.leader), "%+v", test)
	}
}

func TestLeaderThatOverrunsItsTermFails(t *testing.T) {
	for leader, length := range map[int]time.Duration{2: FullTerm, 3: shortTerm} {
		f := newFixture(0)
		f.startTerm(leader)
		require.Equal(t, length+termTolerance+stallTimeout, f.measureTimeout(Progress{Head: f.head, IsRejoinWaiting: true}))
	}
}

func TestEchoGoesToAPeerThatRequestsBlocksAndToAllAtTheEndOfATerm(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	for range outlierCount + 1 {
		require.False(t, f.NeedsEcho(f.now, 3))
		f.RecordBlockRequest(f.now, 3)
	}
	f.startTerm(1)
	require.True(t, f.NeedsEcho(f.now, 3))
	require.False(t, f.NeedsEcho(f.now, 2))
	f.advanceTime(FullTerm - termTolerance)
	require.True(t, f.NeedsEcho(f.now, 2))
}

func TestLeaderProposesLessOftenWhileCommitsAreLate(t *testing.T) {
	for _, test := range []struct {
		commitDelay, cost time.Duration
		isSaturated       bool
		expectedMs        float64
	}{
		{0, 0, false, 2.8}, {320 * millisecond, 0, false, 10},
		{0, 5 * millisecond, false, 2.8}, {60 * millisecond, 15 * millisecond, false, 15 + 7.5},
		{100 * millisecond, 2 * millisecond, false, 2 + 4}, {50 * millisecond, 15 * millisecond, true, 2.8},
		{100 * millisecond, 15 * millisecond, true, 15 + 12.5},
	} {
		f := newFixture(2)
		f.startTerm(2)
		f.RecordProposal(f.now)
		f.advanceTime(test.commitDelay)
		proposedAt := f.now
		f.RecordProposal(f.now)
		f.executeBlock(time.Time{}, test.cost, Execution{IsSaturated: test.isSaturated})
		requireMilliseconds(t, test.expectedMs, f.GetNextProposalTime().Sub(proposedAt))
	}
}

func TestProbeAcceptsOnlyItsOutstandingNonce(t *testing.T) {
	var probe Probe
	start, nonce := time.Unix(1e9, 0), uint64(0)
	drawNonce := func() uint64 { nonce++; return nonce }
	require.Equal(t, uint64(1), probe.Start(start, drawNonce))
	require.Zero(t, probe.Start(start.Add(pingTimeout/2), drawNonce))
	_, isValid := probe.Finish(start, 2)
	require.False(t, isValid)
	roundTrip, _ := probe.Finish(start.Add(millisecond), 1)
	require.Equal(t, millisecond, roundTrip)
	_, isValid = probe.Finish(start, 1)
	require.False(t, isValid, "a repeated nonce")
}
