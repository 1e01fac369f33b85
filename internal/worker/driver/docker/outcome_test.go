package docker

import (
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/events"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/worker/driver"
)

func createKillEvent(containerID, signal string) events.Message {
	return events.Message{Action: events.ActionKill, Actor: events.Actor{ID: containerID, Attributes: map[string]string{"signal": signal}}}
}

// exitAfterSignal makes c exit with 0 after the engine has sent it signal.
func (e *fakeEngine) exitAfterSignal(c *fakeContainer, signal string) {
	e.configure(func() {
		e.exitEvents[c.id] = []events.Message{createKillEvent(c.id, signal)}
		e.exitContainer(c, 0)
	})
}

func TestExitCodeZeroAfterAnExternalStopIsNoCompletion(t *testing.T) {
	for name, test := range map[string]struct {
		stopSignal, signal string
		isCompletion       bool
	}{
		"default stop signal":    {"", "15", false},
		"custom stop signal":     {"SIGUSR1", "10", false},
		"SIGINT":                 {"", "2", false},
		"reload signal":          {"", "1", true},
		"SIGKILL after the exit": {"", "9", true},
	} {
		t.Run(name, func(t *testing.T) {
			e, request := newFakeEngine(t), createTask(1)
			request.Spec.StopSignal = test.stopSignal
			e.exitAfterSignal(e.launchTask(request), test.signal)
			require.Equal(t, test.isCompletion, e.waitForExit(1).ExitCode == 0)
			e.configure(func() { clear(e.exitEvents) })
			e.restartAgent()
			require.Equal(t, test.isCompletion, e.waitForExit(1).ExitCode == 0, "after the engine has dropped its events")
		})
	}
}

func TestExternalStopCountsWithoutAnExitEvent(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.closeDriver()
	e.exitAfterSignal(c, "15")
	e.configure(func() { e.exitEvents[c.id] = e.exitEvents[c.id][:1] })
	e.restartAgent()
	require.Equal(t, externalStopMessage, e.waitForExit(1).Message)
}

// Other events displace that of the signal while the container shuts down.
func TestStopSignalCountsAfterTheEngineHasDroppedItsEvent(t *testing.T) {
	for signal, expectedMessage := range map[string]string{"15": externalStopMessage, "1": "exit status 0"} {
		t.Run("signal "+signal, func(t *testing.T) {
			t.Parallel()
			e, requestCount := newFakeEngine(t), 0
			c := e.launchTask(createTask(1))
			e.configure(func() {
				e.routes["GET /events"] = func(*http.Request) (int, any) {
					if requestCount++; requestCount == 1 {
						return http.StatusOK, []events.Message{createKillEvent("unknown", "15"), createKillEvent(c.id, signal)}
					}
					return http.StatusOK, []events.Message{}
				}
			})
			e.waitUntil("the second request for events", func() (isRequested bool) {
				e.configure(func() { isRequested = requestCount > 1 })
				return isRequested
			})
			e.closeDriver()
			e.configure(func() { e.exitContainer(c, 0) })
			e.restartAgent()
			require.Equal(t, expectedMessage, e.waitForExit(1).Message)
		})
	}
}

func TestStoppedAndRemovedContainerHasNotCompleted(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.closeDriver()
	e.exitAfterSignal(c, "15")
	e.configure(func() { clear(e.containers) })
	e.restartAgent()
	require.NotZero(t, e.waitForExit(1).ExitCode)
}

func TestRecordOfTheInitDecidesWhateverTheEngineReports(t *testing.T) {
	loseEvents := func(e *fakeEngine) { e.configure(func() { clear(e.exitEvents) }) }
	restartEngine := func(e *fakeEngine) { loseEvents(e); e.setStartTime(9000) }
	for changeName, change := range map[string]func(*fakeEngine){
		"dropped events": loseEvents,
		"engine restart": restartEngine,
		"reboot":         func(e *fakeEngine) { restartEngine(e); e.setBootID("second boot") },
		"prune":          func(e *fakeEngine) { e.configure(func() { clear(e.containers); clear(e.exitEvents) }) },
	} {
		for name, test := range map[string]struct {
			exitCode, engineExitCode int
			signals                  []syscall.Signal
			expected                 driver.Status
		}{
			"completion":      {0, 255, nil, driver.Status{Completed: true, Message: "exit status 0"}},
			"failure":         {7, 0, nil, driver.Status{ExitCode: 7, Message: "exit status 7"}},
			"reload signal":   {0, 0, []syscall.Signal{syscall.SIGHUP}, driver.Status{Completed: true, Message: "exit status 0"}},
			"docker stop":     {0, 0, []syscall.Signal{syscall.SIGTERM}, driver.Status{ExitCode: -1, Message: externalStopMessage}},
			"own stop signal": {0, 0, []syscall.Signal{syscall.SIGUSR1}, driver.Status{ExitCode: -1, Message: externalStopMessage}},
		} {
			t.Run(changeName+"/"+name, func(t *testing.T) {
				e := newFakeEngine(t)
				c := e.launchJob()
				e.closeDriver()
				e.recordExit(c, test.exitCode, test.signals...)
				e.configure(func() { e.exitContainer(c, test.engineExitCode) })
				change(e)
				e.restartAgent()
				test.expected.Started, test.expected.Exited = true, true
				require.Equal(t, test.expected, e.waitForExit(1))
			})
		}
	}
}

func TestKilledInitIsNoCompletion(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchJob()
	e.configure(func() { e.exitContainer(c, 0) })
	require.Equal(t, unrecordedExitMessage, e.waitForExit(1).Message)
}

func TestCompletionIsReportedIfTheEngineMissesTheExit(t *testing.T) {
	for _, isAgentDown := range []bool{false, true} {
		e := newFakeEngine(t)
		// The status is the same whether or not a ping exceeds this timeout.
		e.config.EngineTimeout = 30 * time.Millisecond
		c := e.launchJob()
		if isAgentDown {
			e.closeDriver()
		} else {
			e.restartAgent()
		}
		if e.recordExit(c, 0); isAgentDown {
			e.restartAgent()
		}
		require.True(t, e.waitForExit(1).Completed)
	}
}

func TestForgedExitDoesNotEndARunningTask(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchJob()
	process := e.startProcess(c)
	e.closeDriver()
	e.recordExit(c, 0)
	e.restartAgent()
	require.False(t, e.getStatus(1).Exited)
	require.True(t, isAlive(process))
}

func TestTruncatedRecordLeavesTheOutcomeToTheEngine(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchJob()
	require.NoError(t, os.Truncate(e.getStatePath(c.id, runFile), 3))
	e.configure(func() { e.exitContainer(c, 7) })
	require.EqualValues(t, 7, e.waitForExit(1).ExitCode)
}

func TestInterruptedStartWithoutARouterIsNoFailure(t *testing.T) {
	e := newFakeEngine(t)
	e.enableGates()
	e.interceptRequests("/start", func(*http.Request) {
		e.setStartTime(2)
		panic(http.ErrAbortHandler)
	})
	e.launchTask(createTask(1))
	require.Equal(t, driver.Status{}, e.getStatus(1))
}

func TestUnreleasedGateIsNoFailureForTheNextAgent(t *testing.T) {
	for _, state := range []container.ContainerState{container.StateRunning, container.StateExited, container.StateRemoving, ""} {
		e := newFakeEngine(t)
		e.enableGates()
		c := e.prepareTask(createTask(1))
		e.closeDriver()
		e.configure(func() {
			if c.state = (container.State{Status: state, Running: state == container.StateRunning, ExitCode: 125}); state == "" {
				clear(e.containers)
			}
		})
		require.Empty(t, e.restartAgent(), "state %q", state)
	}
}

func TestUnstartedContainerWhoseRemovalEndsDuringAdoptionIsNoFailure(t *testing.T) {
	e := newFakeEngine(t)
	c := e.prepareTask(createTask(1))
	e.interceptRequests(c.id+"/json", func(*http.Request) { e.configure(func() { clear(e.containers) }) })
	require.Empty(t, e.restartAgent())
}

func TestOutcomeFilesOfTheLevel4ReleaseStillCount(t *testing.T) {
	for kind, isCompletion := range map[stateFileKind]bool{".completed": true, ".interrupted": false, ".exit-requested": false, ".exit-code-lost": false} {
		e := newFakeEngine(t)
		c := e.launchTask(createTask(1))
		e.createEmptyStateFile(&task{containerID: c.id}, kind)
		if e.closeDriver(); isCompletion {
			e.setBootID("second boot")
		}
		e.configure(func() { e.exitContainer(c, 0) })
		e.restartAgent()
		require.Equal(t, isCompletion, e.waitForExit(1).ExitCode == 0, kind)
	}
}
