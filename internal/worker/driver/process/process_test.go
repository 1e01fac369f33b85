package process

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

const (
	maxLogBytes    = logstore.MaxLogBytes
	maxRetiredLogs = logstore.MaxRetiredLogs
)

func TestWorkerWithoutCommandsRunsNothingFromTheSpec(t *testing.T) {
	f := openFixture(t, Config{})
	marker := filepath.Join(t.TempDir(), "marker")
	spec := createScriptSpec("touch " + marker)
	spec.Env, spec.HealthCheck = []string{"LD_PRELOAD=" + marker}, &api.HealthCheck{Command: spec.Command, IntervalMs: 1}
	if status := f.startTask(1, spec); !status.Started || !status.Healthy {
		t.Fatalf("the status is %+v, expected started and healthy", status)
	}
	readProcessFile := func(name string) string {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", f.getEntry(1).PID, name))
		require.NoError(t, err)
		return string(content)
	}
	waitUntil(t, "the process sleeps", func() bool {
		return strings.HasPrefix(readProcessFile("cmdline"), "sleep\x00") && readProcessFile("environ") != ""
	})
	if environment := readProcessFile("environ"); strings.Contains(environment, "LD_PRELOAD") {
		t.Errorf("the environment is %q", environment)
	}
	f.Stop(1)
	f.expectExit(1, 128+int32(syscall.SIGTERM), "terminated")
	if _, err := os.Stat(marker); err == nil {
		t.Error("a command of the spec has run")
	}
}

func TestCommandGetsOnlyItsOwnEnvironment(t *testing.T) {
	t.Setenv("AGENT_VARIABLE", "private")
	f := openFixture(t, Config{AllowCommands: true})
	f.startTask(7, &api.TaskSpec{Command: []string{"env"}, Env: []string{"A=1", "A=2", "QUORATE_TASK_ID=forged"}})
	f.expectExit(7, 0, "exited with code 0")
	expected := []string{
		"A=2", "PATH=" + defaultSearchPath, "QUORATE_SERVICE=web", "QUORATE_TASK_ID=7", "QUORATE_TASK_SLOT=3",
		tokenVariable + "=" + f.getEntry(7).Token,
	}
	if variables := slices.Sorted(strings.FieldsSeq(f.readLog(7))); !slices.Equal(variables, expected) {
		t.Errorf("the environment is %q, expected %q", variables, expected)
	}

	spec := createScriptSpec("pwd >&2; exit 3")
	spec.WorkingDirectory = "/usr"
	f.startTask(8, spec)
	f.expectExit(8, 3, "exited with code 3")
	if output := f.readLog(8); output != "/usr\n" {
		t.Errorf("the output is %q", output)
	}
}

func TestFailedStartNamesItsCause(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	secretSpec := func(target string) *api.TaskSpec {
		return &api.TaskSpec{Secrets: []*api.SecretReference{{Name: "key", Target: target}}}
	}
	for index, test := range []struct {
		spec     *api.TaskSpec
		expected string
	}{
		{&api.TaskSpec{Command: []string{"no-such-program"}}, `"no-such-program" is not in PATH`},
		{&api.TaskSpec{Command: []string{"true"}, WorkingDirectory: "/no/such/directory"}, "/no/such/directory"},
		{&api.TaskSpec{Command: []string{"true", "a\x00b"}}, "invalid argument"},
		{&api.TaskSpec{StopSignal: "SIGNOTHING"}, `"SIGNOTHING" is unknown`},
		{secretSpec("../outside"), "not a file name"},
		{secretSpec(".."), "not a file name"},
	} {
		taskID := uint64(index + 1)
		if f.startTask(taskID, test.spec, make([][]byte, len(test.spec.Secrets))...).Started {
			t.Errorf("spec %v has started", test.spec)
		}
		f.expectExit(taskID, driver.ExitCodeUnknown, test.expected)
	}
}

func TestStopUsesSignalThenKillsTheGroup(t *testing.T) {
	for _, isAdopted := range []bool{false, true} {
		t.Run(fmt.Sprint("adopted=", isAdopted), func(t *testing.T) {
			f := openFixture(t, Config{AllowCommands: true})
			graceful := createScriptSpec(`trap "echo stopping; exit 0" USR1; echo ready; while :; do sleep 0.05; done`)
			graceful.StopSignal, graceful.StopGracePeriodMs = "usr1", new(uint32(testTimeout.Milliseconds()))
			f.startTask(1, graceful)
			stubborn := createScriptSpec(`trap "" TERM; sleep 1000 & echo $!; wait`)
			stubborn.StopGracePeriodMs = new(uint32(200))
			f.startTask(2, stubborn)
			f.waitForLine(1)
			descendant := f.waitForLine(2)
			if isAdopted {
				f = f.reopen()
			}

			stoppedAt := time.Now()
			f.Stop(1)
			f.Stop(2)
			waitUntil(t, "both tasks exit", func() bool { return len(f.ListRunning()) == 0 })
			if elapsed := time.Since(stoppedAt); elapsed < 200*time.Millisecond {
				t.Errorf("the task was killed after %v, within its grace period", elapsed)
			}
			if output := f.readLog(1); !strings.HasSuffix(output, "stopping\n") {
				t.Errorf("the output is %q, expected that of the signal handler", output)
			}
			waitUntil(t, "the descendant exits", func() bool { return !isRunning(descendant) })
		})
	}
}

func TestExitEndsDescendants(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	f.startTask(1, createScriptSpec("sleep 1000 & echo $!"))
	f.expectExit(1, 0, "")
	waitUntil(t, "the descendant exits", func() bool { return !isRunning(f.waitForLine(1)) })
}

func TestTaskEndsWithTheProcessesThatLeftItsGroup(t *testing.T) {
	// A daemon in a session of its own, without the task's token, whose child is in a further session.
	const startDaemon = `(env -i setsid sh -c 'setsid sleep 1000 & echo $$ $!; wait' &); `
	for name, endTask := range map[string]func(*fixture){"stop": func(f *fixture) { f.Stop(1) }, "crash": func(f *fixture) { f.CrashTasks() }} {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t, Config{AllowCommands: true})
			f.startTask(1, createScriptSpec(startDaemon+"exec sleep 1000"))
			pids := strings.Fields(f.waitForLine(1))
			endTask(f)
			waitUntil(t, "the task exits", func() bool { return len(f.ListRunning()) == 0 })
			for _, pid := range pids {
				if isRunning(pid) {
					t.Errorf("process %s runs after the exit of its task", pid)
					require.NoError(t, syscall.Kill(lo.Must(strconv.Atoi(pid)), syscall.SIGKILL))
				}
			}
		})
	}
}

func TestOrphanIsReapedAndDoesNotEndItsTask(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	f.startTask(1, createScriptSpec(`pid=$(sh -c 'sleep 0.05; exit 3' >/dev/null & echo $!); while [ -e /proc/$pid ]; do sleep 0.01; done; exit 7`))
	f.expectExit(1, 7, "")
}

func TestOtherChildrenOfTheProcessAreLeftAlone(t *testing.T) {
	foreign := exec.Command("sh", "-c", "exit 5")
	require.NoError(t, foreign.Start())
	require.NoError(t, unix.Waitid(unix.P_PID, foreign.Process.Pid, &unix.Siginfo{}, unix.WEXITED|unix.WNOWAIT, nil))
	f := openFixture(t, Config{})
	f.startTask(1, &api.TaskSpec{})
	f.CrashTasks()
	f.expectExit(1, 128+int32(syscall.SIGKILL), "killed")
	if err := foreign.Wait(); foreign.ProcessState.ExitCode() != 5 {
		t.Errorf("Wait of the other child returned %v, expected exit code 5", err)
	}
}

func countDescriptors(t testing.TB) int {
	descriptors, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(descriptors)
}

func TestChildrenNeedNoThreadOrDescriptorEach(t *testing.T) {
	const taskCount = 400
	f := openFixture(t, Config{})
	threads := pprof.Lookup("threadcreate")
	threadCount, descriptorCount := threads.Count(), countDescriptors(t)
	for taskID := range uint64(taskCount) {
		f.startTask(taskID+1, &api.TaskSpec{})
	}
	if added := threads.Count() - threadCount; added > taskCount/4 || countDescriptors(t) > descriptorCount+8 {
		t.Errorf("%d tasks added %d threads and %d descriptors", taskCount, added, countDescriptors(t)-descriptorCount)
	}
	if count := len(f.ListRunning()); count != taskCount {
		t.Errorf("%d tasks run, expected %d", count, taskCount)
	}
	require.NoError(t, f.StopAll(t.Context()))
	f.expectExit(taskCount, 128+int32(syscall.SIGTERM), "the worker shut down")
}

func TestLedgerIsCompactedAndRecoversFromFailedWrite(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	f.startTask(1, &api.TaskSpec{})
	for taskID := uint64(2); taskID < maxObsoleteRecords/2; taskID++ {
		f.startTask(taskID, &api.TaskSpec{Command: []string{"/no/such/program"}})
		f.Remove(taskID)
	}
	require.NoError(t, f.ledger.log.Close())
	if f.startTask(9000, &api.TaskSpec{}).Started {
		t.Error("a task started without a durable entry")
	}
	f.startTask(9001, &api.TaskSpec{})

	f = f.reopen()
	if running := f.ListRunning(); !slices.Equal(running, []uint64{1, 9001}) || len(f.tasks) != 3 || f.ledger.recordCount > 20 {
		t.Errorf("tasks %v run, of %d, and the ledger has %d records", running, len(f.tasks), f.ledger.recordCount)
	}
}

func TestCrashLoopDisplacesOnlyItsOwnRetiredLogs(t *testing.T) {
	f := openFixture(t, Config{})
	require.NoError(t, os.WriteFile(f.getLogPath("web", 1), []byte("replaced\n"), 0o600))
	for index := range uint64(2 * maxRetiredLogs) {
		require.NoError(t, os.WriteFile(f.getLogPath("crashing", 2+index), []byte("crashed\n"), 0o600))
	}
	f = f.reopen()
	logs := lo.Must(os.ReadDir(filepath.Dir(f.getLogPath("", 0))))
	if _, err := os.Stat(f.getLogPath("crashing", 2*maxRetiredLogs+1)); err != nil || len(logs) != maxRetiredLogs || f.readLog(1) != "replaced\n" {
		t.Errorf("there are %d logs, expected %d with the oldest and the newest (error %v)", len(logs), maxRetiredLogs, err)
	}
}

func TestWriteToDevStderrKeepsEarlierOutput(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	f.startTask(1, createScriptSpec("echo first; echo second > /dev/stderr; printf third > /dev/stdout"))
	f.expectExit(1, 0, "")
	if output := f.readLog(1); output != "first\nsecond\nthird" {
		t.Errorf("the output is %q", output)
	}
}

func TestSecretsAreFilesOnTmpfsUntilTheExit(t *testing.T) {
	const value = "correct horse battery staple"
	f := openFixture(t, Config{AllowCommands: true})
	spec := createScriptSpec(`cd $QUORATE_SECRETS_DIR; echo $(stat -c %a . *) * $(cat db.txt | wc -c); exec sleep 1000`)
	spec.Secrets = []*api.SecretReference{{Name: "database", Target: "db.txt"}, {Name: "empty"}}
	f.startTask(1, spec, []byte(value), nil)
	if line := f.waitForLine(1); line != "700 400 400 db.txt empty "+strconv.Itoa(len(value)) {
		t.Errorf("the task sees %q", line)
	}
	if err := exec.Command("grep", "-rq", value, f.config.Directory).Run(); err == nil {
		t.Error("the secret is in the driver's directory")
	}
	path := f.getEntry(1).SecretsPath
	if strings.Contains(path, f.getEntry(1).Token) {
		t.Errorf("the path %s shows the task's token to other users", path)
	}
	f = f.reopen()
	if content, err := os.ReadFile(filepath.Join(path, "db.txt")); string(content) != value {
		t.Errorf("after a restart the file holds %q (error %v)", content, err)
	}
	require.NoError(t, f.StopAll(t.Context()))
	if _, err := os.Stat(path); !os.IsNotExist(err) {
		t.Errorf("after the exit, the secrets directory gives %v", err)
	}
}

func TestSpecCannotSetTheSecretsDirectory(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	spec := createScriptSpec("echo ${QUORATE_SECRETS_DIR-unset}")
	spec.Env = []string{"QUORATE_SECRETS_DIR=/forged"}
	f.startTask(1, spec)
	if line := f.waitForLine(1); line != "unset" {
		t.Errorf("a task without secrets has QUORATE_SECRETS_DIR %q", line)
	}
}

func TestSecretsAreRefusedOnOtherFileSystems(t *testing.T) {
	directory := t.TempDir()
	var fileSystem unix.Statfs_t
	if require.NoError(t, unix.Statfs(directory, &fileSystem)); fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("the temporary directory is on tmpfs")
	}
	f := openFixture(t, Config{SecretsDirectory: directory})
	f.startTask(1, &api.TaskSpec{Secrets: []*api.SecretReference{{Name: "key"}}}, []byte("value"))
	f.expectExit(1, driver.ExitCodeUnknown, "not on tmpfs")
	if files, _ := os.ReadDir(directory); len(files) != 0 {
		t.Errorf("the directory holds %v", files)
	}
}

func TestLogIsBoundedAndKeepsOffsetsAcrossRestart(t *testing.T) {
	const size = 3 * maxLogBytes
	f := openFixture(t, Config{AllowCommands: true})
	gate := filepath.Join(t.TempDir(), "gate")
	f.startTask(1, createScriptSpec(fmt.Sprintf(
		"echo 1; until [ -e %s ]; do sleep 0.02; done; yes x | head -c %d; echo end; exec sleep 1000", gate, size-6)))
	f.waitForLine(1)
	// The output is written while no driver is open.
	require.NoError(t, f.Close())
	require.NoError(t, os.WriteFile(gate, nil, 0o600))
	var stat unix.Stat_t
	waitUntil(t, "all is written", func() bool { return unix.Stat(f.getLogPath("web", 1), &stat) == nil && stat.Size == size })
	if stat.Blocks*512 >= maxLogBytes*3/2 {
		t.Errorf("without an agent, the log takes %d bytes on disk, expected about %d", stat.Blocks*512, maxLogBytes)
	}
	f = f.reopen()
	for _, test := range []struct {
		service                string
		offset, expectedOffset int64
		expected               string
	}{
		{"web", 0, size - maxLogBytes, "x\nx\n"},
		{"web", -4, size - 4, "end\n"},
		{"web", size, size, ""},
		{"web", -1 << 63, size - maxLogBytes, "x\nx\n"},
		{"web", 1<<63 - 1, size - maxLogBytes, "x\nx\n"},
		{"other", 0, 0, ""},
	} {
		data, offset, err := f.ReadLog(test.service, 1, test.offset, 4)
		if err != nil || string(data) != test.expected || offset != test.expectedOffset {
			t.Errorf("%+v gives %q at %d (error %v)", test, data, offset, err)
		}
	}
}

// A restored cluster assigns the tasks of its backup again, under their old IDs.
func TestLogOfAReusedTaskIDIsNoLongerRetired(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	runAndRemove := func(taskID uint64) {
		f.startTask(taskID, createScriptSpec("true"))
		f.expectExit(taskID, 0, "")
		f.Remove(taskID)
	}
	runAndRemove(1)
	f.startTask(1, createScriptSpec("echo restored; exec sleep 1000"))
	f.waitForLine(1)
	for index := range uint64(maxRetiredLogs) {
		require.NoError(t, os.WriteFile(f.getLogPath("web", 2+index), nil, 0o600))
		require.NoError(t, f.logs.Retire(driver.Identity{Service: "web", ID: 2 + index}))
	}
	if output := f.readLog(1); output != "restored\n" {
		t.Errorf("the log of the running task is %q, expected %q", output, "restored\n")
	}
}

// BenchmarkSleepingTasks starts b.N tasks, adopts them and stops them. Run it with -benchtime=15000x.
func BenchmarkSleepingTasks(b *testing.B) { benchmarkTasks(b, &api.TaskSpec{}) }

// BenchmarkSupervisedTasks does the same with a command. Run it with -benchtime=500x.
func BenchmarkSupervisedTasks(b *testing.B) { benchmarkTasks(b, &api.TaskSpec{Command: sleepCommand}) }

func benchmarkTasks(b *testing.B, spec *api.TaskSpec) {
	f := openFixture(b, Config{AllowCommands: true})
	for taskID := uint64(1); b.Loop(); taskID++ {
		if status := f.startTask(taskID, spec); !status.Started {
			b.Fatal(status.Message)
		}
	}
	b.ReportMetric(float64(countDescriptors(b)), "descriptors")
	b.ReportMetric(float64(pprof.Lookup("threadcreate").Count()), "threads")
	startedAt := time.Now()
	f = f.reopen()
	b.ReportMetric(time.Since(startedAt).Seconds(), "s/adopt-all")
	b.ReportMetric(float64(countDescriptors(b)), "adopted-descriptors")
	startedAt = time.Now()
	require.NoError(b, f.StopAll(b.Context()))
	b.ReportMetric(time.Since(startedAt).Seconds(), "s/stop-all")
}
