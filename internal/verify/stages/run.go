package main

import (
	"context"
	"os/exec"
	"slices"
	"time"

	"github.com/samber/lo"
	"golang.org/x/sync/semaphore"
)

var stageTitles = map[int]string{
	deterministicStage: "deterministic tests",
	raceDetectorStage:  "deterministic tests under the race detector",
	wallTimeStage:      "tests on wall time",
}

// runJobs starts each of jobs, in order, as soon as its cores are free. The first two stages may overlap, because load
// changes none of their results. wallTimeStage starts on an idle machine.
func runJobs(jobs []job, o options, coreCount int, results *results) {
	freeCores, startedAt := semaphore.NewWeighted(int64(coreCount)), time.Now()
	reserveCores := func(count int) { lo.Must0(freeCores.Acquire(context.Background(), int64(count))) }
	waitUntilIdle := func() {
		reserveCores(coreCount)
		freeCores.Release(int64(coreCount))
	}
	for _, stageJobs := range lo.PartitionBy(jobs, func(planned job) int { return planned.stage }) {
		stage := stageJobs[0].stage
		compileTests(stageJobs)
		if stage == wallTimeStage {
			waitUntilIdle()
		}
		results.printLine("== stage %d, after %.0f s: %s", stage, time.Since(startedAt).Seconds(), stageTitles[stage])
		for _, planned := range stageJobs {
			reserveCores(planned.coreCount)
			go func() {
				defer freeCores.Release(int64(planned.coreCount))
				// `go vet` is a check of its own in .ci/run.
				output, err := exec.Command("go", planned.listTestArguments(o, "-json", "-vet=off")...).CombinedOutput()
				results.recordJob(planned, o, output, err)
			}()
		}
	}
	waitUntilIdle()
	results.printLine("== all stages took %.0f s", time.Since(startedAt).Seconds())
}

// compileTests fills the build cache, so that concurrent jobs do not each compile the packages that they share.
func compileTests(jobs []job) {
	for mode, group := range lo.GroupBy(jobs, func(planned job) buildMode { return planned.buildMode }) {
		packagePaths := lo.UniqMap(group, func(planned job, _ int) string { return planned.packagePath })
		// The job of a package that does not compile reports the error.
		_ = exec.Command("go", slices.Concat(mode.listArguments("list"), []string{"-e", "-test", "-export"}, packagePaths)...).Run()
	}
}
