package driver_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/moby/client"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/docker"
	"github.com/quorate/quorate/internal/worker/driver/memory"
	"github.com/quorate/quorate/internal/worker/driver/process"
)

// shared is the engine and the registry of all tests. A test that restarts the engine does not run in parallel.
var shared struct {
	once     sync.Once
	engine   *dockertest.Engine
	registry *dockertest.Registry
	image    string
}

func TestMain(m *testing.M) {
	os.Exit(dockertest.RunIsolated(func() int {
		exitCode := m.Run()
		if shared.engine != nil {
			shared.registry.Close()
			return lo.Must(exitCode, shared.engine.Close())
		}
		return exitCode
	}))
}

// fixture is one worker's driver, in the role of its agent.
type fixture struct {
	driver.Driver
	t *testing.T
	// openDriver returns a driver on the same directory each time.
	openDriver func() driver.Driver
	// createSpec returns a spec that runs the steps of the test program. The memory driver runs none.
	createSpec func(steps ...string) *api.TaskSpec
	// programPath and secretsPath are as a task sees them.
	programPath, secretsPath    string
	directory, secretsDirectory string
	// These two are those of the tasks of launchTask.
	featureLevel      uint32
	perTaskVolumeMask uint64

	mutex    sync.Mutex
	statuses map[uint64]driver.Status
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, featureLevel: 4, directory: t.TempDir(), secretsDirectory: lo.Must(os.MkdirTemp("/dev/shm", "driver-test"))}
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		switch d := f.Driver.(type) {
		case *process.Driver:
			require.NoError(t, d.StopAll(ctx))
		case *docker.Driver:
			require.NoError(t, d.RemoveAll(ctx))
		}
		f.closeDriver()
		if err := os.Remove(f.secretsDirectory); err != nil {
			t.Errorf("secrets outlast their tasks: %v", err)
		}
	})
	return f
}

func newMemoryFixture(t *testing.T) *fixture {
	f, tasks := newFixture(t), memory.New()
	f.openDriver = func() driver.Driver { return tasks }
	f.createSpec = func(...string) *api.TaskSpec { return &api.TaskSpec{} }
	f.restartAgent()
	return f
}

func newProcessFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.programPath, f.secretsPath = filepath.Join(f.directory, "program"), "$QUORATE_SECRETS_DIR"
	executable := lo.Must(dockertest.BuildProgram())
	// A child that another test forks during the write would keep the file open, and thus not executable.
	syscall.ForkLock.RLock()
	err := os.WriteFile(f.programPath, executable, 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	f.openDriver = func() driver.Driver {
		return lo.Must(process.Open(process.Config{Directory: f.directory, AllowCommands: true, SecretsDirectory: f.secretsDirectory}))
	}
	f.createSpec = func(steps ...string) *api.TaskSpec {
		return &api.TaskSpec{Command: append([]string{f.programPath}, steps...)}
	}
	f.restartAgent()
	return f
}

func newDockerFixture(t *testing.T) *fixture {
	dockertest.RequireIsolation(t)
	shared.once.Do(func() {
		shared.registry = dockertest.NewRegistry()
		shared.image = lo.Must(shared.registry.PushProgram("program:1", v1.Config{}))
		shared.engine = lo.Must(dockertest.NewEngine(dockertest.EngineOptions{Arguments: []string{"--live-restore"}}))
	})
	f := newFixture(t)
	f.programPath, f.secretsPath = dockertest.ProgramPath, api.SecretsDirectory
	f.openDriver = func() driver.Driver {
		return lo.Must(docker.Open(context.Background(), docker.Config{Directory: f.directory, Host: shared.engine.Host, SecretsDirectory: f.secretsDirectory}))
	}
	f.createSpec = func(steps ...string) *api.TaskSpec {
		return &api.TaskSpec{Image: shared.image, Command: steps, Runtime: api.Runtime_RUNTIME_CONTAINER.Enum()}
	}
	f.restartAgent()
	return f
}

func (f *fixture) closeDriver() {
	if f.Driver == nil {
		return
	}
	f.Detach()
	if closer, isCloser := f.Driver.(interface{ Close() error }); isCloser {
		require.NoError(f.t, closer.Close())
	}
	f.Driver = nil
}

// restartAgent forgets all statuses, and returns the records that a new agent gets.
func (f *fixture) restartAgent() map[uint64]driver.Record {
	f.closeDriver()
	f.Driver, f.statuses = f.openDriver(), map[uint64]driver.Status{}
	records := map[uint64]driver.Record{}
	for _, record := range lo.Must(f.Attach(f.recordStatus)) {
		records[record.ID] = record
		f.recordStatus(record.Status)
	}
	return records
}

func (f *fixture) recordStatus(status driver.Status) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.statuses[status.TaskID] = f.statuses[status.TaskID].Merge(status)
}

func (f *fixture) getStatus(taskID uint64) driver.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.statuses[taskID]
}

func createTask(taskID uint64, spec *api.TaskSpec, secrets ...string) driver.Task {
	task := driver.Task{Identity: driver.Identity{ID: taskID, Service: "web", Slot: 3, SpecHash: certificate.HashTaskSpec(api.Encode(spec))}, Spec: spec}
	for _, value := range secrets {
		task.Secrets = append(task.Secrets, []byte(value))
	}
	return task
}

// launchTask prepares and starts a task as the agent does.
func (f *fixture) launchTask(taskID uint64, spec *api.TaskSpec, secrets ...string) driver.Status {
	task := createTask(taskID, spec, secrets...)
	task.FeatureLevel, task.PerTaskVolumeMask = f.featureLevel, f.perTaskVolumeMask
	if err := f.Prepare(f.t.Context(), task); err != nil {
		f.recordStatus(driver.NewFailedStatus(taskID, err))
	} else {
		f.recordStatus(f.Start(task))
	}
	for _, value := range task.Secrets {
		clear(value)
	}
	return f.getStatus(taskID)
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	if wait.Until(ctx, 10*time.Millisecond, condition) != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.t.Fatalf("timeout while waiting for %s; the statuses are %+v", description, f.statuses)
	}
}

func (f *fixture) waitForHealth(taskID uint64) {
	f.t.Helper()
	f.waitUntil("a healthy task", func() bool { return f.getStatus(taskID).Healthy })
}

func (f *fixture) waitForExit(taskID uint64) {
	f.t.Helper()
	f.waitUntil("an exit", func() bool { return f.getStatus(taskID).Exited })
}

func (f *fixture) waitForOutput(taskID uint64, expected string) {
	f.t.Helper()
	f.waitUntil("the output "+expected, func() bool { return strings.Contains(f.readOutput(taskID), expected) })
}

// anyFailure stands for every exit code but 0.
const anyFailure = 1000

func (f *fixture) expectExit(taskID uint64, exitCode int32, messagePart string) {
	f.t.Helper()
	f.waitForExit(taskID)
	status := f.getStatus(taskID)
	if status.ExitCode != exitCode && (exitCode != anyFailure || status.ExitCode == 0) || !strings.Contains(status.Message, messagePart) {
		f.t.Errorf("task %d has the status %+v and the output %.200q, expected exit code %d and %q", taskID, status, f.readOutput(taskID), exitCode, messagePart)
	}
}

// expectOutput waits for the task's exit, and compares its whole output.
func (f *fixture) expectOutput(taskID uint64, expectedLines ...string) {
	f.t.Helper()
	f.waitForExit(taskID)
	if actual, expected := f.readOutput(taskID), strings.Join(expectedLines, "\n")+"\n"; actual != expected {
		f.t.Errorf("task %d has the status %+v and the output %.300q, expected %.300q", taskID, f.getStatus(taskID), actual, expected)
	}
}

// readLog repeats ReadLog while the output is pending, as a client does.
func (f *fixture) readLog(taskID uint64, offset int64, maxBytes int) (data []byte, dataOffset int64, err error) {
	f.t.Helper()
	f.waitUntil("the output is collected", func() bool {
		data, dataOffset, err = f.ReadLog("web", taskID, offset, maxBytes)
		return !errors.Is(err, tasklog.ErrPending)
	})
	return data, dataOffset, err
}

// readOutput returns the task's retained output. It checks and removes the timestamps of a container's lines.
func (f *fixture) readOutput(taskID uint64) string {
	f.t.Helper()
	data, offset, err := f.readLog(taskID, 0, 16<<20)
	require.NoError(f.t, err)
	text := string(data)
	if offset > 0 {
		_, text, _ = strings.Cut(text, "\n")
	}
	if f.GetTraits().Runtime != api.Runtime_RUNTIME_CONTAINER {
		return text
	}
	var output strings.Builder
	for line := range strings.Lines(text) {
		prefix, rest, _ := strings.Cut(line, " ")
		if timestamp, err := time.Parse(time.RFC3339Nano, prefix); err != nil || time.Since(timestamp).Abs() > time.Hour {
			f.t.Fatalf("line %.80q does not start with the current time", line)
		}
		output.WriteString(rest)
	}
	return output.String()
}

// selectByImageStore returns the value for the image store of the shared engine.
func selectByImageStore[T any](graphDriverValue, containerdValue T) T {
	status := lo.Must(shared.engine.Info(context.Background(), client.InfoOptions{})).Info.DriverStatus
	return lo.Ternary(slices.Contains(status, [2]string{"driver-type", "io.containerd.snapshotter.v1"}), containerdValue, graphDriverValue)
}
