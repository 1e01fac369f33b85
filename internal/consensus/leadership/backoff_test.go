package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newRaisedFixture returns a policy whose limits have reached their maximum.
func newRaisedFixture(t *testing.T) *fixture {
	f := newFixture(0)
	for count := range 20 {
		f.deposeLeader(1+count%2, 0, 3)
	}
	require.Equal(t, DefaultMaxTimeout, f.GetTimeout(0))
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

func TestOneTermWithinTheOrdinaryLimitsEndsTheBackoff(t *testing.T) {
	f := newRaisedFixture(t)
	require.GreaterOrEqual(t, f.runTerm(2, 0), FullTerm)
	requireMilliseconds(t, blockTimeoutMs, f.GetTimeout(0))
}

func TestBackoffEndsAfterAFewTermsHoweverManyHaveFailed(t *testing.T) {
	f := newRaisedFixture(t)
	for range maxFailedTerms - 1 {
		f.runTerm(0, 0)
	}
	f.startTerm(2)
	requireMilliseconds(t, blockTimeoutMs, f.GetTimeout(0))
}

func TestRaisedLimitsShelterNoSlowLeaderUnlessAnotherWasSlowToo(t *testing.T) {
	f := newRaisedFixture(t)
	for range 2 {
		require.InDelta(t, minSlowTerm, f.runTerm(1, 50*millisecond), float64(100*millisecond))
	}
	require.Greater(t, f.runTerm(2, 50*millisecond), 3*minSlowTerm, "after a slow term of another manager")
}

// Manager 3 is faulty, and seconds each false alarm of manager 0. It then leads, and stalls.
func TestSecondedFalseAlarmsGiveTheFaultyManagerNoLongerTimeout(t *testing.T) {
	measureStall := func(f *fixture) time.Duration {
		f.startTerm(3)
		return f.measureTimeout(f.awaitWork())
	}
	ordinaryStall := measureStall(newFixture(0))
	require.Positive(t, ordinaryStall)
	require.LessOrEqual(t, measureStall(newRaisedFixture(t)), 2*ordinaryStall)
}
