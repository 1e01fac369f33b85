package docker

import (
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

// A job that was created below feature level 5 has no init.

func TestCompletionWithoutAnInitOrAgentOutlastsARestartOfTheEngine(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.closeDriver()
	e.configure(func() { e.exitContainer(c, 0) })
	e.setStartTime(2)
	e.restartAgent()
	status := e.waitForExit(1)
	knownissue.ExpectFailure(t, "TASK-15", lo.Validate(status.ExitCode == 0, "the completed job has the status %+v", status))
}

func TestJobStoppedWithoutAnInitOrAgentHasNotCompleted(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.closeDriver()
	e.exitAfterSignal(c, "15")
	e.configure(func() { clear(e.exitEvents) })
	e.restartAgent()
	status := e.waitForExit(1)
	knownissue.ExpectFailure(t, "TEST-40", lo.Validate(status.ExitCode != 0, "the interrupted job has the status %+v", status))
}
