package command

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The colluding client has no duration, so it still sends commands during the final read.
func TestSyntheticWorkersConvergeBesideAColludingClient(t *testing.T) {
	directory := t.TempDir()
	strategy := `{"client":{"commands_per_second":500,"command_bytes":10,"recipients":[true,true,true,true]}}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, "strategy.json"), []byte(strategy), 0o600))
	runLab(t, directory, "generate trace.jsonl --preset small --workers 40 --duration 2s --fault byzantine:manager:2:strategy:strategy.json@0s")
	output, err := newLabCommand(t, directory, "run trace.jsonl --agents 4").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "add --concentrators")

	require.Contains(t, runLab(t, directory, "run trace.jsonl --agents 4 --concentrators 1 --no-pin --report report.json"), "SYNTHETIC  36 workers")
	report := loadReport(t, directory)
	require.Positive(t, report.Checked.FinalTasks)
	require.Positive(t, report.AgentEffectMs.Count)
	require.Less(t, report.AgentEffectMs.Count, report.EffectMs.Count)
}
