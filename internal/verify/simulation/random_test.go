package simulation

import (
	"flag"
	"maps"
	"os"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomSchedules")
	seedCount = flag.Uint64("seeds", 1000, "the number of seeds of TestRandomSchedules")
	isTracing = flag.Bool("trace-events", false, "print every simulated event")
)

const maxReportedFailures = 20

func getOptions() Options {
	if *isTracing {
		return Options{Trace: os.Stdout}
	}
	return Options{}
}

func TestRandomSchedules(t *testing.T) {
	var startedCount, failureCount atomic.Uint64
	var group sync.WaitGroup
	var mutex sync.Mutex
	totals := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for index := startedCount.Add(1) - 1; index < *seedCount && failureCount.Load() < maxReportedFailures; index = startedCount.Add(1) - 1 {
				report, err := Run(*firstSeed+index, getOptions())
				if err != nil {
					failureCount.Add(1)
					t.Errorf("%v\nreplay: go test ./internal/verify/simulation -run TestRandomSchedules -first-seed %d -seeds 1 -trace-events", err, *firstSeed+index)
				}
				mutex.Lock()
				totals["schedules"]++
				totals["events"] += report.Events
				totals["final blocks"] += report.Height
				for kind, count := range report.Counts {
					totals[kind] += count
				}
				for resource, peak := range report.Peaks {
					totals["peak "+resource] = max(totals["peak "+resource], peak)
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[kind], kind)
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	for seed := range uint64(15) {
		first, _ := Run(seed, Options{})
		if second, _ := Run(seed, Options{}); !reflect.DeepEqual(first, second) {
			t.Fatalf("seed %d gave %+v, and then %+v", seed, first, second)
		}
	}
}

// Each of these schedules has exposed a fault that the first few hundred seeds do not reach.
func TestSchedulesThatOnceFailed(t *testing.T) {
	for seed, fault := range map[uint64]string{
		5077:   "a rejoin waited for the end of an idle view",
		17733:  "a newer vote before the journal's summary hid the older ones",
		276588: "a directory that a crashed process had created was never synced",
		395684: "a restart after a crashed start found its data incomplete",
		551609: "a snapshot became durable before the blocks below it",
	} {
		options := getOptions()
		options.isNonAdaptive = true
		if _, err := Run(seed, options); err != nil {
			t.Errorf("%v (earlier cause: %s)", err, fault)
		}
	}
}
