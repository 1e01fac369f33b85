package helper

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

const testHelperName = "quorate-test-helper"

func init() {
	if os.Getenv("QUORATE_TEST_ORPHAN") != "" {
		// Like a helper in another mount namespace, this process neither locks nor watches the visible log file.
		_, _ = os.Stdout.WriteString("\n")
		_, _ = os.Stdin.Read(make([]byte, 1))
		syscall.Exit(0)
	}
	RunIfSelected(testHelperName, func(string) error { select {} })
}

func TestStartKillsOnlyTheOrphansOfTheSameHelper(t *testing.T) {
	process, executablePath := Process{testHelperName, t.TempDir()}, filepath.Join(t.TempDir(), "exe")
	require.NoError(t, os.Symlink(lo.Must(os.Executable()), executablePath))
	startOrphan := func(arguments ...string) (stopOrphan func() error) {
		command := &exec.Cmd{Path: executablePath, Args: arguments, Env: []string{"QUORATE_TEST_ORPHAN=1"}}
		input, output := lo.Must(command.StdinPipe()), lo.Must(command.StdoutPipe())
		require.NoError(t, command.Start())
		lo.Must(output.Read(make([]byte, 1)))
		return func() error {
			require.NoError(t, input.Close())
			return command.Wait()
		}
	}
	stopSameHelper := startOrphan(process.Name, process.Directory)
	stopOtherWorker, stopOtherHelper := startOrphan(process.Name, t.TempDir()), startOrphan("other", process.Directory)

	require.NoError(t, process.Start())
	t.Cleanup(func() { require.NoError(t, process.Stop(context.Background())) })
	require.EqualError(t, stopSameHelper(), "signal: killed")
	require.NoError(t, stopOtherWorker())
	require.NoError(t, stopOtherHelper())
	require.Error(t, process.Start())
	require.True(t, process.IsRunning())
}
