package oracle

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// outcome says what became of a step.
type outcome int

const (
	outcomeApplied outcome = iota
	outcomeAppliedAfterRemedy
	outcomeRejected
	// outcomeSkipped means that the step found nothing to act on.
	outcomeSkipped
	outcomeCount
)

func (o outcome) isApplied() bool { return o == outcomeApplied || o == outcomeAppliedAfterRemedy }

func classifyResult(result *api.Result) outcome {
	switch {
	case result == nil:
		return outcomeSkipped
	case isApplied(result):
		return outcomeApplied
	}
	return outcomeRejected
}

const commandsEvent = "commands"

// Statistics counts what histories have done, which shows whether they are vacuous. It is not safe for concurrent use.
type Statistics struct {
	steps  map[string][outcomeCount]int
	events map[string]int
}

// NewStatistics returns empty counts.
func NewStatistics() *Statistics {
	return &Statistics{steps: map[string][outcomeCount]int{}, events: map[string]int{}}
}

func (s *Statistics) countEvent(name string) { s.events[name]++ }

func (s *Statistics) addSteps(name string, o outcome, count int) {
	counts := s.steps[name]
	counts[o] += count
	s.steps[name] = counts
}

// Add adds the counts of other to s.
func (s *Statistics) Add(other *Statistics) {
	for name, counts := range other.steps {
		for o, count := range counts {
			s.addSteps(name, outcome(o), count)
		}
	}
	for name, count := range other.events {
		s.events[name] += count
	}
}

// String returns a table of the outcomes of each kind of step, and then the counts of events.
func (s *Statistics) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-20s %9s %13s %9s %9s\n", "step", "applied", "after remedy", "rejected", "skipped")
	for _, name := range slices.Sorted(maps.Keys(s.steps)) {
		counts := s.steps[name]
		fmt.Fprintf(&text, "%-20s %9d %13d %9d %9d\n", name, counts[outcomeApplied], counts[outcomeAppliedAfterRemedy], counts[outcomeRejected], counts[outcomeSkipped])
	}
	for _, name := range slices.Sorted(maps.Keys(s.events)) {
		fmt.Fprintf(&text, "%9d %s\n", s.events[name], name)
	}
	return text.String()
}
