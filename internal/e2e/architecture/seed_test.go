package architecture

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The script runs with a fake go command, which prints the seed that the library rapid would read.
func TestTestScriptFixesTheSeedOfPropertyTests(t *testing.T) {
	const fakeGo = "#!/bin/sh\necho \"seed=$RAPID_SEED\"\n"
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "go"), []byte(fakeGo), 0o700))
	for callerSeed, expected := range map[string]string{"": "seed=1", "0": "seed=0"} {
		command := exec.CommandContext(t.Context(), "../../../scripts/test")
		command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"), "RAPID_SEED="+callerSeed)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, []string{expected}, slices.Compact(strings.Fields(string(output))), "RAPID_SEED=%q", callerSeed)
	}
}
