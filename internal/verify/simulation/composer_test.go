//go:build smalllimits

package simulation

import (
	"runtime"
	"testing"
)

func TestComposedSchedules(t *testing.T) {
	options := getOptions()
	options.IsComposed = true
	sweepSeeds(t, *seedCount, options)
}

// The measure covers the whole process, so the seeds run one after the other.
func TestWorkForEachPeerInComposedSchedules(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	totals := Totals{}
	for seed := *firstSeed; seed-*firstSeed < *seedCount/5; seed++ {
		report, err := Run(seed, Options{IsComposed: true, MeasuresWork: true})
		if err != nil {
			t.Error(err)
		}
		totals.addReport(report)
	}
	for _, line := range totals.FormatLines() {
		t.Log(line)
	}
}

func TestSearchOfComposedSchedules(t *testing.T) { runSearches(t, Options{IsComposed: true}) }

func TestSearchOfWorkInComposedSchedules(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runSearches(t, Options{IsComposed: true, MeasuresWork: true})
}
