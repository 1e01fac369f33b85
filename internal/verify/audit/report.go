package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// printSummary prints what the record covers.
func printSummary(output io.Writer, observed *record) {
	outcomes := map[string]int{}
	for _, sent := range observed.Commands {
		name := string(sent.Status)
		if sent.Result != nil {
			name = strings.ToLower(strings.TrimPrefix(sent.Result.Code.String(), "RESULT_CODE_"))
		}
		outcomes[name]++
		switch {
		case sent.Result == nil:
		case sent.IsAbandoned:
			outcomes["(looked up after close)"]++
		case sent.Receipt == nil:
			outcomes["(without receipt)"]++
		case sent.WasUnknown:
			outcomes["(unknown at first)"]++
		}
	}
	fmt.Fprintf(output, "seed %d, %v of load, final epoch %d\n%d commands:", observed.Seed,
		(observed.LoadEnd - observed.LoadStart).Round(time.Second), observed.Trust.Current().Epoch(), len(observed.Commands))
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(outcomes))) {
		fmt.Fprintf(output, " %d %s", outcomes[name], name)
	}
	successful := slices.DeleteFunc(slices.Clone(observed.Reads), func(r *read) bool { return r.Error != "" })
	fmt.Fprintf(output, "\n%d reads, %d refused\n%d task processes\n", len(observed.Reads), len(observed.Reads)-len(successful), len(observed.Processes))
	actions := observed.listActionsByBehavior()
	for _, behavior := range slices.Sorted(maps.Keys(actions)) {
		fmt.Fprintf(output, "actions counted under %s: %s\n", behavior, strings.Join(actions[behavior], ", "))
	}
	gaps := observed.findLongestGaps()
	for _, name := range slices.Sorted(maps.Keys(gaps)) {
		fmt.Fprintf(output, "longest gap of %s with an honest quorum: %v, from %v\n",
			name, (gaps[name].end - gaps[name].start).Round(time.Millisecond), gaps[name].start.Round(time.Millisecond))
	}
}

// printVerdict checks the record, and returns an error if any check fails.
func printVerdict(output io.Writer, observed *record) error {
	printSummary(output, observed)
	violations := checkRecord(observed)
	for _, check := range checks {
		messages := violations[check.name]
		if len(messages) == 0 {
			fmt.Fprintf(output, "ok    %s\n", check.name)
			continue
		}
		fmt.Fprintf(output, "FAIL  %s: %d violations\n", check.name, len(messages))
		for _, message := range messages[:min(len(messages), maxPrintedViolations)] {
			fmt.Fprintf(output, "      %s\n", message)
		}
	}
	if len(violations) > 0 {
		return fmt.Errorf("%d of %d checks failed", len(violations), len(checks))
	}
	return nil
}
