package simulation

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// maxSweepFailures is the number of failed seeds after which Sweep starts no more.
const maxSweepFailures = 20

// Totals holds the sums of the counts of many reports, and the maximum of each peak.
type Totals map[string]int

func (t Totals) addReport(report Report) {
	t["schedules"]++
	t["events"] += report.Events
	t["final blocks"] += report.Height
	for kind, count := range report.Counts {
		t[kind] += count
	}
	for resource, peak := range report.Peaks {
		t["peak "+resource] = max(t["peak "+resource], peak)
	}
}

// FormatLines returns one line for each total. scripts/simulate parses them.
func (t Totals) FormatLines() (lines []string) {
	for _, kind := range slices.Sorted(maps.Keys(t)) {
		lines = append(lines, fmt.Sprintf("%12d %s", t[kind], kind))
	}
	return lines
}

// Sweep calls run for seedCount seeds from firstSeed on, on all processors. It passes each error to reportFailure.
func Sweep(firstSeed, seedCount uint64, run func(seed uint64) (Report, error), reportFailure func(seed uint64, err error)) Totals {
	var mutex sync.Mutex
	totals, failureCount := Totals{}, 0
	mayContinue := func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return failureCount < maxSweepFailures
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := firstSeed; seed-firstSeed < seedCount && mayContinue(); seed++ {
		group.Go(func() error {
			report, err := run(seed)
			mutex.Lock()
			defer mutex.Unlock()
			if totals.addReport(report); err != nil {
				failureCount++
				reportFailure(seed, err)
			}
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	return totals
}
