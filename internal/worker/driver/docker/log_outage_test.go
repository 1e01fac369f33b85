package docker

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

// The fake engine has no files, like one whose data directory the agent cannot read.
func TestOutputOutlastsALongOutageOfTheLogServer(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.Driver.mutex.Lock()
	exited := e.tasks[1]
	e.Driver.mutex.Unlock()
	e.configure(func() {
		e.logLines, e.logFailureCount = []logLine{{time.Now(), "last\n", false}}, math.MaxInt
		e.exitContainer(c, 1)
	})
	e.waitForExit(1)
	// The zero deadline stands for the end of outputRetryPeriod. The container is removed unless saveOutput fails.
	isContainerKept := e.saveOutput(t.Context(), exited, time.Time{}) != nil
	data, _ := lo.Must2(e.logs.Read("web", 1, 0, 1000))
	e.configure(func() { e.logFailureCount = 0 })
	knownissue.ExpectFailure(t, "LOSS-125", lo.Validate(isContainerKept || strings.Contains(string(data), "last\n"), "the container may be removed, and the log is %q", data))
}
