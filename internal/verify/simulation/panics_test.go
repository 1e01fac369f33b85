package simulation

import "testing"

func TestRandomSchedulesWithPanics(t *testing.T) {
	options := getOptions()
	options.injectsPanics, options.isNonAdaptive = true, true
	sweepSeeds(t, max(*seedCount/20, 1), options)
}
