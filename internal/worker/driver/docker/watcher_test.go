package docker

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// launchWatchedTask starts task 1, and returns when the driver is closed and its watcher waits for the container.
func launchWatchedTask(t *testing.T) (*fakeEngine, *fakeContainer, *exitWatcher) {
	e, waits := newFakeEngine(t), make(chan struct{}, 8)
	e.config.lacksWatcher = false
	e.restartAgent()
	e.config.lacksWatcher = true
	e.interceptRequests("/wait", func(*http.Request) { waits <- struct{}{} })
	c, watcher := e.launchTask(createTask(1)), e.watcher
	e.waitUntil("the wait of the driver", func() bool { return len(waits) == 1 })
	e.closeDriver()
	e.waitUntil("the wait of the watcher", func() bool { return len(waits) == 2 })
	return e, c, watcher
}

func TestCompletionWithoutAnAgentOutlastsARestartOfTheEngine(t *testing.T) {
	e, c, watcher := launchWatchedTask(t)
	e.configure(func() { e.exitContainer(c, 0) })
	<-watcher.exited
	e.setStartTime(2)
	e.configure(func() { clear(e.containers); clear(e.exitEvents) })
	e.restartAgent()
	require.Equal(t, "exit status 0", e.waitForExit(1).Message)
}

func TestWatcherTakesNoExitDuringAShutdownForACompletion(t *testing.T) {
	e, c, watcher := launchWatchedTask(t)
	e.interceptRequests("/_ping", func(*http.Request) { panic(http.ErrAbortHandler) })
	e.configure(func() { e.exitContainer(c, 0) })
	<-watcher.exited
	e.interceptRequests("", func(*http.Request) {})
	e.setStartTime(2)
	e.restartAgent()
	require.Equal(t, "interrupted by a restart of the engine", e.waitForExit(1).Message)
}

func TestNextDriverEndsTheWatcher(t *testing.T) {
	e, _, watcher := launchWatchedTask(t)
	e.restartAgent()
	<-watcher.exited
	require.False(t, e.getStatus(1).Exited)
}
