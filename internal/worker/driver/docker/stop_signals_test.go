package docker

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/moby/moby/api/types/events"
	"github.com/stretchr/testify/require"
)

// exitAfterSignal makes c exit with 0, delay after the engine has sent it signal.
func (e *fakeEngine) exitAfterSignal(c *fakeContainer, signal string, delay time.Duration) {
	e.configure(func() {
		// The event of the exit has the time 0.
		e.exitEvents[c.id] = []events.Message{{
			Action: events.ActionKill, TimeNano: -delay.Nanoseconds(), Actor: events.Actor{Attributes: map[string]string{"signal": signal}},
		}}
		e.exitContainer(c, 0)
	})
}

func TestExitCodeZeroAfterAnExternalStopIsNoCompletion(t *testing.T) {
	for name, test := range map[string]struct {
		stopSignal, signal string
		delay              time.Duration
		isCompletion       bool
	}{
		"default stop signal":         {"", "15", time.Second, false},
		"custom stop signal":          {"SIGUSR1", "10", time.Second, false},
		"SIGINT":                      {"", "2", time.Second, false},
		"reload signal":               {"", "1", time.Second, true},
		"SIGKILL after the exit":      {"", "9", 0, true},
		"exit after the grace period": {"", "15", time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			e, request := newFakeEngine(t), createTask(1)
			request.Spec.StopSignal = test.stopSignal
			e.exitAfterSignal(e.launchTask(request), test.signal, test.delay)
			require.Equal(t, test.isCompletion, e.waitForExit(1).ExitCode == 0)
			e.configure(func() { clear(e.exitEvents) })
			e.restartAgent()
			require.Equal(t, test.isCompletion, e.waitForExit(1).ExitCode == 0, "after the engine has dropped its events")
		})
	}
}

func TestExternalStopCountsIfTheExitEventIsLateOrMissing(t *testing.T) {
	lateExit := []events.Message{{Action: events.ActionDie, TimeNano: pastExitTime.Add(time.Minute).UnixNano()}}
	for name, test := range map[string]struct {
		delay           time.Duration
		exitEvents      []events.Message
		expectedMessage string
	}{
		"late event":                  {time.Second, lateExit, externalStopMessage},
		"missing event":               {time.Second, nil, externalStopMessage},
		"exit after the grace period": {time.Minute, nil, "exit status 0"},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			c := e.launchTask(createTask(1))
			signal := createStopEvent(c.id)
			signal.TimeNano = pastExitTime.Add(-test.delay).UnixNano()
			history := append([]events.Message{signal}, test.exitEvents...)
			e.configure(func() {
				e.routes["GET /events"] = func(*http.Request) (int, any) { return http.StatusOK, history }
				e.exitContainer(c, 0)
				c.state.FinishedAt = pastExitTime.Format(time.RFC3339Nano)
			})
			require.Equal(t, test.expectedMessage, e.waitForExit(1).Message)
		})
	}
}

func TestWatcherRecordsAnExternalStop(t *testing.T) {
	e, c, watcher := launchWatchedTask(t)
	e.exitAfterSignal(c, "15", 0)
	<-watcher.exited
	e.configure(func() { clear(e.exitEvents) })
	e.restartAgent()
	require.NotZero(t, e.waitForExit(1).ExitCode)
}

func TestStoppedAndRemovedContainerHasNotCompleted(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.closeDriver()
	e.exitAfterSignal(c, "15", 0)
	e.configure(func() { clear(e.containers) })
	e.restartAgent()
	require.NotZero(t, e.waitForExit(1).ExitCode)
}

func TestJobThatIgnoresAnExternalStopCompletes(t *testing.T) {
	for name, test := range map[string]struct {
		blockedMask, caughtMask, kernelFunction string
		isCompletion                            bool
	}{
		"no handler": {"0", "10002", "do_wait", true},
		"handler":    {"0", "4000", "do_wait", false},
		"signalfd":   {"4000", "0", "ep_poll", false},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			c := e.prepareTask(createTask(1))
			pid := e.startProcess(c).Pid
			e.writeProcFile(fmt.Sprint(pid, "/status"), fmt.Sprintf("Name:\tjob\nSigBlk:\t%s\nSigCgt:\t%s\n", test.blockedMask, test.caughtMask))
			e.writeProcFile(fmt.Sprint(pid, "/wchan"), test.kernelFunction)
			e.configure(func() { c.state.Pid = pid })
			e.Start(createTask(1))
			e.waitUntil("the check of the signal masks", func() bool { return e.tasks[1].ignoredSignalMask.Load() != 0 })
			e.exitAfterSignal(c, "15", time.Second)
			require.Equal(t, test.isCompletion, e.waitForExit(1).ExitCode == 0)
		})
	}
}

func TestProcessInSigwaitAwaitsTheStopSignal(t *testing.T) {
	e := newFakeEngine(t)
	e.writeProcFile("7/status", "Name:\tdocker-init\nSigBlk:\t0\nSigCgt:\t0\n")
	e.writeProcFile("7/wchan", "do_sigtimedwait.isra.0")
	_, awaitedMask, err := e.readSignalMasks(7)
	require.NoError(t, err)
	require.NotZero(t, awaitedMask&parseSignalMask("15"))
}

func createStopEvent(containerID string) events.Message {
	return events.Message{Action: events.ActionKill, Actor: events.Actor{ID: containerID, Attributes: map[string]string{"signal": "15"}}}
}

func TestDispositionAtTheStopSignalDecides(t *testing.T) {
	const caught, ignored, unhandled = "SigIgn:\t0\nSigCgt:\t4002\n", "SigIgn:\t4000\nSigCgt:\t0\n", "SigIgn:\t0\nSigCgt:\t0\n"
	for name, test := range map[string]struct {
		hasInit                   bool
		atStart, atSignal, atExit string
		isInterrupted             bool
	}{
		"handler only during the setup":         {false, caught, unhandled, unhandled, false},
		"handler removed during the shutdown":   {false, caught, caught, unhandled, true},
		"handler installed after the setup":     {false, unhandled, caught, caught, true},
		"child of init ignores the signal":      {true, unhandled, ignored, ignored, false},
		"child of init has a handler":           {true, caught, caught, caught, true},
		"child of init ignores a second signal": {true, caught, caught, ignored, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e, job := &fakeEngine{t: t, config: Config{procDirectory: t.TempDir()}}, &task{containerID: "job"}
				e.writeProcFile("7/cgroup", "0::/docker/job\n")
				e.writeProcFile("7/stat", "7 (job) S"+strings.Repeat(" 0", 49))
				statusPath := "7/status"
				if test.hasInit {
					e.writeProcFile(statusPath, "Name:\tdocker-init\nSigBlk:\t4002\n"+unhandled)
					e.writeProcFile("7/task/7/children", "8 9 ")
					statusPath = "8/status"
				}
				setMasks := func(masks string) { e.writeProcFile(statusPath, "Name:\tjob\nSigBlk:\t0\n"+masks) }
				setMasks(test.atStart)
				go (&Driver{config: e.config}).trackIgnoredSignals(t.Context(), job, 7)
				time.Sleep(5 * time.Second)
				setMasks(test.atSignal)
				time.Sleep(3 * time.Second)
				setMasks(test.atExit)
				// One check lies between the signal and its event.
				time.Sleep(pingInterval)
				job.recordStopSignal(createStopEvent("job"))
				time.Sleep(5 * time.Second)
				require.Equal(t, test.isInterrupted, job.hasExitedAtStopSignal([]events.Message{createStopEvent("job"), {Action: events.ActionDie}}))
			})
		})
	}
}

func TestStopSignalCountsAfterTheEngineHasDroppedItsEvent(t *testing.T) {
	stopContainer := func(e *fakeEngine, c *fakeContainer) {
		requestCount := 0
		e.configure(func() {
			e.routes["GET /events"] = func(*http.Request) (int, any) {
				if requestCount++; requestCount == 1 {
					return http.StatusOK, []events.Message{createStopEvent("unknown"), createStopEvent(c.id)}
				}
				e.exitContainer(c, 0)
				return http.StatusOK, e.exitEvents[c.id]
			}
		})
		e.waitUntil("the request after the exit", func() (isRequested bool) {
			e.configure(func() { isRequested = requestCount > 2 })
			return isRequested
		})
	}
	t.Run("driver", func(t *testing.T) {
		t.Parallel()
		e := newFakeEngine(t)
		stopContainer(e, e.launchTask(createTask(1)))
		require.Equal(t, externalStopMessage, e.waitForExit(1).Message)
	})
	t.Run("watcher", func(t *testing.T) {
		t.Parallel()
		e, c, watcher := launchWatchedTask(t)
		stopContainer(e, c)
		<-watcher.exited
		e.restartAgent()
		require.Equal(t, externalStopMessage, e.waitForExit(1).Message)
	})
}
