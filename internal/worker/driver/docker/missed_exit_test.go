package docker

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/moby/moby/api/types/events"
	"github.com/stretchr/testify/require"
)

// unusedPID exceeds PID_MAX_LIMIT of Linux, so no real process has it.
const unusedPID = 1<<22 + 1

func (e *fakeEngine) setPIDNamespace(namespace string) {
	path := filepath.Join(e.config.procDirectory, "self/ns/pid")
	require.NoError(e.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(e.t, os.RemoveAll(path))
	require.NoError(e.t, os.Symlink(namespace, path))
}

// launchTaskWithPID starts task 1, whose main process has pid in the fake /proc. It returns when the driver waits for the exit.
func (e *fakeEngine) launchTaskWithPID(pid int) *fakeContainer {
	e.setPIDNamespace("pid:[1]")
	c := e.prepareTask(createTask(1))
	e.writeProcFile(fmt.Sprint(pid, "/cgroup"), "0::/docker/"+c.id+"\n")
	e.writeProcFile(fmt.Sprint(pid, "/stat"), fmt.Sprint(pid, " (job) S", strings.Repeat(" 0", 49)))
	e.configure(func() { c.state.Pid = pid })
	var isWaiting atomic.Bool
	e.interceptRequests("/wait", func(*http.Request) { isWaiting.Store(true) })
	e.Start(createTask(1))
	e.waitUntil("the wait", isWaiting.Load)
	return c
}

func (e *fakeEngine) removeProcEntry(pid int) {
	require.NoError(e.t, os.RemoveAll(filepath.Join(e.config.procDirectory, fmt.Sprint(pid))))
}

func TestNextAgentDetectsAnExitThatTheEngineHasMissed(t *testing.T) {
	e := newFakeEngine(t)
	e.launchTaskWithPID(unusedPID)
	e.closeDriver()
	e.removeProcEntry(unusedPID)
	// The status is the same whether or not a ping exceeds this timeout.
	e.config.EngineTimeout = 3 * time.Millisecond
	e.restartAgent()
	require.Equal(t, unobservedExitMessage, e.waitForExit(1).Message)
}

func TestInvisibleProcessDoesNotCountAsExited(t *testing.T) {
	for name, test := range map[string]struct {
		pid       int
		change    func(*fakeEngine)
		hasExited bool
	}{
		"exited process":      {unusedPID, func(*fakeEngine) {}, true},
		"hidepid":             {1, func(*fakeEngine) {}, false},
		"other PID namespace": {unusedPID, func(e *fakeEngine) { e.setPIDNamespace("pid:[2]") }, false},
		"other boot":          {unusedPID, func(e *fakeEngine) { e.setBootID("second boot") }, false},
		"no record":           {unusedPID, func(e *fakeEngine) { require.NoError(e.t, os.RemoveAll(e.config.Directory)) }, false},
		"other main process": {unusedPID, func(e *fakeEngine) {
			c := e.getContainer(1)
			e.configure(func() { c.state.Pid++ })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			e.launchTaskWithPID(test.pid)
			e.closeDriver()
			e.removeProcEntry(test.pid)
			test.change(e)
			e.restartAgent()
			adoptions, err := e.listAdoptions(t.Context())
			require.NoError(t, err)
			_, err = e.observeContainer(t.Context(), adoptions[0].task)
			require.NoError(t, err)
			require.Equal(t, test.hasExited, e.disconnectIfExited(adoptions[0].task))
		})
	}
}

// The exit times are far from the present, so that no result depends on the wall clock.
var pastExitTime, futureExitTime = time.Unix(1000, 0), time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

// exitAtSignal makes the engine store exitCode and exitedAt for c at a request for a signal.
func (e *fakeEngine) exitAtSignal(c *fakeContainer, exitCode int, exitedAt time.Time) {
	e.configure(func() {
		e.routes["POST /containers/{id}/kill"] = func(*http.Request) (int, any) {
			e.exitContainer(c, exitCode)
			c.state.FinishedAt = exitedAt.Format(time.RFC3339Nano)
			return http.StatusOK, nil
		}
	})
}

func TestExitCodeOutlastsAnOutageOfContainerd(t *testing.T) {
	for name, test := range map[string]struct {
		exitCode        int
		exitedAt        time.Time
		hasStopSignal   bool
		expectedMessage string
	}{
		"completion":           {0, pastExitTime, false, "exit status 0"},
		"failure":              {7, pastExitTime, false, "exit status 7"},
		"unreadable exit code": {0, futureExitTime, false, unobservedExitMessage},
		"no exit time":         {0, time.Time{}, false, unobservedExitMessage},
		"docker stop":          {0, pastExitTime, true, externalStopMessage},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			e.config.EngineTimeout, e.config.exitRequestDelay = time.Hour, time.Millisecond
			e.restartAgent()
			c := e.launchTaskWithPID(unusedPID)
			e.exitAtSignal(c, test.exitCode, test.exitedAt)
			var requestCount atomic.Int32
			e.interceptRequests("/kill", func(*http.Request) {
				if requestCount.Add(1) == 1 {
					panic(http.ErrAbortHandler)
				}
			})
			if test.hasStopSignal {
				signal, lateExit := createStopEvent(c.id), events.Message{Action: events.ActionDie, TimeNano: pastExitTime.Add(time.Minute).UnixNano()}
				signal.TimeNano = pastExitTime.Add(-time.Second).UnixNano()
				e.configure(func() {
					e.routes["GET /events"] = func(*http.Request) (int, any) { return http.StatusOK, []events.Message{signal, lateExit} }
				})
			}
			e.removeProcEntry(unusedPID)
			status := e.waitForExit(1)
			require.Equal(t, test.expectedMessage, status.Message)
			require.Equal(t, test.expectedMessage == "exit status 0", status.ExitCode == 0)
			e.restartAgent()
			require.Equal(t, test.expectedMessage, e.waitForExit(1).Message, "the status of the next agent")
		})
	}
}

func TestExitCodeIsRequestedOnlyIfItCanBeVerified(t *testing.T) {
	e := newFakeEngine(t)
	c := e.prepareTask(createTask(1))
	require.False(t, e.requestExitCode(t.Context(), &task{containerID: c.id}), "a container that may have processes")
	require.False(t, e.requestExitCode(t.Context(), &task{containerID: c.id, isDisconnected: true, hasExitedBeforeAdoption: true}), "an exit before the adoption")
	require.NoError(t, os.RemoveAll(e.getMarkerDirectory()))
	require.False(t, e.requestExitCode(t.Context(), &task{containerID: c.id, isDisconnected: true}), "a marker that cannot be written")
}
