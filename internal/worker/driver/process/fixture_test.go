package process

import (
	"context"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

const testTimeout = 60 * time.Second

// fixture is a driver and the statuses that it has reported. All tasks are killed when the test ends.
type fixture struct {
	*Driver
	t testing.TB

	statusMutex sync.Mutex
	statuses    map[uint64]driver.Status
}

func openFixture(t testing.TB, config Config) *fixture {
	t.Helper()
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	opened, err := Open(config)
	require.NoError(t, err)
	f := &fixture{Driver: opened, t: t, statuses: map[uint64]driver.Status{}}
	t.Cleanup(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		require.NoError(t, f.StopAll(ctx))
		require.NoError(t, f.Close())
	})
	records, err := f.Attach(f.recordStatus)
	require.NoError(t, err)
	for _, record := range records {
		f.recordStatus(record.Status)
	}
	return f
}

// reopen replaces the driver, as a restart of the agent does.
func (f *fixture) reopen() *fixture {
	f.t.Helper()
	require.NoError(f.t, f.Close())
	return openFixture(f.t, f.config)
}

func (f *fixture) recordStatus(status driver.Status) {
	f.statusMutex.Lock()
	defer f.statusMutex.Unlock()
	f.statuses[status.TaskID] = status.Merge(f.statuses[status.TaskID])
}

func (f *fixture) getStatus(taskID uint64) driver.Status {
	f.statusMutex.Lock()
	defer f.statusMutex.Unlock()
	return f.statuses[taskID]
}

func createTask(taskID uint64, spec *api.TaskSpec, secrets ...[]byte) driver.Task {
	return driver.Task{Identity: driver.Identity{ID: taskID, Service: "web", Slot: 3}, Spec: spec, Secrets: secrets}
}

func createScriptSpec(script string) *api.TaskSpec {
	return &api.TaskSpec{Command: []string{"sh", "-c", script}}
}

func (f *fixture) startTask(taskID uint64, spec *api.TaskSpec, secrets ...[]byte) driver.Status {
	status := f.Start(createTask(taskID, spec, secrets...))
	f.recordStatus(status)
	return status
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func (f *fixture) expectExit(taskID uint64, exitCode int32, message string) {
	f.t.Helper()
	waitUntil(f.t, "the task exits", func() bool { return f.getStatus(taskID).Exited })
	if status := f.getStatus(taskID); status.ExitCode != exitCode || !strings.Contains(status.Message, message) {
		f.t.Fatalf("the status is %+v, expected code %d and message %q", status, exitCode, message)
	}
}

func (f *fixture) readLog(taskID uint64) string {
	f.t.Helper()
	data, _, err := f.ReadLog("web", taskID, 0, 1<<20)
	require.NoError(f.t, err)
	return string(data)
}

// waitForLine returns the first line of the task's output.
func (f *fixture) waitForLine(taskID uint64) string {
	f.t.Helper()
	waitUntil(f.t, "the task writes a line", func() bool { return strings.Contains(f.readLog(taskID), "\n") })
	line, _, _ := strings.Cut(f.readLog(taskID), "\n")
	return line
}

// editEntry changes what the ledger says about a task.
func (f *fixture) editEntry(taskID uint64, edit func(*entry)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	edited := f.tasks[taskID].entry
	edit(&edited)
	f.saveEntry(&edited)
}

func (f *fixture) getEntry(taskID uint64) entry {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.tasks[taskID].entry
}

// isRunning reports whether pid names a process other than a zombie.
func isRunning(pid string) bool {
	commandLine, err := os.ReadFile("/proc/" + pid + "/cmdline")
	return err == nil && len(commandLine) > 0
}
