package worker

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/streampb"
)

func TestCopyLetsTheOriginalReachRestartedManagersFirst(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		c.stopAgent()
		copied := filepath.Join(t.TempDir(), "copy")
		require.NoError(t, os.CopyFS(copied, os.DirFS(c.directory)))
		c.directory = copied
		c.setReachable(false, 0, 1, 2, 3)
		c.startAgent()
		advanceClock(time.Minute)
		requestCount := len(c.listRequests(0))
		c.setReachable(true, 0, 1, 2, 3)
		advanceClock(copyDelay - time.Millisecond)
		require.Len(t, c.listRequests(0), requestCount)

		// Without an original, the directory has only been moved, and the next start does not wait.
		advanceClock(streampb.LeaseDuration)
		require.NoError(t, c.agent.CheckReady())
		c.startAgent()
		require.NoError(t, c.agent.CheckReady())
	})
}
