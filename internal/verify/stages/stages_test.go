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
	for _, planned := range planJobs(tests, nil, 8) {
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
	tests := lo.Times(100, func(index int) test {
		return test{name: fmt.Sprint("Test", index), traits: usesVirtualTime | usesCluster}
	})
	for _, coreCount := range []int{1, 2, 32} {
		jobs := options{stages: []int{raceDetectorStage}}.selectJobs(planJobs(tests, nil, coreCount))
		require.Equal(t, coreCount > 1, len(jobs) > 1, "%d jobs on %d cores", len(jobs), coreCount)
		names := lo.FlatMap(jobs, func(planned job, _ int) []string { return planned.testNames })
		require.ElementsMatch(t, lo.Map(tests, func(member test, _ int) string { return member.name }), names)
	}
}

func TestJobsWithNamespacesReserveMoreCores(t *testing.T) {
	declared := getReferenceTraits("github.com/quorate/quorate/internal/verify/dockertest.RequireIsolation", false)
	tests := []test{{packagePath: "engines", traits: declared}, {packagePath: "sockets", traits: usesSystem}}
	for coreCount, expected := range map[int]map[string]int{32: {"engines": 8, "sockets": 4}, 2: {"engines": 2, "sockets": 2}} {
		actual := lo.Associate(planJobs(tests, nil, coreCount), func(planned job) (string, int) { return planned.packagePath, planned.coreCount })
		require.Equal(t, expected, actual)
	}
}

func TestRecordedDurationsDivideAndOrderTheJobs(t *testing.T) {
	recorded, err := parseDurations("100 race p TestA\n40 race p TestB\n30 race p TestC\n20 plain p TestC\n150 race p TestD\n140 race p TestE\n")
	require.NoError(t, err)
	var tests []test
	for name, declared := range map[string]traits{"TestA": 0, "TestB": 0, "TestC": 0, "TestD": usesSystem, "TestE": usesSystem} {
		tests = append(tests, test{packagePath: "p", name: name, traits: declared})
	}
	actual := lo.Map(planJobs(tests, recorded, 32), func(planned job, _ int) string {
		return fmt.Sprint(describeMode(planned.runMode), slices.Sorted(slices.Values(planned.testNames)))
	})
	require.Equal(t, []string{"2 race[TestA]", "2 race[TestB]", "2 race[TestC]", "1[TestA TestB TestC]", "3 race[TestD]", "3 race[TestE]"}, actual)

	_, err = parseDurations("race p TestA\n")
	require.ErrorContains(t, err, "expected SECONDS")
	_, err = parseDurations(recordedDurations)
	require.NoError(t, err)
}

func TestDurationOfAJobIsDividedAmongItsParallelTests(t *testing.T) {
	measured := durations{}
	measured.addJob(runMode{packagePath: "p"}, []event{
		{Action: "pass", Test: "TestA/first", Elapsed: 30}, {Action: "pass", Test: "TestA/second", Elapsed: 30}, {Action: "pass", Test: "TestA"},
		{Action: "fail", Test: "TestB", Elapsed: 19}, {Action: "pass", Test: "TestC", Elapsed: 1}, {Action: "fail", Elapsed: 40},
	})
	measured["plain p TestDeleted"] = 10
	tests := lo.Map([]string{"TestC", "TestB", "TestA"}, func(name string, _ int) test { return test{packagePath: "p", name: name} })
	require.Equal(t, "30 plain p TestA\n10 plain p TestB\n", measured.formatLines(tests))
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
	for _, arguments := range []string{"-stage 4", "-stage", "-run (", "-record ./client", "-record -run TestA"} {
		_, err := parseOptions(strings.Fields(arguments))
		require.Error(t, err, arguments)
	}
}
