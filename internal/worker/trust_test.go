package worker

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/streampb"
)

func TestWorkerFollowsAReplacementThatItCannotStoreYet(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		// No file can replace a directory.
		path := filepath.Join(c.directory, trustFileName)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Mkdir(path, 0o700))
		replaceManagers(c, 1)
		c.commit(1)
		advanceClock(2 * streampb.LeaseDuration)
		c.expectRunning(1)
		require.NoError(t, os.Remove(path))
		advanceClock(trustRetryInterval)
		require.EqualValues(t, 2, lo.Must(loadTrust(c.directory)).Current().Epoch())
	})
}
