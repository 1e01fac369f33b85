package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

const sampleModule = "testdata/sample"

func describeMode(mode runMode) string {
	return fmt.Sprint(mode.stage) + lo.Ternary(mode.hasRaceDetector, " race", "") + lo.Ternary(mode.isSingleThreaded, " one-thread", "") +
		lo.Ternary(mode.hasSmallLimits, " small", "") + lo.Ternary(mode.isAlone, " alone", "")
}

func TestStagesFollowFromTheCodeThatATestRefersTo(t *testing.T) {
	tests, err := loadTests(sampleModule, []string{"./..."})
	require.NoError(t, err)
	actual := map[string][]string{}
	for _, planned := range planJobs(tests, 8) {
		for _, name := range planned.testNames {
			if !strings.HasPrefix(name, "TestOutcome") {
				actual[name] = append(actual[name], describeMode(planned.runMode))
				slices.Sort(actual[name])
			}
		}
	}
	require.Equal(t, map[string][]string{
		"TestPlain":           {"1", "2 race"},
		"Example":             {"1", "2 race"},
		"TestCompiler":        {"1", "2 race"},
		"TestVirtual":         {"1", "2 race one-thread"},
		"TestWithoutDetector": {"1"},
		"TestSmallLimits":     {"1 small"},
		"TestBothLimits":      {"1", "1 small", "2 race"},
		"TestTimer":           {"3 race"},
		"TestProcess":         {"3 race"},
		"TestBothClocks":      {"3 race one-thread"},
		"TestBothBuilds":      {"3", "3 race"},
		"TestFlood":           {"3 alone"},
	}, actual)
}

func TestShardsHoldEachTestOnce(t *testing.T) {
	tests := lo.Times(20, func(index int) test {
		return test{name: fmt.Sprint("Test", index), traits: usesVirtualTime | usesCluster}
	})
	for _, coreCount := range []int{1, 2, 32} {
		jobs := options{stages: []int{raceDetectorStage}}.selectJobs(planJobs(tests, coreCount))
		require.Equal(t, coreCount > 1, len(jobs) > 1, "%d jobs on %d cores", len(jobs), coreCount)
		names := lo.FlatMap(jobs, func(planned job, _ int) []string { return planned.testNames })
		require.ElementsMatch(t, lo.Map(tests, func(member test, _ int) string { return member.name }), names)
	}
}

func TestSummaryListsFailuresAndTestsThatNeverRan(t *testing.T) {
	for _, test := range []struct {
		name                  string
		failsOnSkip, isPassed bool
		expected              []string
	}{
		{"TestPlain", true, true, []string{"\nok  \tsample\t"}},
		{"TestOutcomeExpectedFailure", true, true, []string{"\nok  \tsample\t"}},
		{"TestOutcomeSkip", false, true, []string{"\nSKIPPED: sample TestOutcomeSkip/inner: ", "needs a flag"}},
		{"TestOutcomeSkip", true, false, []string{"\nFAILED: sample TestOutcomeSkip/inner skipped in every stage: ", "needs a flag"}},
		{"TestAbsent", true, false, []string{"\nFAILED: sample TestAbsent skipped in every stage: the test did not start"}},
		{"TestOutcomeFailure", false, false, []string{"log of a failed test", "\nFAIL\tsample\t", "\nFAILED: sample TestOutcomeFailure/bad (stage 1)"}},
		{"TestOutcomePanic", false, false, []string{"cause of the panic", "\nFAILED: sample TestOutcomePanic (stage 1)"}},
	} {
		mode := runMode{buildMode: buildMode{module: sampleModule}, stage: deterministicStage, packagePath: "sample"}
		var output strings.Builder
		collected := newResults(&output, false)
		runJobs([]job{{runMode: mode, testNames: []string{test.name}, coreCount: 1}}, options{}, 1, collected)
		require.Equal(t, test.isPassed, collected.printSummary(test.failsOnSkip), "%s:\n%s", test.name, &output)
		for _, expected := range test.expected {
			require.Contains(t, output.String(), expected)
		}
		require.NotContains(t, output.String(), "log of a passed test")
	}
}

func TestOptionsSeparatePackagesFromTheFlagsOfGoTest(t *testing.T) {
	parsed, err := parseOptions(strings.Fields("-stage 1,3 ./client/... ./bench/... -run=TestA/inner -count 2"))
	require.NoError(t, err)
	require.Equal(t, []int{1, 3}, parsed.stages)
	require.Equal(t, map[string][]string{".": {"./client/..."}, "bench": {"./..."}}, parsed.patterns)
	require.Equal(t, []string{"TestA", "/inner"}, []string{parsed.testPattern.String(), parsed.subtestPattern})
	require.Equal(t, []string{"-count", "2"}, parsed.testFlags)
	for _, arguments := range []string{"-stage 4", "-stage", "-run ("} {
		_, err := parseOptions(strings.Fields(arguments))
		require.Error(t, err, arguments)
	}
}
