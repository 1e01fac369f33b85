package simulation

import (
	"fmt"
	"testing"
	"time"
)

// runAtBothLevels runs each strategy with sequential and with pipelined views. A nil strategy varies.
func runAtBothLevels(t *testing.T, strategies map[string]*strategy, run func(*scenario)) {
	for name, fixed := range strategies {
		for _, level := range []int{1, 2} {
			t.Run(fmt.Sprintf("%s at level %d", name, level), func(t *testing.T) {
				t.Parallel()
				s := newScenario(t, 0)
				if s.checksResources = true; level == 1 {
					s.useSequentialViews()
				}
				if added := s.addAdversary(managerZ); fixed == nil {
					added.varyStrategy(20 * time.Second)
				} else {
					added.strategy, added.isStrategyFixed = *fixed, true
				}
				run(s)
				s.requireNoViolation()
				t.Logf("ended after %v in view %d at height %d, with peaks %v", s.Elapsed, s.checker.highest.View, s.checker.highest.Height, s.peaks)
			})
		}
	}
}

func TestCommitsResumeAfterAnHourLongOutageBesideTheAdversary(t *testing.T) {
	t.Parallel()
	runAtBothLevels(t, map[string]*strategy{
		"varying strategies":            nil,
		"views end without a commit":    {complain: 1, skipsAll: true, hidesCommits: true},
		"a second manager seems absent": {complain: 1, close: 1, fork: 1, hidesCommits: true, claimsNotVoting: true},
		"false pings":                   {complain: 1, close: 1, fork: 1, hidesCommits: true, probeInterval: 200 * time.Millisecond},
		"forks and hidden locks":        {complain: 1, close: 1, certify: 1, fork: 1, serve: 0.5, hidesCommits: true},
		"commits reach only some peers": {complain: 1, close: 1, vote: 0.1, fork: 0.3, serve: 1, probeInterval: time.Second},
	}, func(s *scenario) { s.runOutage(s.machines[managerC], time.Hour) })
}

func TestFloodOfEveryMessageKindStaysWithinTheResourceBounds(t *testing.T) {
	t.Parallel()
	runAtBothLevels(t, map[string]*strategy{
		"flood": {complain: 1, close: 1, certify: 1, fork: 1, serve: 1, corrupt: 0.05, probeInterval: 500 * time.Microsecond},
	}, func(s *scenario) {
		s.startAllProcesses()
		s.startLoad(20*time.Millisecond, 20*time.Second)
		for range 20 {
			s.runFor(time.Second)
			s.checkStoredBytes()
		}
		s.checkLiveness()
	})
}
