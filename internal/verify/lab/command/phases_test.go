package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComponentsRecordEveryMilestoneOfThePhases(t *testing.T) {
	directory := t.TempDir()
	runLab(t, directory, "generate trace.jsonl --preset small --duration 2s --fault byzantine:manager:2:slow@0s")
	require.Contains(t, runLab(t, directory, "run trace.jsonl --phases --concentrators 1 --no-pin --report report.json"), "certification")
	phases := loadReport(t, directory).Phases
	require.Greater(t, phases.Total.Count, phases.IncompletePaths)
	for _, phase := range phases.Phases[:len(phases.Phases)-1] {
		require.Positive(t, phase.Mean, phase.Name)
		// The emulated links deliver nothing early.
		require.GreaterOrEqual(t, phase.Mean, phase.Propagation/2, phase.Name)
	}
}
