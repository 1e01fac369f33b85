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

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

const (
	crashDirectoryVariable = "QUORATE_TEST_CRASH_DIRECTORY"
	probeFileVariable      = "QUORATE_TEST_PROBE_FILE"
)

// TestMain lets the test binary act as an agent that starts tasks and is then killed, or as a task that serves HTTP.
func TestMain(m *testing.M) {
	if port := os.Getenv(serverPortVariable); port != "" {
		serveProbes(port)
	}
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

func TestProcessWithoutStoredPIDIsFoundByItsRecord(t *testing.T) {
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

func TestTaskWhoseStartWasNotSyncedCountsAsStarted(t *testing.T) {
	f := openFixture(t, Config{})
	f.startTask(1, &api.TaskSpec{})
	require.NoError(t, f.StopAll(t.Context()))
	// A power loss leaves the entry that precedes the process.
	f.editEntry(1, func(e *entry) {
		e.PID, e.StartTicks, e.Started, e.Healthy, e.Exited, e.Failure, e.BootID = 0, 0, false, false, false, "", "an earlier boot"
	})
	f = f.reopen()
	f.expectExit(1, driver.ExitCodeUnknown, "machine has restarted")
	require.True(t, f.getStatus(1).Started)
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
		f.editEntry(1, func(e *entry) {
			e.Exited, e.Failure, e.PID, e.StartTicks = false, "", stat.PID, stat.Starttime
			edit(e)
		})
		f = f.reopen()
		f.Stop(1)
		f.expectExit(1, driver.ExitCodeUnknown, expected)
	}
	require.NoError(t, bystander.Process.Signal(syscall.SIGUSR1))
	if err := bystander.Wait(); bystander.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGUSR1 {
		t.Errorf("the other process ended with %v, expected the test's own signal", err)
	}
}

func TestRunningTasksAreAdoptedWhateverBecameOfTheLedger(t *testing.T) {
	for name, script := range map[string]string{
		"truncated":   `truncate -s 600 "$0"/ledger/*.log`,
		"deleted":     `rm -r "$0"`,
		"rolled back": `rm -r "$0" && mv "$1" "$0"`,
	} {
		t.Run(name, func(t *testing.T) {
			f, backup := openFixture(t, Config{AllowCommands: true}), filepath.Join(t.TempDir(), "backup")
			f.startTask(1, &api.TaskSpec{})
			require.NoError(t, os.CopyFS(backup, os.DirFS(f.config.Directory)))
			// Like a server that sets its process title, this task has no token in its environment.
			spec := createScriptSpec(`exec env -i sh -c 'trap "echo stopping; exit 7" TERM; echo ready; sleep 1000 & wait'`)
			spec.Secrets = []*api.SecretReference{{Name: "key"}}
			f.startTask(2, spec, []byte("value"))
			f.startTask(3, &api.TaskSpec{})
			f.waitForLine(2)
			before := f.getEntry(2)
			require.NoError(t, f.Close())
			require.NoError(t, exec.Command("sh", "-c", script, f.config.Directory, backup).Run())

			f = f.reopen()
			if running := f.ListRunning(); !slices.Equal(running, []uint64{1, 2, 3}) || f.getEntry(2).PID != before.PID {
				t.Fatalf("tasks %v run, and the entry of task 2 is %+v, expected process %d", running, f.getEntry(2), before.PID)
			}
			f.Stop(2)
			f.expectExit(2, 7, "exited with code 7")
			if _, err := os.Stat(before.SecretsPath); err == nil || !strings.HasSuffix(f.readLog(2), "stopping\n") {
				t.Errorf("after the stop, the secrets directory gives %v, and the log is %q", err, f.readLog(2))
			}
		})
	}
}

func TestExitWithoutAnAgentKeepsItsCodeAndErasesItsSecrets(t *testing.T) {
	for _, test := range []struct {
		signal       syscall.Signal
		isShutdown   bool
		expectedCode int32
	}{{syscall.SIGTERM, false, 0}, {syscall.SIGUSR1, false, 3}, {syscall.SIGKILL, false, 137}, {syscall.SIGTERM, true, driver.ExitCodeUnknown}} {
		f := openFixture(t, Config{AllowCommands: true})
		spec := createScriptSpec(`trap "sleep 0.2; exit 0" TERM; trap "exit 3" USR1; echo $$; sleep 1000 & wait`)
		spec.Secrets = []*api.SecretReference{{Name: "key"}}
		f.startTask(1, spec, []byte("value"))
		pid, stored := lo.Must(strconv.Atoi(f.waitForLine(1))), f.getEntry(1)
		require.NoError(t, f.Close())
		if test.isShutdown {
			require.NoError(t, syscall.Kill(stored.PID, syscall.SIGTERM))
		}
		require.NoError(t, syscall.Kill(pid, test.signal))
		waitUntil(t, "the supervisor is reaped", func() bool { return syscall.Kill(stored.PID, 0) != nil })
		if _, err := os.Stat(stored.SecretsPath); !os.IsNotExist(err) {
			t.Errorf("after the exit, the secrets directory gives %v", err)
		}
		f.reopen().expectExit(1, test.expectedCode, "")
	}
}

func TestKilledSupervisorLeavesNoProcessOfItsTask(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	f.startTask(1, createScriptSpec("sleep 1000 & echo $$ $!; wait"))
	pids := strings.Fields(f.waitForLine(1))
	require.NoError(t, syscall.Kill(f.getEntry(1).PID, syscall.SIGKILL))
	f.expectExit(1, 137, "killed")
	waitUntil(t, "the task's processes exit", func() bool { return !slices.ContainsFunc(pids, isRunning) })
}

func TestTaskWithoutASupervisorIsAdoptedAndItsLogTrimmed(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	output := lo.Must(os.OpenFile(f.getLogPath("web", 1), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer output.Close()
	earlier := exec.CommandContext(t.Context(), "sh", "-c", "head -c $0 /dev/zero; exec sleep 1000", strconv.Itoa(2*maxLogBytes))
	earlier.Stdout, earlier.SysProcAttr = output, &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, earlier.Start())
	stat := lo.Must(readProcessStat(earlier.Process.Pid))
	f.saveEntry(&entry{ID: 1, Service: "web", RunsCommand: true, Token: "token", BootID: f.bootID, PID: stat.PID, StartTicks: stat.Starttime})
	f = f.reopen()
	waitUntil(t, "the log is trimmed", func() bool {
		info := lo.Must(output.Stat())
		return info.Size() == 2*maxLogBytes && info.Sys().(*syscall.Stat_t).Blocks*512 < maxLogBytes*3/2
	})
	f.Stop(1)
	f.expectExit(1, 143, "terminated")
	_ = earlier.Wait()
}
