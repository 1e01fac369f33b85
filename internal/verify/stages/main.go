// Command stages runs the tests of the repository in three stages. scripts/test calls it from the repository's root, and
// docs/internals/testing.md describes the stages and how a test is assigned to them.
//
//	stages [-stage 1,2,3] [-run PATTERN] [-plan | -compile | -record] [./PACKAGE ...] [flags of go test]
package main

import (
	"fmt"
	"os"
	"runtime"
)

func main() {
	hasPassed, err := runStages(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAILED:", err)
		os.Exit(2)
	}
	if !hasPassed {
		os.Exit(1)
	}
}

func runStages(arguments []string) (hasPassed bool, err error) {
	options, err := parseOptions(arguments)
	if err != nil {
		return false, err
	}
	var tests []test
	for module, patterns := range options.patterns {
		moduleTests, err := loadTests(module, patterns)
		if err != nil {
			return false, err
		}
		tests = append(tests, options.selectTests(moduleTests)...)
	}
	recorded, err := parseDurations(recordedDurations)
	if err != nil {
		return false, err
	}
	coreCount := runtime.GOMAXPROCS(0)
	jobs := options.selectJobs(planJobs(tests, recorded, coreCount))
	if len(jobs) == 0 {
		return false, fmt.Errorf("the arguments %q select no test", arguments)
	}
	if options.printsPlan {
		for _, planned := range jobs {
			fmt.Printf("stage %d, about %.0f s: %s\n", planned.stage, planned.seconds, planned.formatCommand(options))
		}
		return true, nil
	}
	if options.onlyCompiles {
		compileTests(jobs)
		return true, nil
	}
	results := newResults(os.Stdout, options.isVerbose)
	runJobs(jobs, options, coreCount, results)
	if options.recordsDurations {
		err = writeDurations(recorded, results.measured, tests)
	}
	return results.printSummary(os.Getenv("CI") != ""), err
}
