package leadership

import (
	"slices"
	"testing"
	"time"
)

// fixture is the policy of manager 1 on the reference network, where managers 1 and 2 are the nearest.
type fixture struct {
	*Policy
	now          time.Time
	roundTripsMs [4][4]uint32
}

func newFixture() *fixture {
	f := &fixture{New(1, DefaultMaxTimeout), time.Unix(1e9, 0), [4][4]uint32{{0, 20, 40, 60}, {20, 0, 30, 50}, {40, 30, 0, 35}, {60, 50, 35, 0}}}
	f.exchangePings(time.Second)
	return f
}

func (f *fixture) exchangePings(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); {
		f.now = f.now.Add(100 * time.Millisecond)
		for _, peer := range []int{0, 2, 3} {
			row := f.roundTripsMs[peer]
			f.SetConnected(peer, true)
			f.RecordPing(f.now, peer, true, time.Duration(f.roundTripsMs[1][peer])*time.Millisecond)
			f.RecordReportedRoundTrips(peer, []uint32{row[0] * 1000, row[1] * 1000, row[2] * 1000, row[3] * 1000})
		}
	}
}

// runOwnTerm returns the length and the successor that the manager chooses.
func (f *fixture) runOwnTerm() (time.Duration, int) {
	f.StartTerm(f.now, 1)
	f.exchangePings(time.Second)
	return f.GetOwnTerm(f.now), f.GetOwnSuccessor(f.now)
}

// countResponsesUntilComplaint records responses of manager 2 that each take responseTime, at most 100.
func (f *fixture) countResponsesUntilComplaint(responseTime time.Duration) (count int) {
	for isSlow := false; !isSlow && count < 100; count++ {
		f.exchangePings(100 * time.Millisecond)
		isSlow = f.RecordResponse(f.now, 2, f.now.Add(-responseTime), f.now)
	}
	return count
}

func TestDistantManagersAreTriedAgain(t *testing.T) {
	f := newFixture()
	var successors []int
	for range 5 {
		_, successor := f.runOwnTerm()
		successors = append(successors, successor)
		if f.StartTerm(f.now, successor); len(successors) == 2 {
			f.exchangePings(minTrialInterval)
		}
	}
	if expected := []int{2, 2, 3, 0, 2}; !slices.Equal(successors, expected) {
		t.Errorf("the successors are %v, expected %v", successors, expected)
	}
}

func TestFalseReportsShortenOneTermAndNoRunningOne(t *testing.T) {
	f := newFixture()
	f.runOwnTerm()
	f.roundTripsMs[3][1] = 500
	f.exchangePings(time.Second)
	running := f.GetOwnTerm(f.now)
	second, _ := f.runOwnTerm()
	if third, _ := f.runOwnTerm(); running != fullTerm || second != shortTerm || third != fullTerm {
		t.Errorf("the terms last %v, %v and %v, expected only the second to be short", running, second, third)
	}
}

func TestLeaderIsHeldToTheRoundTripForWhichItWasChosen(t *testing.T) {
	f := newFixture()
	f.runOwnTerm()
	f.roundTripsMs[1][2] = 70
	f.exchangePings(8 * time.Second)
	f.StartTerm(f.now, 2)
	if count := f.countResponsesUntilComplaint(32 * time.Millisecond); count != 100 {
		t.Errorf("%d timely responses caused a complaint", count)
	}
	if count := f.countResponsesUntilComplaint(70 * time.Millisecond); count != 4 {
		t.Errorf("the complaint came after %d responses that were 37 ms overdue, expected 4", count)
	}
}

func TestExclusionGrowsToItsCap(t *testing.T) {
	f := newFixture()
	for _, expected := range []time.Duration{time.Minute, 3 * time.Minute, 5 * time.Minute, 5 * time.Minute} {
		deposedAt := f.now
		for f.RecordDeposition(f.now, 2, false); f.IsExcluded(f.now, 2); {
			f.exchangePings(time.Second)
		}
		if exclusion := f.now.Sub(deposedAt); exclusion != expected {
			t.Errorf("the exclusion lasted %v, expected %v", exclusion, expected)
		}
	}
}
