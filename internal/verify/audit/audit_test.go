package main

import (
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

const shortFilter = `^(wipe\+equivocate|censor|forge-orders|stale-read|kill-two|restart-everything|replace\+.*)$`

// TestPromisesHoldAndEachCheckDetectsCorruption records a short run, which must pass. It then corrupts copies of the record.
func TestPromisesHoldAndEachCheckDetectsCorruption(t *testing.T) {
	directory := t.TempDir()
	programs, err := findBinaries(t.Context(), "", t.TempDir())
	require.NoError(t, err)
	observed, err := recordRun(t.Context(), runOptions{
		binaries: programs, directory: directory, seed: 1, filter: regexp.MustCompile(shortFilter), progress: t.Output(),
		maxRoundTrip: defaultMaxRoundTrip,
	})
	require.NoError(t, err)
	require.NoError(t, printVerdict(t.Output(), observed))
	path := filepath.Join(directory, "record.json")
	require.NoError(t, observed.save(path))
	loaded, err := loadRecord(path)
	require.NoError(t, err)
	if violations := checkRecord(cloneRecord(loaded)); len(violations) > 0 {
		t.Fatalf("the saved record has violations: %v", violations)
	}
	for _, test := range corruptions {
		t.Run(test.name, func(t *testing.T) {
			corrupted := cloneRecord(loaded)
			test.corrupt(corrupted)
			selected := findLast(checks, func(candidate check) bool { return candidate.name == test.check })
			violations := selected.listViolations(corrupted, replayCommands(corrupted.Commands))
			if !slices.ContainsFunc(violations, func(message string) bool { return strings.Contains(message, test.expected) }) {
				t.Errorf("check %q reported %.300q, expected a message with %q", test.check, violations, test.expected)
			}
		})
	}
}

func cloneEach[T any](items []*T) []*T {
	clones := make([]*T, len(items))
	for index, item := range items {
		clones[index] = new(*item)
	}
	return clones
}

// cloneRecord copies all that a corruption changes.
func cloneRecord(original *record) *record {
	r := new(*original)
	r.Commands, r.Reads, r.Processes = cloneEach(r.Commands), cloneEach(r.Reads), cloneEach(r.Processes)
	r.Clocks, r.Faults, r.Events = slices.Clone(r.Clocks), slices.Clone(r.Faults), slices.Clone(r.Events)
	for _, sent := range r.Commands {
		sent.Result, sent.Receipt = sent.Result.CloneVT(), sent.Receipt.CloneVT()
	}
	final := findFinalRead(r)
	final.Services = maps.Clone(final.Services)
	return r
}

func TestEachCheckHasCorruption(t *testing.T) {
	for _, check := range checks {
		if !slices.ContainsFunc(corruptions, func(test corruption) bool { return test.check == check.name }) {
			t.Errorf("no corruption tests the check %q", check.name)
		}
	}
}

func TestRoundHasEachDocumentedBehavior(t *testing.T) {
	page, err := os.ReadFile("../../../docs/internals/byzantine.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## Behaviors\n")
	section, _, _ = strings.Cut(section, "\n## ")
	// The behavior strategy has no fixed actions.
	expected, actual := map[string]bool{"": true, "strategy": true}, map[string]bool{"strategy": true}
	for _, match := range regexp.MustCompile("(?m)^\\| `([a-z-]+)` \\|").FindAllStringSubmatch(section, -1) {
		expected[match[1]] = true
	}
	for _, drawn := range drawRound(rand.New(rand.NewPCG(1, 1)), true, regexp.MustCompile("")) {
		actual[drawn.behavior] = true
	}
	require.Equal(t, expected, actual)
	require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), append((&record{}).listInactiveBehaviors(), "", "strategy"))
}

func TestBehaviorIsInactiveWithoutItsOwnAction(t *testing.T) {
	inactive := (&record{Faults: []fault{
		{Step: "slow", Action: actionByzantine, ByzantineActions: []string{"false round trips", "withheld votes"}},
		{Step: "wipe+censor", Action: actionByzantine, ByzantineActions: []string{"censored commands"}},
	}}).listInactiveBehaviors()
	require.Subset(t, inactive, []string{"slow", behaviorCensorLarge})
	require.NotContains(t, inactive, behaviorCensor)
}

// corruption changes a valid record, so that check must report a message that contains expected.
type corruption struct {
	name, check, expected string
	corrupt               func(*record)
}

// addTaskEvent appends a task event that names cause, at the height of its result.
func addTaskEvent(r *record, cause *command) *api.Event {
	event := &api.Event{Height: cause.Result.Height, Signer: cause.Client, CommandId: cause.ID[:], Task: &api.TaskEvent{}}
	r.Events = append(r.Events, event)
	return event
}

func findLast[T any](items []T, matches func(T) bool) T {
	for _, item := range slices.Backward(items) {
		if matches(item) {
			return item
		}
	}
	panic("no item matches")
}

func findApplied(r *record, clientName string) *command {
	return findLast(r.Commands, func(c *command) bool {
		return c.Client == clientName && c.Status == client.StatusApplied && c.Receipt != nil &&
			c.Operations[0].Kind == operationDeploy && strings.HasPrefix(c.Operations[0].Service, "shared")
	})
}

func findFinalRead(r *record) *read {
	return findLast(r.Reads, func(observed *read) bool { return observed.Client == finalReader })
}

func findProcess(r *record, service string) *taskProcess {
	return findLast(r.Processes, func(p *taskProcess) bool { return p.Service == service && p.ExitAt == 0 })
}

func changeCheckpoint(c *command) {
	c.Receipt.Checkpoint.Certificate.Checkpoint[100] ^= 1
}

var corruptions = []corruption{
	{"one signer counted twice", "P1 receipts", "2 managers", func(r *record) {
		commit := findApplied(r, "session-0").Receipt.Checkpoint.Certificate
		commit.Signatures = append(commit.Signatures[:2], commit.Signatures[0])
	}},
	{"changed checkpoint", "P1 receipts", "0 managers", func(r *record) { changeCheckpoint(findApplied(r, "session-0")) }},
	{"receipt of another command", "P1 receipts", "another result", func(r *record) {
		findApplied(r, "session-0").Receipt = findApplied(r, "session-1").Receipt
	}},
	{"result outside the checkpoint", "P1 receipts", "Merkle", func(r *record) {
		sent := findApplied(r, "session-0")
		sent.Result.Message = "forged"
		sent.Receipt.Result = api.Encode(sent.Result)
	}},
	{"lost command", "P1 durability", "final state", func(r *record) {
		final := findFinalRead(r).Services
		state := final[getSharedService(0)]
		state.Version--
		final[getSharedService(0)] = state
	}},
	{"commit by two managers", "P1 quorum", "got a result", func(r *record) {
		sent := findApplied(r, "session-0")
		for index := range 2 {
			r.Faults = append(r.Faults, fault{Action: actionStop, Manager: index, StartAt: sent.SentAt - 1, EndAt: sent.ResolvedAt + 1})
		}
	}},
	{"extra process", "P2 starts", "no command explains", func(r *record) {
		extra := *findProcess(r, fixedService)
		extra.TaskID = 1 << 60
		r.Processes = append(r.Processes, &extra)
	}},
	{"start before its command", "P2 starts", "no command explains", func(r *record) {
		findProcess(r, fixedService).StartAt = r.Commands[0].SentAt - 1
	}},
	{"late start", "P2 starts", "no command explains", func(r *record) { findProcess(r, fixedService).StartAt = r.FinalAt + maxAssignmentDelay }},
	{"forged spec", "P2 starts", "no command explains", func(r *record) { findProcess(r, rollingService).Release = "forged" }},
	{"task that runs twice", "P2 starts", "twice", func(r *record) { r.Processes = append(r.Processes, r.Processes[0]) }},
	{"restart in place beside a quorum", "P2 starts", "twice", func(r *record) {
		crashed := findProcess(r, fixedService)
		restarted := *crashed
		crashed.CrashedAt, crashed.ExitAt, restarted.StartAt = r.FinalAt-1, r.FinalAt-1, r.FinalAt-1
		r.Processes = append(r.Processes, &restarted)
	}},
	{"stop without a command", "P2 stops", "no command explains", func(r *record) { findProcess(r, fixedService).ExitAt = r.LoadEnd }},
	{"process on another worker", "P2 final processes", "its certified", func(r *record) { findProcess(r, fixedService).Worker = "other" }},
	{"task without a process", "P2 final processes", "no process runs", func(r *record) { findProcess(r, fixedService).ExitAt = r.LoadEnd }},
	{"stale read", "P3 reads", "shows the state", func(r *record) { findFinalRead(r).Services = replayCommands(r.Commands)[0].after }},
	{"read of a future state", "P3 reads", "shows the state", func(r *record) {
		final := findFinalRead(r)
		final.StartAt, final.EndAt = r.LoadStart, r.LoadStart
	}},
	{"read of a state that never existed", "P3 reads", "after -1 commands", func(r *record) { delete(findFinalRead(r).Services, fixedService) }},
	{"two checkpoints for a height", "P4 agreement", "two checkpoints", func(r *record) {
		sent := findApplied(r, "session-0")
		fork := *sent
		fork.Receipt = sent.Receipt.CloneVT()
		fork.Receipt.Checkpoint.Ancestors = nil
		changeCheckpoint(&fork)
		r.Commands = append(r.Commands, &fork)
	}},
	{"command applied twice", "P4 results", "has the result", func(r *record) { findApplied(r, "session-0").Result.ServiceVersions[0]++ }},
	{"half-applied command", "P4 results", "expected RESULT_CODE_NOT_FOUND", func(r *record) {
		sent := findApplied(r, "session-0")
		sent.Operations = append(sent.Operations, operation{Kind: operationRemove, Service: absentService})
	}},
	{"reordered session", "P4 order", "sent earlier", func(r *record) { slices.Reverse(r.Commands) }},
	{"order against real time", "P4 order", "acknowledged at", func(r *record) { r.Commands[0].SentAt = r.FinalAt }},
	{"refused command that applied", "P4 audit trail", "no client has a result", func(r *record) {
		sent := findApplied(r, "session-0")
		sent.Status, sent.Result, sent.Receipt = client.StatusRefused, nil, nil
	}},
	{"second execution", "P4 audit trail", "but event", func(r *record) {
		repeated := r.Events[0].CloneVT()
		repeated.Height++
		r.Events = append(r.Events, repeated)
	}},
	{"second execution marked as a task event", "P4 audit trail", "but event", func(r *record) {
		repeated := r.Events[0].CloneVT()
		repeated.Height, repeated.Task = repeated.Height+1, &api.TaskEvent{}
		r.Events = append(r.Events, repeated)
	}},
	{"task event before its command", "P4 audit trail", "caused task event", func(r *record) {
		addTaskEvent(r, findApplied(r, "session-0")).Height--
	}},
	{"task event of a rejected command", "P4 audit trail", "caused task event", func(r *record) {
		addTaskEvent(r, findLast(r.Commands, func(sent *command) bool { return sent.Status == client.StatusRejected }))
	}},
	{"result without an event", "P4 audit trail", "has 0 events", func(r *record) { r.Events = r.Events[:len(r.Events)/2] }},
	{"unresolved command", "P5 outcomes", "still unknown", func(r *record) {
		sent := findApplied(r, "session-0")
		sent.Status, sent.Result = client.StatusUnknown, nil
	}},
	{"refusal after sending", "P5 outcomes", "refused after", func(r *record) {
		sent := findApplied(r, "session-0")
		sent.Status, sent.Result, sent.WasUnknown = client.StatusRefused, nil, true
	}},
	{"censored session", "P5 progress", "session-1 had no response", func(r *record) {
		r.Faults = []fault{{Action: actionByzantine, EndAt: r.LoadEnd}}
		r.Commands = slices.DeleteFunc(r.Commands, func(c *command) bool {
			return c.Client == "session-1" && c.ResolvedAt < r.LoadStart+maxCommitGap+time.Millisecond
		})
	}},
	{"eviction", "P6 status", "worker.down", func(r *record) { r.Events = append(r.Events, &api.Event{Action: "worker.down"}) }},
	{"forged failure", "P6 status", "showed the task", func(r *record) {
		r.FailedTasks = append(r.FailedTasks, &api.TaskInfo{Id: r.Processes[0].TaskID, State: api.TaskState_TASK_STATE_FAILED})
	}},
	{"time ahead", "P6 time", "cluster time was", func(r *record) { r.Clocks[len(r.Clocks)-1].TimeMs += time.Minute.Milliseconds() }},
	{"time that goes back", "P6 time", "went back", func(r *record) { r.Clocks[1].TimeMs = r.Clocks[0].TimeMs - 1 }},
	{"time that stands still", "P6 time", "cluster time was", func(r *record) {
		r.Faults = nil
		r.Clocks[len(r.Clocks)-1].TimeMs = r.Clocks[0].TimeMs
	}},
	{"secret on disk", "P6 secret", "holds the secret", func(r *record) { r.SecretFiles = []string{"manager1/data/log"} }},
	{"forged secret", "P6 secret", "has not the secret", func(r *record) { findProcess(r, rollingService).SecretDigest = hashSecret(nil) }},
	{"gap in the audit trail", "completeness", "follows event", func(r *record) { r.Events = slices.Delete(r.Events, 1, 2) }},
	{"no processes", "completeness", "0 processes", func(r *record) { r.Processes = nil }},
	{"crash", "completeness", "exited", func(r *record) { r.Failures = []string{"manager1 exited by itself"} }},
}

func TestCheckReadsRequiresMonotonicReads(t *testing.T) {
	// The command is in flight throughout both reads, so each read alone may show either state.
	deploy := &command{
		Operations: []operation{{Kind: operationDeploy, Service: "web", Token: "a"}},
		SentAt:     1, ResolvedAt: 100, Result: &api.Result{Height: 1},
	}
	present, absent := services{"web": {Version: 1, Replicas: 1, Token: "a"}}, services{}
	for _, test := range []struct {
		name          string
		first, second services
		secondStartAt time.Duration
		expectedCount int
	}{
		{"old then new", absent, present, 30, 0},
		{"new then old", present, absent, 30, 1},
		{"concurrent", present, absent, 15, 0},
	} {
		c := &checker{executions: replayCommands([]*command{deploy}), record: &record{Reads: []*read{
			{StartAt: 10, EndAt: 20, Services: test.first}, {StartAt: test.secondStartAt, EndAt: 40, Services: test.second},
		}}}
		if c.checkReads(); len(c.violations) != test.expectedCount {
			t.Errorf("%s: violations are %q, expected %d", test.name, c.violations, test.expectedCount)
		}
	}
}

func TestAddWithinCountsOnlyIntervals(t *testing.T) {
	intervals := []interval{{0, 10}, {20, 30}}
	for _, test := range []struct{ start, duration, expected time.Duration }{{2, 5, 7}, {8, 5, 23}, {15, 5, 25}, {27, 5, 32}, {40, 5, 45}} {
		if actual := addWithin(intervals, test.start, test.duration); actual != test.expected {
			t.Errorf("addWithin(%d, %d) = %d, expected %d", test.start, test.duration, actual, test.expected)
		}
	}
}

func TestCompareLatenciesRejectsFalseMedian(t *testing.T) {
	measured := computePercentiles([]sample{{1, 80 * time.Millisecond}, {2, 100 * time.Millisecond}, {3, time.Second}, {9, 0}}, interval{0, 5})
	if expected := (percentiles{P50: 100, P99: 1000, Count: 3}); measured != expected {
		t.Fatalf("percentiles are %+v, expected %+v", measured, expected)
	}
	for median, isValid := range map[float64]bool{50: false, 95: true, 150: false} {
		if err := compareLatencies(io.Discard, "ack", percentiles{P50: median}, measured); (err == nil) != isValid {
			t.Errorf("a reported median of %v ms gave the error %v", median, err)
		}
	}
}
