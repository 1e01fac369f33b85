package main

import (
	_ "embed"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/samber/lo"
)

const (
	// durationsPath is the path of recordedDurations, relative to the repository's root.
	durationsPath = "internal/verify/stages/durations.txt"
	// minRecordedSeconds keeps the many short tests out of that file.
	minRecordedSeconds = 2
	// The estimates for a test that the file lacks, which are raceDetectorFactor times higher under the race detector.
	unitTestSeconds    = 0.05
	clusterTestSeconds = 0.5
	raceDetectorFactor = 4
)

// recordedDurations has a line "SECONDS BUILD PACKAGE TEST" for each slow test. It affects only the order and the division of
// the jobs, so an outdated line costs time and loses no test.
//
//go:embed durations.txt
var recordedDurations string

// durations maps the result of formatDurationKey to the seconds that the test adds to its job.
type durations map[string]float64

func formatDurationKey(mode runMode, testName string) string {
	build := lo.Ternary(mode.hasRaceDetector, "race", lo.Ternary(mode.hasSmallLimits, smallLimitsTag, "plain"))
	return fmt.Sprintf("%s %s %s", build, strings.TrimPrefix(mode.packagePath, "github.com/quorate/quorate/"), testName)
}

func parseDurations(text string) (durations, error) {
	parsed := durations{}
	for line := range strings.Lines(text) {
		secondsText, key, _ := strings.Cut(strings.TrimSpace(line), " ")
		seconds, err := strconv.ParseFloat(secondsText, 64)
		if err != nil {
			return nil, fmt.Errorf("%s has the line %q, expected SECONDS BUILD PACKAGE TEST", durationsPath, line)
		}
		parsed[key] = seconds
	}
	return parsed, nil
}

func (d durations) estimateSeconds(t test, mode runMode) float64 {
	if seconds, isRecorded := d[formatDurationKey(mode, t.name)]; isRecorded {
		return seconds
	}
	return lo.Ternary(t.traits.has(usesCluster|usesSystem), clusterTestSeconds, unitTestSeconds) * lo.Ternary(mode.hasRaceDetector, raceDetectorFactor, 1.0)
}

// addJob divides the duration of a job among its tests, in proportion to their own. Those add up to more if tests run in parallel.
func (d durations) addJob(mode runMode, events []event) {
	var jobSeconds float64
	ownSeconds, subtestSeconds := map[string]float64{}, map[string]float64{}
	for _, parsed := range events {
		if parsed.Action != "pass" && parsed.Action != "fail" {
			continue
		}
		if parsed.Test == "" {
			jobSeconds = parsed.Elapsed
			continue
		}
		// A subtest ends before its parent, whose own duration omits that of parallel subtests.
		seconds := max(parsed.Elapsed, subtestSeconds[parsed.Test])
		if index := strings.LastIndexByte(parsed.Test, '/'); index >= 0 {
			subtestSeconds[parsed.Test[:index]] += seconds
		} else {
			ownSeconds[parsed.Test] = seconds
		}
	}
	totalSeconds := lo.Sum(lo.Values(ownSeconds))
	for name, seconds := range ownSeconds {
		if totalSeconds > jobSeconds {
			seconds *= jobSeconds / totalSeconds
		}
		d[formatDurationKey(mode, name)] = seconds
	}
}

// formatLines returns the text of recordedDurations for tests.
func (d durations) formatLines(tests []test) string {
	var keys []string
	for _, listed := range tests {
		for _, mode := range listed.listRunModes() {
			keys = append(keys, formatDurationKey(mode, listed.name))
		}
	}
	slices.Sort(keys)
	var text strings.Builder
	for _, key := range keys {
		if d[key] >= minRecordedSeconds {
			fmt.Fprintf(&text, "%.0f %s\n", d[key], key)
		}
	}
	return text.String()
}

// writeDurations replaces the file with measured, and with recorded for those of tests that have not run.
func writeDurations(recorded, measured durations, tests []test) error {
	merged := maps.Clone(recorded)
	maps.Copy(merged, measured)
	return os.WriteFile(durationsPath, []byte(merged.formatLines(tests)), 0o600)
}
