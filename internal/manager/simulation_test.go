package manager

import (
	"flag"
	"maps"
	"os"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/internal/verify/simulation"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestStateMachineUnderRandomSchedules")
	seedCount = flag.Uint64("seeds", 100, "the number of seeds of TestStateMachineUnderRandomSchedules")
	isTracing = flag.Bool("trace-events", false, "print every simulated event")
)

// minCoverageSeeds is the number of seeds from which every kind of event in expectedEvents must occur.
const minCoverageSeeds = 100

var expectedEvents = []string{"applied commands", "rejected commands", "task changes", "snapshot transferred", "rejoin completed", "handover"}

// runStateMachine runs the schedule of seed, and adds the workload's counts to the report.
func runStateMachine(seed uint64) (simulation.Report, error) {
	workload := &stateWorkload{}
	options := simulation.Options{NewWorkload: workload.initialize}
	if *isTracing {
		options.Trace = os.Stdout
	}
	report, err := simulation.Run(seed, options)
	if err == nil {
		maps.Copy(report.Counts, workload.counts)
	}
	return report, err
}

func TestStateMachineUnderRandomSchedules(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount && !t.Failed(); seed++ {
		group.Go(func() error {
			report, err := runStateMachine(seed)
			if err != nil {
				t.Errorf("%v\nreplay: go test ./internal/manager -run %s -first-seed %d -seeds 1 -trace-events", err, t.Name(), seed)
			}
			mutex.Lock()
			defer mutex.Unlock()
			totals["schedules"]++
			totals["final blocks"] += report.Height
			for kind, count := range report.Counts {
				totals[kind] += count
			}
			return nil
		})
	}
	_ = group.Wait() // The goroutines report through t.
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[kind], kind)
	}
	for _, kind := range expectedEvents {
		if totals[kind] == 0 && totals["schedules"] >= minCoverageSeeds {
			t.Errorf("%d schedules had no event %q", totals["schedules"], kind)
		}
	}
}

func TestSeedDeterminesTheRunOfTheStateMachine(t *testing.T) {
	for seed := range uint64(4) {
		first, _ := runStateMachine(seed)
		if second, _ := runStateMachine(seed); !reflect.DeepEqual(first, second) {
			t.Fatalf("seed %d gave %+v, and then %+v", seed, first, second)
		}
	}
}
