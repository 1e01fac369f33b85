package process

import (
	"os"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestExitIsReportedWhileTheSupervisorWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	f := openFixture(t, Config{AllowCommands: true})
	f.startTask(1, createScriptSpec("exec sleep 1000"))
	// Opening a FIFO blocks, like opening a file of a frozen file system for writing.
	exitPath := f.getExitPath(f.getEntry(1).Token)
	require.NoError(t, os.Remove(exitPath))
	require.NoError(t, syscall.Mkfifo(exitPath, 0o600))
	defer func() {
		fifo := lo.Must(os.OpenFile(exitPath, os.O_RDWR, 0))
		defer fifo.Close()
		require.NoError(t, os.Remove(exitPath))
	}()
	f.CrashTasks()
	f.expectExit(1, 128+int32(syscall.SIGKILL), "killed")
}
