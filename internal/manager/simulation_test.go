package manager

import (
	"flag"
	"maps"
	"os"
	"reflect"
	"testing"

	"github.com/quorate/quorate/internal/verify/simulation"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestStateMachineUnderRandomSchedules")
	seedCount = flag.Uint64("seeds", 100, "the number of seeds of TestStateMachineUnderRandomSchedules")
	isTracing = flag.Bool("trace-events", false, "print every simulated event")
)

// minCoverageSeeds is the number of seeds from which every kind of event in expectedEvents must occur.
const minCoverageSeeds = 100

var expectedEvents = []string{"applied commands", "rejected commands", "task changes", "snapshot transferred", "rejoin completed", "reconfiguration"}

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
	totals := simulation.Sweep(*firstSeed, *seedCount, runStateMachine, func(seed uint64, err error) {
		t.Errorf("%v\nreplay: go test ./internal/manager -run %s -first-seed %d -seeds 1 -trace-events", err, t.Name(), seed)
	})
	for _, line := range totals.FormatLines() {
		t.Log(line)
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
