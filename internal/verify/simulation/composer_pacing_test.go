package simulation

import "testing"

func TestPacedSchedules(t *testing.T) {
	options := getOptions()
	options.IsComposed, options.isPaced = true, true
	totals := Sweep(*firstSeed, (*seedCount+3)/4, func(seed uint64) (Report, error) { return Run(seed, options) }, func(seed uint64, err error) {
		t.Errorf("%v\nreplay: %s", err, formatReplayCommand(t, seed))
	})
	for _, line := range totals.FormatLines() {
		t.Log(line)
	}
}
