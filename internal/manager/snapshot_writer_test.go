package manager

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotYieldsToRunnableGoroutinesForABoundedTime(t *testing.T) {
	for name, test := range map[string]struct {
		runnableCount     uint64
		pauseCount        int
		expectedExtension time.Duration
	}{
		"idle processors":  {minSaturatedRunnableCount - 1, 10, 0},
		"a small snapshot": {minSaturatedRunnableCount, 10, 10 * snapshotExtensionPerPause},
		"a large snapshot": {minSaturatedRunnableCount, 1000, maxSnapshotExtension},
	} {
		synctest.Test(t, func(t *testing.T) {
			writer := &pausingWriter{output: io.Discard, countRunnable: func() uint64 { return test.runnableCount }}
			chunk, startedAt := make([]byte, snapshotPauseIntervalBytes), time.Now()
			for range test.pauseCount {
				_, err := writer.Write(chunk)
				require.NoError(t, err)
			}
			require.Equal(t, test.expectedExtension, time.Since(startedAt)-time.Duration(test.pauseCount)*snapshotWritePause, name)
		})
	}
	require.NotPanics(t, func() { countRunnableGoroutines() }, "the runtime lacks the metric")
}
