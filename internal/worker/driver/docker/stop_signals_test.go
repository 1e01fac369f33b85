package docker

import (
	"fmt"
	"testing"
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
