package docker

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestExitCodeZeroIsACompletionOnlyWithoutAnInterruption(t *testing.T) {
	restartEngine := func(e *fakeEngine) { e.setStartTime(2) }
	reboot := func(e *fakeEngine) { e.setBootID("second boot") }
	prune := func(e *fakeEngine) { e.configure(func() { clear(e.containers) }) }
	for name, test := range map[string]struct {
		change                      func(*fakeEngine)
		isAgentDown, hasLiveRestore bool
		expectedMessage             string
	}{
		"reboot":                        {reboot, true, true, "interrupted by a restart of the worker's machine"},
		"engine restart":                {restartEngine, false, false, "interrupted by a restart of the engine"},
		"engine restart without agent":  {restartEngine, true, false, "interrupted by a restart of the engine"},
		"engine restart, live restore":  {restartEngine, false, true, "exit status 0"},
		"only the agent has restarted":  {func(*fakeEngine) {}, true, false, "exit status 0"},
		"prune while the agent is down": {prune, true, false, "exit status 0"},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			var isWaiting atomic.Bool
			e.interceptRequests("/wait", func(*http.Request) { isWaiting.Store(true) })
			e.configure(func() { e.info.LiveRestoreEnabled = test.hasLiveRestore })
			c := e.launchTask(createTask(1))
			if e.waitUntil("the wait", isWaiting.Load); test.isAgentDown {
				e.closeDriver()
			}
			test.change(e)
			if e.configure(func() { e.exitContainer(c, 0) }); test.isAgentDown {
				e.restartAgent()
			}
			status := e.waitForExit(1)
			require.Equal(t, test.expectedMessage, status.Message)
			require.Equal(t, test.expectedMessage == "exit status 0", status.ExitCode == 0)
		})
	}
}

func TestExitCodeZeroFromARestartedEngineNeedsAnEvent(t *testing.T) {
	for _, hasExitEvent := range []bool{false, true} {
		e := newFakeEngine(t)
		c := e.launchTask(createTask(1))
		e.closeDriver()
		e.configure(func() {
			e.info.LiveRestoreEnabled = true
			if e.exitContainer(c, 0); !hasExitEvent {
				clear(e.exitEvents)
			}
		})
		// Both the first verdict after two restarts of the engine, and its repetition after a third, need no engine version.
		for _, startTicks := range []int{9000, 12000} {
			e.setStartTime(startTicks)
			e.restartAgent()
			status := e.waitForExit(1)
			require.Equal(t, hasExitEvent, status.ExitCode == 0)
			require.Equal(t, hasExitEvent, status.Completed)
			e.configure(func() { clear(e.exitEvents) })
		}
	}
}

func TestSeenCompletionOutlastsARebootAndAPrune(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.configure(func() { e.exitContainer(c, 0) })
	e.waitForExit(1)
	e.setBootID("second boot")
	e.restartAgent()
	require.Equal(t, "exit status 0", e.getStatus(1).Message)
	e.configure(func() { clear(e.containers); clear(e.exitEvents) })
	e.restartAgent()
	require.Equal(t, "exit status 0", e.getStatus(1).Message)
	e.Remove(1)
	e.waitUntil("the removal", func() bool { return !e.hasStateFile(&task{containerID: c.id}, completedFile) })
	require.Empty(t, e.restartAgent())
}

func TestHungEngineDoesNotHideAnExit(t *testing.T) {
	t.Parallel()
	e := newFakeEngine(t)
	c := e.prepareTask(createTask(1))
	process := e.startProcess(c)
	e.configure(func() { c.state.Pid = process.Pid })
	e.Start(createTask(1))
	e.config.EngineTimeout = 300 * time.Millisecond
	e.restartAgent()
	e.interceptRequests("", func(request *http.Request) { <-request.Context().Done() })
	e.waitUntil("the timeout", e.hasEngineTimedOut)
	require.False(t, e.getStatus(1).Exited)
	require.NoError(t, process.Kill())
	require.Equal(t, "the container exited while the engine was unavailable", e.waitForExit(1).Message)
}

func TestRenamedContainerIsAdopted(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		e := newFakeEngine(t)
		c := e.launchTask(createTask(1))
		e.closeDriver()
		if e.configure(func() { c.name = "renamed" }); isWiped {
			require.NoError(t, os.RemoveAll(e.config.Directory))
		}
		require.Len(t, e.restartAgent(), 1)
		e.Stop(1)
		require.EqualValues(t, 143, e.waitForExit(1).ExitCode)

		// A copy of a container that has been removed is not the worker's.
		e.Remove(1)
		e.waitUntil("the removal", func() bool { return e.getContainer(1) == nil })
		e.configure(func() {
			e.containers["copy"] = &fakeContainer{CreateRequest: c.CreateRequest, id: "copy", name: "copy"}
		})
		require.Empty(t, e.restartAgent())
	}
}

func TestContainersAreAdoptedAfterTheDirectoryWasMovedAndThenWiped(t *testing.T) {
	e := newFakeEngine(t)
	e.launchTask(createTask(1))
	e.closeDriver()
	require.NoError(t, os.Rename(e.config.Directory, e.config.Directory+"-moved"))
	e.config.Directory += "-moved"
	require.Len(t, e.restartAgent(), 1)
	e.closeDriver()
	require.NoError(t, os.RemoveAll(e.config.Directory))
	require.Len(t, e.restartAgent(), 1)
}

func TestCrashedContainerKeepsItsVolumesInUseUntilItsSuccessorHasThem(t *testing.T) {
	e, data := newFakeEngine(t), &api.Mount{Source: "data", Target: "/data"}
	crashed := e.launchTask(createTask(1, data))
	e.configure(func() { e.exitContainer(crashed, 1) })
	e.waitForExit(1)
	e.Remove(1)
	e.prepareTask(createTask(2, &api.Mount{Source: "other", Target: "/data"}))
	// Close waits for every removal that is due.
	e.restartAgent()
	require.NotNil(t, e.getContainer(1))
	e.Remove(1)
	e.launchTask(createTask(3, data))
	e.waitUntil("the removal of the crashed container", func() bool { return e.getContainer(1) == nil })

	e.Stop(3)
	e.waitForExit(3)
	e.Remove(3)
	e.waitUntil("the removal of the stopped container", func() bool { return e.getContainer(3) == nil })
}

// killUnnoticed returns an engine that has not noticed the exit of the process of task 1.
func killUnnoticed(t *testing.T, engineTimeout time.Duration) *fakeEngine {
	e := newFakeEngine(t)
	e.config.EngineTimeout = engineTimeout
	e.restartAgent()
	c := e.prepareTask(createTask(1))
	process := e.startProcess(c)
	e.configure(func() { c.state.Pid = process.Pid })
	var isWaiting atomic.Bool
	e.interceptRequests("/wait", func(*http.Request) { isWaiting.Store(true) })
	e.Start(createTask(1))
	e.waitUntil("the wait", isWaiting.Load)
	require.NoError(t, process.Kill())
	return e
}

func TestDeadTaskIsDisconnectedBeforeItsExitCodeIsKnown(t *testing.T) {
	t.Parallel()
	e := killUnnoticed(t, time.Hour)
	e.waitUntil("the release of the network", func() bool {
		e.Driver.mutex.Lock()
		defer e.Driver.mutex.Unlock()
		return e.tasks[1].isDisconnected
	})
	require.False(t, e.getStatus(1).Exited)
}

func TestHungRuntimeDoesNotHideAnExit(t *testing.T) {
	t.Parallel()
	e := killUnnoticed(t, 300*time.Millisecond)
	require.Equal(t, "the container exited while the engine was unavailable", e.waitForExit(1).Message)
}

func TestHungRuntimeCountsAsAMissingEngine(t *testing.T) {
	e := newFakeEngine(t)
	e.interceptRequests("/version", func(request *http.Request) { <-request.Context().Done() })
	e.config.runtimeCheckTimeout, e.config.EngineTimeout = 100*time.Millisecond, 3*time.Second
	e.restartAgent()
	e.waitUntil("the report of the engine", e.GetTraits().LacksEngine.Load)
}

func TestCopyWithAnotherEngineDoesNotKillTheOriginalContainers(t *testing.T) {
	original, other := newFakeEngine(t), newFakeEngine(t)
	c := original.launchTask(createTask(1))
	process := original.startProcess(c)
	original.closeDriver()
	config := original.config
	config.Directory, config.Host = filepath.Join(t.TempDir(), "copy"), other.config.Host
	require.NoError(t, os.CopyFS(config.Directory, os.DirFS(original.config.Directory)))
	_, err := Open(t.Context(), config)
	require.ErrorContains(t, err, "belongs to another engine")
	require.True(t, isAlive(process))
}
