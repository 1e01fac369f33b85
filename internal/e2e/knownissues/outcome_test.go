package knownissues

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
)

type outcome int

const (
	inconclusive outcome = iota
	bugPresent
	bugAbsent
)

// faultLine matches a script's report of its bug.
var faultLine = regexp.MustCompile(`(?m)^FAULT: `)

// classifyExit requires a faultLine beside exit code 1, which an interpreter also returns for a broken script.
func classifyExit(exitCode int, output []byte) outcome {
	switch {
	case exitCode == 0:
		return bugAbsent
	case exitCode == 1 && faultLine.Match(output):
		return bugPresent
	default:
		return inconclusive
	}
}

func TestOnlyAReportedFaultIsAnExpectedFailure(t *testing.T) {
	for _, test := range []struct {
		exitCode int
		output   string
		expected outcome
	}{
		{0, "OK: no request failed\n", bugAbsent},
		{1, "starting\nFAULT: 3 requests failed\n", bugPresent},
		{1, "ModuleNotFoundError: No module named 'cluster'\n", inconclusive},
		{2, "SETUP ERROR: no worker is ready\n", inconclusive},
		{-1, "", inconclusive},
	} {
		assert.Equal(t, test.expected, classifyExit(test.exitCode, []byte(test.output)), "exit code %d, output %q", test.exitCode, test.output)
	}
}
