package simulation

import "testing"

func TestPacedSchedules(t *testing.T) {
	options := getOptions()
	options.IsComposed, options.isPaced = true, true
	sweepSeeds(t, (*seedCount+3)/4, options)
}
