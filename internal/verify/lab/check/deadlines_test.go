package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// addTimedCommands adds an acknowledged command every 100 ms from startMs until endMs. They are in no block, which
// violates other rules.
func (f *fixture) addTimedCommands(startMs, endMs, latencyMs int) {
	for dueMs := startMs; dueMs < endMs; dueMs += 100 {
		request := history.Request{Event: 1, Status: history.StatusApplied, Latency: clock.Time(latencyMs) * 1000}
		addRecord(f.replay, dueMs+latencyMs, history.Record{Command: &history.Command{Request: request, ID: history.ID(1000 + dueMs), Height: 2}})
	}
}

func TestSlowCommandsViolateTheirBoundUnlessSomethingElseExplainsThem(t *testing.T) {
	addAttack := func(f *fixture) {
		f.addFault(trace.ActionByzantine, "manager:2", 10_000, 20_000)
		f.addTimedCommands(11_000, 20_000, 4000)
	}
	for _, test := range []struct {
		name     string
		change   func(*fixture)
		expected []Rule
	}{
		{"trickle of receipts", func(f *fixture) {
			f.addTimedCommands(1000, 20_000, 50)
			f.addTimedCommands(1050, 1100, 12_000)
		}, []Rule{RuleCommandLatency}},
		{"late receipt after a later partition", func(f *fixture) {
			f.addTimedCommands(1000, 1100, 12_000)
			f.addFault(trace.ActionPartition, "region:a", 5000, 7000)
		}, nil},
		{"p99 of seconds beside a Byzantine manager", addAttack, []Rule{RuleByzantineLatency}},
		{"one short stall", func(f *fixture) {
			f.addFault(trace.ActionByzantine, "manager:2", 10_000, 20_000)
			f.addTimedCommands(11_000, 12_500, 2000)
		}, nil},
		{"slow control", func(f *fixture) {
			addAttack(f)
			f.addTimedCommands(1000, 5000, 1000)
		}, nil},
		{"loaded machine", func(f *fixture) {
			addRecord(f.replay, 11_000, history.Record{Sample: &history.Sample{}})
			addRecord(f.replay, 12_500, history.Record{Sample: &history.Sample{}})
			addAttack(f)
		}, nil},
		{"second fault", func(f *fixture) {
			addAttack(f)
			f.addFault(trace.ActionKill, "workers:a-0", 10_000, 10_000)
		}, nil},
	} {
		f := newFixture(t)
		test.change(f)
		report := f.check(t)
		var violated []Rule
		for _, rule := range []Rule{RuleCommitGap, RuleCommandLatency, RuleByzantineLatency} {
			if report.ViolationCounts[rule] > 0 {
				violated = append(violated, rule)
			}
		}
		require.Equal(t, test.expected, violated, test.name)
	}
}

func TestRecoveredPanicIsAProcessFailure(t *testing.T) {
	f := newFixture(t)
	addRecord(f.managers[1], 59_600, history.Record{Sample: &history.Sample{Counters: []history.Counter{{Name: panicCounter, Value: 1}}}})
	require.Equal(t, map[Rule]int{RuleProcessFailure: 1}, f.check(t).ViolationCounts)
}
