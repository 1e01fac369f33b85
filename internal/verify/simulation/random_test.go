package simulation

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"testing"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/validity"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomSchedules")
	seedCount = flag.Uint64("seeds", 1000, "the number of seeds of TestRandomSchedules")
	isTracing = flag.Bool("trace-events", false, "print every simulated event")
	// The payloads of most schedules are too small for the threshold of production.
	executesInBackground = flag.Bool("background", false, "execute every block with a payload in the background")
)

func getOptions() Options {
	options := Options{ExecutesInBackground: *executesInBackground}
	if *isTracing {
		options.Trace = os.Stdout
	}
	return options
}

// formatReplayCommand returns the command that traces one seed of the running test, with the limits of this build.
func formatReplayCommand(t *testing.T, seed uint64) string {
	tags := ""
	if consensus.WindowBlocks != validity.WindowBlocks {
		tags = " -tags smalllimits"
	}
	return fmt.Sprintf("go test%s ./internal/verify/simulation -run %s -first-seed %d -seeds 1 -trace-events -background=%t",
		tags, t.Name(), seed, *executesInBackground)
}

//test:smalllimits
func TestRandomSchedules(t *testing.T) { sweepSeeds(t, *seedCount, getOptions()) }

func TestBackgroundExecutionUnderRandomSchedules(t *testing.T) {
	options := getOptions()
	options.ExecutesInBackground = true
	sweepSeeds(t, max(*seedCount/5, 1), options)
}

func sweepSeeds(t *testing.T, count uint64, options Options) Totals {
	run := func(seed uint64) (Report, error) { return Run(seed, options) }
	totals := Sweep(*firstSeed, count, run, func(seed uint64, err error) {
		t.Errorf("%v\nreplay: %s", err, formatReplayCommand(t, seed))
	})
	for _, line := range totals.FormatLines() {
		t.Log(line)
	}
	return totals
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

// In this schedule, a manager restarts while the view of its floor goes on, and no work would end that view.
func TestRejoinEndsAfterARestartAtItsFloor(t *testing.T) {
	if _, err := Run(478437, getOptions()); err != nil {
		t.Error(err)
	}
}
