package process

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/worker/driver/process/supervisor"
)

func TestTaskThatAShutdownInterruptsFailsAlsoWhileTheAgentRuns(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	f.startTask(1, createScriptSpec(`trap 'exit 0' TERM; echo ready; sleep 1000 & wait`))
	f.waitForLine(1)
	pid := f.getEntry(1).PID
	// Both signals go to one thread, whose handler has returned before it takes the second.
	require.NoError(t, syscall.Tgkill(pid, pid, syscall.SIGTERM))
	waitUntil(t, "the supervisor takes SIGTERM", func() bool {
		return strings.Contains(string(lo.Must(os.ReadFile(fmt.Sprint("/proc/", pid, "/status")))), "SigPnd:\t0000000000000000")
	})
	require.NoError(t, syscall.Tgkill(pid, pid, supervisor.StopSignal))
	f.expectExit(1, 128+int32(syscall.SIGTERM), "")
}

func TestExitFileHasItsBlockBeforeTheTaskExits(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	f.startTask(1, createScriptSpec(`trap 'exit 0' TERM; echo ready; sleep 1000 & wait`))
	f.waitForLine(1)
	token := f.getEntry(1).Token
	reserved := lo.Must(os.Stat(f.getExitPath(token)))
	_, isRecorded := f.findRecordedExit(token)
	require.False(t, isRecorded)
	f.Stop(1)
	f.expectExit(1, 0, "")
	written := lo.Must(os.Stat(f.getExitPath(token)))
	require.True(t, os.SameFile(reserved, written))
	require.Equal(t, reserved.Size(), written.Size())
}
