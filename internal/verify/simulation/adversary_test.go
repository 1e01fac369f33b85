package simulation

import (
	"testing"
	"time"
)

// runStrategies runs each strategy in a scenario of its own. A nil strategy varies.
func runStrategies(t *testing.T, strategies map[string]*strategy, run func(*scenario)) {
	for name, fixed := range strategies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 0)
			s.checksResources = true
			added := s.addAdversary(managerZ)
			if fixed == nil {
				added.varyStrategy(20 * time.Second)
			} else {
				added.strategy, added.isStrategyFixed = *fixed, true
			}
			run(s)
			s.requireNoViolation()
			highest := s.checker.highest
			t.Logf("ended after %v in view %d at height %d, with peaks %v", s.Elapsed, highest.View, highest.Height, s.peaks)
		})
	}
}

func TestCommitsResumeAfterAnHourLongOutageBesideTheAdversary(t *testing.T) {
	t.Parallel()
	runStrategies(t, map[string]*strategy{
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
	runStrategies(t, map[string]*strategy{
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
