package main

import (
	"context"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/samber/lo"
	"golang.org/x/sync/semaphore"
)

// runJobs starts each of jobs, in order, as soon as its cores are free. The first two stages run together, because load
// changes none of their results. wallTimeStage starts on an idle machine.
func runJobs(jobs []job, o options, coreCount int, results *results) {
	freeCores, startedAt := semaphore.NewWeighted(int64(coreCount)), time.Now()
	reserveCores := func(count int) { lo.Must0(freeCores.Acquire(context.Background(), int64(count))) }
	compileTests(jobs)
	for _, phaseJobs := range lo.PartitionBy(jobs, job.usesWallTime) {
		title := lo.Ternary(phaseJobs[0].usesWallTime(), "tests on wall time", "deterministic tests")
		results.printLine("== after %.0f s: %s", time.Since(startedAt).Seconds(), title)
		var scratch scratchSpace
		if phaseJobs[0].usesWallTime() {
			var err error
			if scratch, err = openScratchSpace(); err != nil {
				results.printLine("== the temporary files stay on the disk, whose stalls can fail these tests: %v", err)
			}
		}
		for _, planned := range phaseJobs {
			reserveCores(planned.coreCount)
			go func() {
				defer freeCores.Release(int64(planned.coreCount))
				// `go vet` is a check of its own in .ci/run.
				output, err := lo.Ternary(planned.isOnDisk, scratchSpace{}, scratch).newCommand("go", planned.listTestArguments(o, "-json", "-vet=off")...).CombinedOutput()
				results.recordJob(planned, o, output, err)
			}()
		}
		reserveCores(coreCount)
		freeCores.Release(int64(coreCount))
		scratch.close()
	}
	results.printLine("== all stages took %.0f s", time.Since(startedAt).Seconds())
}

// compileTests fills the build cache, so that concurrent jobs do not each compile the packages that they share.
func compileTests(jobs []job) {
	var builds sync.WaitGroup
	// Only builds with and without the race detector share no package, so only those run concurrently.
	for _, related := range lo.GroupBy(jobs, func(planned job) bool { return planned.hasRaceDetector }) {
		builds.Go(func() {
			for mode, group := range lo.GroupBy(related, func(planned job) buildMode { return planned.buildMode }) {
				packagePaths := lo.UniqMap(group, func(planned job, _ int) string { return planned.packagePath })
				// The job of a package that does not compile reports the error.
				_ = exec.Command("go", slices.Concat(mode.listArguments("list"), []string{"-e", "-test", "-export"}, packagePaths)...).Run()
			}
		})
	}
	builds.Wait()
}
