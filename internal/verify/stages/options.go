package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// benchModule is the directory of the repository's second Go module.
const benchModule = "bench"

// options holds the command line.
type options struct {
	// stages is empty if all stages run.
	stages []int
	// patterns maps the directory of a module to its package patterns.
	patterns map[string][]string
	// testPattern is the part of -run before the first slash, and subtestPattern is the rest, with that slash.
	testPattern    *regexp.Regexp
	subtestPattern string
	printsPlan     bool
	// onlyCompiles fills the build cache and runs no test.
	onlyCompiles bool
	// recordsDurations rewrites recordedDurations.
	recordsDurations bool
	isVerbose        bool
	// testFlags go to each `go test`.
	testFlags []string
}

// parseOptions does not use package flag, because it passes unknown flags on.
func parseOptions(arguments []string) (options, error) {
	parsed := options{patterns: map[string][]string{}, testPattern: regexp.MustCompile("")}
	for index := 0; index < len(arguments); index++ {
		argument := arguments[index]
		name, value, hasValue := strings.Cut(argument, "=")
		if !hasValue && (name == "-stage" || name == "-run") {
			if index++; index == len(arguments) {
				return parsed, fmt.Errorf("the flag %s needs a value", name)
			}
			value = arguments[index]
		}
		var err error
		switch {
		case name == "-stage":
			parsed.stages, err = parseStages(value)
		case name == "-run":
			testPattern, _, _ := strings.Cut(value, "/")
			parsed.subtestPattern = value[len(testPattern):]
			parsed.testPattern, err = regexp.Compile(testPattern)
		case argument == "-plan":
			parsed.printsPlan = true
		case argument == "-compile":
			parsed.onlyCompiles = true
		case argument == "-record":
			parsed.recordsDurations = true
		case argument == "-v":
			parsed.isVerbose = true
		case strings.HasPrefix(argument+"/", "./"+benchModule+"/"):
			parsed.patterns[benchModule] = append(parsed.patterns[benchModule], "."+strings.TrimPrefix(argument, "./"+benchModule))
		case strings.HasPrefix(argument, "./"):
			parsed.patterns["."] = append(parsed.patterns["."], argument)
		default:
			parsed.testFlags = append(parsed.testFlags, argument)
		}
		if err != nil {
			return parsed, fmt.Errorf("invalid value of %s: %w", name, err)
		}
	}
	if parsed.recordsDurations && (len(parsed.patterns) > 0 || parsed.testPattern.String()+parsed.subtestPattern != "") {
		return parsed, errors.New("-record needs whole stages: omit the packages and -run")
	}
	if len(parsed.patterns) == 0 {
		parsed.patterns = map[string][]string{".": {"./..."}, benchModule: {"./..."}}
	}
	return parsed, nil
}

func parseStages(list string) (stages []int, _ error) {
	for text := range strings.SplitSeq(list, ",") {
		stage, err := strconv.Atoi(text)
		if err != nil || stage < deterministicStage || stage > wallTimeStage {
			return nil, fmt.Errorf("the stage is %q, expected 1, 2 or 3", text)
		}
		stages = append(stages, stage)
	}
	return stages, nil
}

func (o options) selectTests(tests []test) []test {
	return slices.DeleteFunc(tests, func(candidate test) bool { return !o.testPattern.MatchString(candidate.name) })
}

func (o options) selectJobs(jobs []job) []job {
	return slices.DeleteFunc(jobs, func(candidate job) bool { return len(o.stages) > 0 && !slices.Contains(o.stages, candidate.stage) })
}
