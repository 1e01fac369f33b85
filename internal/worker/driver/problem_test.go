package driver_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
)

func mountSmallDisk(t *testing.T, directory, size string) {
	require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size="+size))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

func TestFullSecretsDirectoryBlocksOnlyTasksWithSecretFiles(t *testing.T) {
	dockertest.RequireIsolation(t)
	for _, f := range []*fixture{newProcessFixture(t), newDockerFixture(t)} {
		require.False(t, f.GetTraits().GetProblem().BlocksTasks())
		mountSmallDisk(t, f.secretsDirectory, "64k")
		require.ErrorIs(t, os.WriteFile(filepath.Join(f.secretsDirectory, "fill"), make([]byte, 1<<20), 0o600), syscall.ENOSPC)
		f.restartAgent()
		problem := f.GetTraits().GetProblem()
		require.True(t, problem.GetBlocksSecretFiles() && !problem.GetBlocksStandIns() && problem.GetScope() == 0, "problem: %v", problem)
	}
}

func TestFullDiskOfAProcessWorkerBlocksSimulatedTasks(t *testing.T) {
	dockertest.RequireIsolation(t)
	f := newProcessFixture(t)
	mountSmallDisk(t, f.directory, "16m")
	f.restartAgent()
	fillPath := filepath.Join(f.directory, "fill")
	require.ErrorIs(t, os.WriteFile(fillPath, make([]byte, 17<<20), 0o600), syscall.ENOSPC)
	f.waitUntil("the problem", func() bool { return f.GetTraits().GetProblem().GetBlocksStandIns() })
	require.NoError(t, os.Remove(fillPath))
	f.waitUntil("the end of the problem", func() bool { return f.GetTraits().GetProblem() == nil })
}
