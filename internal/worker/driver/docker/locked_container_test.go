package docker

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lockContainer blocks the requests about the container of task 1, as the engine does while it closes a blocked log driver.
func (e *fakeEngine) lockContainer() {
	prefix := "/containers/" + e.getContainer(1).id
	e.configure(func() {
		e.beforeRequest = func(request *http.Request) {
			if strings.HasPrefix(request.URL.Path, prefix) {
				<-request.Context().Done()
			}
		}
	})
}

func TestExitOfALockedContainerIsReported(t *testing.T) {
	for name, restartsAgent := range map[string]bool{"same agent": false, "restarted agent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newFakeEngine(t)
			e.config.EngineTimeout = 3 * time.Second
			e.restartAgent()
			e.launchTaskWithPID(unusedPID)
			if restartsAgent {
				e.closeDriver()
			}
			e.lockContainer()
			if e.removeProcEntry(unusedPID); restartsAgent {
				e.restartAgent()
			}
			require.Equal(t, unobservedExitMessage, e.waitForExit(1).Message)
		})
	}
}
