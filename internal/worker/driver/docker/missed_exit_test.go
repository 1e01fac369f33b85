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
func (e *fakeEngine) launchTaskWithPID(pid int) {
	e.setPIDNamespace("pid:[1]")
	c := e.prepareTask(createTask(1))
	e.writeProcFile(fmt.Sprint(pid, "/cgroup"), "0::/docker/"+c.id+"\n")
	e.writeProcFile(fmt.Sprint(pid, "/stat"), fmt.Sprint(pid, " (job) S", strings.Repeat(" 0", 49)))
	e.configure(func() { c.state.Pid = pid })
	var isWaiting atomic.Bool
	e.interceptRequests("/wait", func(*http.Request) { isWaiting.Store(true) })
	e.Start(createTask(1))
	e.waitUntil("the wait", isWaiting.Load)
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
	wipeDirectory := func(e *fakeEngine) { require.NoError(e.t, os.RemoveAll(e.config.Directory)) }
	for name, test := range map[string]struct {
		pid                   int
		change                func(*fakeEngine)
		seesEngine, hasExited bool
	}{
		"exited process":      {unusedPID, func(*fakeEngine) {}, false, true},
		"hidepid":             {1, func(*fakeEngine) {}, false, false},
		"other PID namespace": {unusedPID, func(e *fakeEngine) { e.setPIDNamespace("pid:[2]") }, false, false},
		"other boot":          {unusedPID, func(e *fakeEngine) { e.setBootID("second boot") }, false, false},
		"no record":           {unusedPID, wipeDirectory, false, false},
		"other main process": {unusedPID, func(e *fakeEngine) {
			c := e.getContainer(1)
			e.configure(func() { c.state.Pid++ })
		}, false, false},
		"visible engine, no record":                                {unusedPID, wipeDirectory, true, true},
		"visible engine, reused PID":                               {1, func(*fakeEngine) {}, true, true},
		"visible engine, control group without the container's ID": {1, wipeDirectory, true, false},
		"visible engine in a nested PID namespace":                 {unusedPID, func(e *fakeEngine) { e.startProcess(e.getContainer(1)) }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			e.launchTaskWithPID(test.pid)
			e.closeDriver()
			e.removeProcEntry(test.pid)
			if test.change(e); !test.seesEngine {
				e.removeProcEntry(os.Getpid())
			}
			e.restartAgent()
			adoptions, err := e.listAdoptions(t.Context())
			require.NoError(t, err)
			_, err = e.observeContainer(t.Context(), adoptions[0].task)
			require.NoError(t, err)
			require.Equal(t, test.hasExited, e.disconnectIfExited(adoptions[0].task))
		})
	}
}
