//go:build smalllimits

package simulation

import (
	"runtime"
	"testing"
)

func TestComposedSchedules(t *testing.T) {
	options := getOptions()
	options.IsComposed = true
	totals := Sweep(*firstSeed, *seedCount, func(seed uint64) (Report, error) { return Run(seed, options) }, func(seed uint64, err error) {
		t.Errorf("%v\nreplay: %s", err, formatReplayCommand(t, seed))
	})
	for _, line := range totals.FormatLines() {
		t.Log(line)
	}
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
