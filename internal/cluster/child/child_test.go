package child

import (
	"bufio"
	"io"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startScript returns once script has printed a line.
func startScript(t *testing.T, script string, config Config) *Process {
	printed := make(chan struct{})
	config.Name, config.LogPath = "script", filepath.Join(t.TempDir(), "log")
	config.ReadOutput = func(output io.Reader) {
		bufio.NewScanner(output).Scan()
		close(printed)
	}
	process, err := Start(exec.Command("sh", "-c", script), config)
	require.NoError(t, err)
	t.Cleanup(func() { Kill(process) })
	<-printed
	return process
}

func TestUnexpectedExitIsReportedWithTheLog(t *testing.T) {
	exits := make(chan error, 1)
	process := startScript(t, "echo disk full >&2; exit 3", Config{OnUnexpectedExit: func(p *Process) { exits <- p.Wait() }})
	require.EqualError(t, <-exits, `script: exit status 3; its log ends with "disk full\n"`)
	require.False(t, process.IsRunning())
	require.NoError(t, process.Stop())
}

func TestStopEndsAPausedProcess(t *testing.T) {
	process := startScript(t, "trap 'exit 4' TERM; echo; while sleep 0.05; do :; done", Config{OnUnexpectedExit: func(*Process) {
		t.Error("a requested exit was reported as unexpected")
	}})
	require.NoError(t, Pause(process))
	require.Equal(t, "T", lo.Must(lo.Must(procfs.NewProc(process.PID())).Stat()).State)
	require.ErrorContains(t, process.Stop(), "exit status 4")
}

func TestStopKillsAProcessThatIgnoresSIGTERM(t *testing.T) {
	process := startScript(t, "trap '' TERM; echo; exec sleep 600", Config{StopTimeout: time.Millisecond})
	require.EqualError(t, process.Stop(), "script: no exit after SIGTERM within 1ms")
	require.False(t, process.IsRunning())
}

func TestProcessStartsOnItsCores(t *testing.T) {
	var available, expected, actual unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &available))
	for core := 0; expected.Count() == 0; core++ {
		if available.IsSet(core) {
			expected.Set(core)
		}
	}
	process := startScript(t, "echo; exec sleep 600", Config{Cores: &expected})
	require.NoError(t, unix.SchedGetaffinity(process.PID(), &actual))
	require.Equal(t, expected, actual)
}

func TestMissingExecutableFailsTheStart(t *testing.T) {
	_, err := Start(exec.Command("no-such-program"), Config{Name: "manager1"})
	require.ErrorContains(t, err, "start manager1")
}
