package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/samber/lo"
)

const (
	deterministicStage = iota + 1
	raceDetectorStage
	wallTimeStage
)

const (
	// The cores that a job reserves. Those on wall time get slack, because their timeouts expire if they share a core.
	deterministicCoreCount = 2
	wallTimeCoreCount      = 4
	namespacesCoreCount    = 8
	// A package's tests are divided among jobs of about these durations, so that no package alone delays the end of its stage.
	deterministicJobSeconds = 60
	wallTimeJobSeconds      = 180
	jobTimeout              = "20m"
)

// buildMode selects how a test binary is compiled.
type buildMode struct {
	module                          string
	hasRaceDetector, hasSmallLimits bool
}

// runMode is what all tests of a job have in common.
type runMode struct {
	buildMode
	stage       int
	packagePath string
	// isSingleThreaded avoids a crash of Go 1.26: all timers of a synctest bubble share one context of the race detector.
	isSingleThreaded bool
	isAlone          bool
	// isOnDisk exempts a job on wall time from the scratchSpace.
	isOnDisk bool
}

// job is one call of `go test`.
type job struct {
	runMode
	testNames []string
	// coreCount is the number of cores that the job reserves.
	coreCount int
	// parallelCount is the value of -parallel, or 0 for its default.
	parallelCount int
	// seconds is the sum of its tests' estimateSeconds.
	seconds float64
}

func (j job) usesWallTime() bool { return j.stage == wallTimeStage }

// listRunModes returns each way in which t runs. There is at least one.
func (t test) listRunModes() (modes []runMode) {
	plain := runMode{buildMode: buildMode{module: t.module}, stage: deterministicStage, packagePath: t.packagePath}
	detected := plain
	detected.stage, detected.hasRaceDetector, detected.isSingleThreaded = raceDetectorStage, true, t.traits.has(usesVirtualTime)
	if t.traits.usesWallTime() {
		plain.stage, plain.isAlone = wallTimeStage, t.traits.has(runsAlone)
		detected.stage, detected.isAlone = wallTimeStage, plain.isAlone
		plain.isOnDisk, detected.isOnDisk = t.traits.has(usesDisk), t.traits.has(usesDisk)
	}
	if t.needsSmallLimits || t.traits.has(repeatsWithSmallLimits) {
		small := plain
		small.hasSmallLimits = true
		if modes = append(modes, small); t.needsSmallLimits {
			return modes
		}
	}
	if !t.traits.usesWallTime() || t.traits.has(omitsRaceDetector|repeatsWithoutRaceDetector) {
		modes = append(modes, plain)
	}
	if !t.traits.has(omitsRaceDetector) {
		modes = append(modes, detected)
	}
	return modes
}

// planJobs returns the jobs for tests on a machine with coreCount cores, in the order of their start.
func planJobs(tests []test, recorded durations, coreCount int) (jobs []job) {
	groups := map[runMode][]test{}
	for _, planned := range tests {
		for _, mode := range planned.listRunModes() {
			groups[mode] = append(groups[mode], planned)
		}
	}
	for mode, group := range groups {
		template := job{runMode: mode, coreCount: deterministicCoreCount}
		switch {
		case mode.isAlone:
			template.coreCount = coreCount
		case mode.stage == wallTimeStage:
			template.coreCount, template.parallelCount = wallTimeCoreCount, max(2, coreCount/wallTimeCoreCount)
			if slices.ContainsFunc(group, func(member test) bool { return member.traits.has(usesNamespaces) }) {
				template.coreCount = namespacesCoreCount
			}
		case mode.isSingleThreaded:
			template.coreCount, template.parallelCount = 1, 1
		}
		template.coreCount = min(template.coreCount, coreCount)
		jobs = append(jobs, divideTests(template, group, recorded, coreCount/template.coreCount)...)
	}
	// Long jobs start first, so that the stage does not end with one of them.
	slices.SortFunc(jobs, func(left, right job) int {
		return cmp.Or(
			cmp.Compare(lo.Ternary(left.usesWallTime(), 1, 0), lo.Ternary(right.usesWallTime(), 1, 0)),
			cmp.Compare(lo.Ternary(left.isAlone, 1, 0), lo.Ternary(right.isAlone, 1, 0)),
			cmp.Compare(right.seconds, left.seconds),
			cmp.Compare(left.formatCommand(options{}), right.formatCommand(options{})))
	})
	return jobs
}

// divideTests returns at most maxJobCount copies of template that hold tests, and take about equally long.
func divideTests(template job, tests []test, recorded durations, maxJobCount int) []job {
	estimateSeconds := func(member test) float64 { return recorded.estimateSeconds(member, template.runMode) }
	jobSeconds := lo.Ternary(template.usesWallTime(), wallTimeJobSeconds, deterministicJobSeconds)
	shards := slices.Repeat([]job{template}, min(1+int(lo.SumBy(tests, estimateSeconds))/jobSeconds, maxJobCount, len(tests)))
	slices.SortStableFunc(tests, func(left, right test) int { return cmp.Compare(estimateSeconds(right), estimateSeconds(left)) })
	for _, member := range tests {
		_, index := lo.MinIndexBy(shards, func(left, right job) bool { return left.seconds < right.seconds })
		shards[index].testNames = append(shards[index].testNames, member.name)
		shards[index].seconds += estimateSeconds(member)
	}
	// An empty list of names would be no valid pattern.
	return slices.DeleteFunc(shards, func(shard job) bool { return len(shard.testNames) == 0 })
}

// listArguments returns the arguments of go for subcommand.
func (m buildMode) listArguments(subcommand string) []string {
	arguments := []string{"-C", m.module, subcommand}
	if m.hasRaceDetector {
		arguments = append(arguments, "-race")
	}
	if m.hasSmallLimits {
		arguments = append(arguments, "-tags="+smallLimitsTag)
	}
	return arguments
}

// listTestArguments returns the arguments of go that run j, with extraFlags.
func (j job) listTestArguments(o options, extraFlags ...string) []string {
	arguments := append(j.listArguments("test"), extraFlags...)
	if j.isSingleThreaded {
		arguments = append(arguments, "-cpu=1")
	}
	if j.parallelCount > 0 {
		arguments = append(arguments, fmt.Sprint("-parallel=", j.parallelCount))
	}
	pattern := fmt.Sprintf("^(%s)$%s", strings.Join(j.testNames, "|"), o.subtestPattern)
	return slices.Concat(arguments, []string{"-timeout=" + jobTimeout, j.packagePath, "-run", pattern}, o.testFlags)
}

// formatCommand returns a shell command that runs j.
func (j job) formatCommand(o options) string {
	arguments := j.listTestArguments(o)
	patternIndex := slices.Index(arguments, "-run") + 1
	arguments[patternIndex] = "'" + arguments[patternIndex] + "'"
	return "go " + strings.Join(arguments, " ")
}
