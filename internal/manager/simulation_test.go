package manager

import (
	"flag"
	"maps"
	"os"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/verify/simulation"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestStateMachineUnderRandomSchedules")
	seedCount = flag.Uint64("seeds", minCoverageSeeds, "the number of seeds of TestStateMachineUnderRandomSchedules")
	isTracing = flag.Bool("trace-events", false, "print every simulated event")
)

// minCoverageSeeds is the number of seeds from which every expected kind of event must occur. The rarest, a
// reconfiguration, occurs in one of 50.
const minCoverageSeeds = 300

// runStateMachine runs the schedule of seed, and adds the workload's counts to the report.
func runStateMachine(t *testing.T, seed uint64, isComposed bool) (report simulation.Report, err error) {
	workload := &stateWorkload{}
	options := simulation.Options{NewWorkload: workload.initialize, IsComposed: isComposed}
	options.SetClock = func(now time.Time) { time.Sleep(time.Until(now)) }
	if *isTracing {
		options.Trace = os.Stdout
	}
	synctest.Test(t, func(*testing.T) {
		options.SetClock(consensustest.StartTime)
		report, err = simulation.Run(seed, options)
	})
	if err == nil {
		maps.Copy(report.Counts, workload.counts)
	}
	return report, err
}

func sweepStateMachine(t *testing.T, isComposed bool, expectedEvents ...string) {
	run := func(seed uint64) (simulation.Report, error) { return runStateMachine(t, seed, isComposed) }
	totals := simulation.Sweep(*firstSeed, *seedCount, run, func(seed uint64, err error) {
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

//test:smalllimits
func TestStateMachineUnderRandomSchedules(t *testing.T) {
	sweepStateMachine(t, false, "applied commands", "rejected commands", "forwarded commands", "task changes",
		"snapshot transferred", "rejoin completed", "reconfiguration")
}

func TestSeedDeterminesTheRunOfTheStateMachine(t *testing.T) {
	for seed := range uint64(4) {
		first, _ := runStateMachine(t, seed, false)
		if second, _ := runStateMachine(t, seed, false); !reflect.DeepEqual(first, second) {
			t.Fatalf("seed %d gave %+v, and then %+v", seed, first, second)
		}
	}
}
