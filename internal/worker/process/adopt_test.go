package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/require"
	"github.com/quorate/quorate/internal/worker/driver"
)

const (
	crashDirectoryVariable = "QUORATE_TEST_CRASH_DIRECTORY"
	probeFileVariable      = "QUORATE_TEST_PROBE_FILE"
)

// TestMain lets the test binary act as an agent that starts tasks and is then killed.
func TestMain(m *testing.M) {
	directory := os.Getenv(crashDirectoryVariable)
	if directory == "" {
		os.Exit(m.Run())
	}
	opened, err := Open(Config{Directory: directory, AllowCommands: true})
	if err != nil {
		panic(err)
	}
	if path := os.Getenv(probeFileVariable); path != "" {
		startHungProbe(opened, path)
	} else {
		opened.Start(createTask(1, createScriptSpec("echo $$; exec sleep 1000")))
		opened.Start(createTask(2, createScriptSpec("echo $$; exec sleep 1000")))
		opened.Start(createTask(3, createScriptSpec("sleep 1000 & echo $!; wait")))
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

// startHungProbe starts a task whose first probe hangs, and waits until path holds the PIDs of that probe and its child.
func startHungProbe(opened *Driver, path string) {
	spec := createScriptSpec("exec sleep 1000")
	spec.HealthCheck = &api.HealthCheck{Command: []string{"sh", "-c", `[ -e "$0" ] && exit; sleep 100 & echo $$ $! > "$0"; wait`, path}}
	opened.Start(createTask(1, spec))
	for content, deadline := []byte(nil), time.Now().Add(testTimeout); len(content) == 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		content, _ = os.ReadFile(path)
	}
}

// openAfterCrash runs the agent of TestMain with variables, and opens its directory.
func openAfterCrash(t *testing.T, variables ...string) *fixture {
	t.Helper()
	directory := t.TempDir()
	agent := exec.Command(os.Args[0])
	agent.Env = slices.Concat(os.Environ(), variables, []string{crashDirectoryVariable + "=" + directory})
	if output, err := agent.CombinedOutput(); agent.ProcessState.ExitCode() != -1 {
		t.Fatalf("the agent returned %v, expected death by signal: %s", err, output)
	}
	return openFixture(t, Config{Directory: directory, AllowCommands: true})
}

func TestProbeOfKilledAgentIsKilledAndItsTaskAdopted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "probe")
	f := openAfterCrash(t, probeFileVariable+"="+path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	pids := strings.Fields(string(content))
	waitUntil(t, "the probe and its child exit", func() bool { return !isRunning(pids[0]) && !isRunning(pids[1]) })
	waitUntil(t, "the task passes a new probe", func() bool { return f.getStatus(1).Healthy })
	if !isRunning(strconv.Itoa(f.getEntry(1).PID)) {
		t.Errorf("the task has the status %+v, expected a running process", f.getStatus(1))
	}
}

func TestTasksOfKilledAgentAreAdoptedAndNeverRunTwice(t *testing.T) {
	f := openAfterCrash(t)
	if _, err := Open(f.config); err == nil {
		t.Fatal("a second driver has opened the directory")
	}
	pid, descendant, leader := f.waitForLine(1), f.waitForLine(3), f.getEntry(3).PID

	// The main process of task 3 dies while no agent runs.
	require.NoError(t, f.Close())
	require.NoError(t, syscall.Kill(leader, syscall.SIGKILL))
	waitUntil(t, "the main process exits", func() bool { return !isRunning(strconv.Itoa(leader)) })
	f = f.reopen()
	waitUntil(t, "task 3 fails", func() bool { return f.getStatus(3).ExitCode != 0 })
	waitUntil(t, "its descendant exits", func() bool { return !isRunning(descendant) })

	for taskID := range uint64(3) {
		f.startTask(taskID+1, createScriptSpec("echo again"))
	}
	if running := f.ListRunning(); !slices.Equal(running, []uint64{1, 2}) || f.readLog(1) != pid+"\n" || !isRunning(pid) {
		t.Fatalf("tasks %v run, and task 1 has written %q", running, f.readLog(1))
	}
	f.Stop(1)
	waitUntil(t, "task 1 exits", func() bool { return f.getStatus(1).Exited })
	if isRunning(pid) || f.getStatus(1).ExitCode == 0 {
		t.Errorf("the status after the stop is %+v", f.getStatus(1))
	}
}

func TestProcessWithoutStoredPIDIsFoundByItsToken(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	f.startTask(1, createScriptSpec("sleep 1000 & echo ready; wait"))
	f.waitForLine(1)
	pid := f.getEntry(1).PID
	f.editEntry(1, func(e *entry) { e.PID, e.StartTicks, e.Started, e.Healthy = 0, 0, false, false })
	f = f.reopen()
	if adopted := f.getEntry(1); adopted.PID != pid || !adopted.Started || adopted.Exited {
		t.Errorf("the entry is %+v, expected the running process %d", adopted, pid)
	}
}

func TestReusedPIDIsNeitherAdoptedNorSignalled(t *testing.T) {
	bystander := exec.Command("sleep", "1000")
	bystander.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, bystander.Start())
	defer bystander.Process.Kill() //nolint:errcheck // It has been killed already unless the test failed.
	stat, err := readProcessStat(bystander.Process.Pid)
	require.NoError(t, err)

	for expected, edit := range map[string]func(*entry){
		"while the agent was not running": func(e *entry) { e.StartTicks-- },
		"machine has restarted":           func(e *entry) { e.BootID = "an earlier boot" },
	} {
		f := openFixture(t, Config{})
		f.startTask(1, &api.TaskSpec{})
		require.NoError(t, f.StopAll(t.Context()))
		f.editEntry(1, func(e *entry) { e.Exited, e.PID, e.StartTicks = false, stat.pid, stat.startTicks; edit(e) })
		f = f.reopen()
		f.Stop(1)
		f.expectExit(1, driver.ExitCodeUnknown, expected)
	}
	require.NoError(t, bystander.Process.Signal(syscall.SIGUSR1))
	if err := bystander.Wait(); bystander.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGUSR1 {
		t.Errorf("the other process ended with %v, expected the test's own signal", err)
	}
}
