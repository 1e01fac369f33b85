package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

// event is one line of `go test -json`. Test is empty in an event of the whole package.
type event struct {
	Action, Test, Output string
	// Elapsed is in seconds.
	Elapsed float64
}

// results prints the output of each job as `go test` would, and collects the outcomes of all stages.
type results struct {
	mutex     sync.Mutex
	output    io.Writer
	isVerbose bool
	failures  []string
	measured  durations
	// skipReasons and hasRun are keyed by a package's path and the name of a test or subtest.
	skipReasons map[string]string
	hasRun      map[string]bool
}

func newResults(output io.Writer, isVerbose bool) *results {
	return &results{output: output, isVerbose: isVerbose, measured: durations{}, skipReasons: map[string]string{}, hasRun: map[string]bool{}}
}

func (r *results) printLine(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, _ = fmt.Fprintf(r.output, format+"\n", arguments...)
}

// parseEvents returns the events in output, and the last action of each test: "pass", "fail", "skip", or another one if
// the process ended during the test.
func parseEvents(output []byte) (events []event, outcomes map[string]string) {
	outcomes = map[string]string{}
	for line := range bytes.Lines(output) {
		var parsed event
		if json.Unmarshal(line, &parsed) != nil {
			parsed = event{Output: string(line)}
		}
		// With -count, one failure among the repetitions decides.
		if parsed.Test != "" && parsed.Output == "" && parsed.Action != "attr" && outcomes[parsed.Test] != "fail" {
			outcomes[parsed.Test] = parsed.Action
		}
		events = append(events, parsed)
	}
	return events, outcomes
}

// recordJob records the output of finished, whose command has returned err.
func (r *results) recordJob(finished job, o options, output []byte, err error) {
	events, outcomes := parseEvents(output)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.printEvents(events, outcomes)
	r.measured.addJob(finished.runMode, events)
	lastLogs, isExpectedFailure := map[string]string{}, map[string]bool{}
	for _, parsed := range events {
		if line := strings.TrimSpace(parsed.Output); line != "" && !strings.HasPrefix(line, "--- ") {
			lastLogs[parsed.Test] = line
			isExpectedFailure[parsed.Test] = isExpectedFailure[parsed.Test] || strings.Contains(line, ": "+knownissue.SkipPrefix)
		}
	}
	var failedNames []string
	for name, outcome := range outcomes {
		key := finished.packagePath + " " + name
		if outcome == "skip" && !isExpectedFailure[name] {
			r.skipReasons[key] = lastLogs[name]
			continue
		}
		r.hasRun[key] = true
		// A paused test has not started its work, so it is not the cause of a panic or a timeout.
		if !slices.Contains([]string{"pass", "skip", "pause"}, outcome) {
			failedNames = append(failedNames, name)
		}
	}
	r.recordFailures(finished, o, failedNames, err)
	for _, name := range finished.testNames {
		if outcomes[name] == "" && err == nil {
			r.skipReasons[finished.packagePath+" "+name] = "the test did not start"
		}
	}
}

// printEvents prints the output of each test in one piece, because that of parallel tests interleaves, and then the package's.
func (r *results) printEvents(events []event, outcomes map[string]string) {
	groups := lo.PartitionBy(events, func(parsed event) string { return parsed.Test })
	packageGroups, testGroups := lo.FilterReject(groups, func(group []event, _ int) bool { return group[0].Test == "" })
	for _, group := range append(testGroups, packageGroups...) {
		if outcome := outcomes[group[0].Test]; !r.isVerbose && (outcome == "pass" || outcome == "skip") {
			continue
		}
		for _, parsed := range group {
			if !strings.HasPrefix(parsed.Output, "=== PAUSE") && !strings.HasPrefix(parsed.Output, "=== CONT") && parsed.Output != "PASS\n" {
				_, _ = io.WriteString(r.output, parsed.Output)
			}
		}
	}
}

// recordFailures lists each failed test without its parents, or else the package if its command has returned an error.
func (r *results) recordFailures(finished job, o options, failedNames []string, err error) {
	var topLevelNames []string
	for _, name := range failedNames {
		if !strings.Contains(name, "/") {
			topLevelNames = append(topLevelNames, name)
		}
		if !slices.ContainsFunc(failedNames, func(other string) bool { return strings.HasPrefix(other, name+"/") }) {
			r.failures = append(r.failures, fmt.Sprintf("%s %s (stage %d)", finished.packagePath, name, finished.stage))
		}
	}
	if len(topLevelNames) > 0 {
		finished.testNames = topLevelNames
		_, _ = fmt.Fprintf(r.output, "To repeat: %s\n", finished.formatCommand(o))
	} else if err != nil {
		r.failures = append(r.failures, fmt.Sprintf("%s (stage %d): %v", finished.packagePath, finished.stage, err))
	}
}

// printSummary lists the tests that have skipped in every stage, and the failures. With failsOnSkip, the former are failures too.
func (r *results) printSummary(failsOnSkip bool) (hasPassed bool) {
	for _, key := range slices.Sorted(maps.Keys(r.skipReasons)) {
		switch {
		case r.hasRun[key]:
		case failsOnSkip:
			r.failures = append(r.failures, fmt.Sprintf("%s skipped in every stage: %s", key, r.skipReasons[key]))
		default:
			r.printLine("SKIPPED: %s: %s", key, r.skipReasons[key])
		}
	}
	slices.Sort(r.failures)
	for _, failure := range r.failures {
		r.printLine("FAILED: %s", failure)
	}
	return len(r.failures) == 0
}
