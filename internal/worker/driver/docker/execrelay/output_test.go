package execrelay

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestExecOutputIsDrainedOnlyAfterTheExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := strings.NewReader("first, and the rest")
		output := &execOutput{source: source, runningAt: time.Now()}
		var hasExited atomic.Bool
		go output.drainAfterExit(t.Context(), hasExited.Load)
		first := make([]byte, 5)
		_, err := io.ReadFull(output, first)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Equal(t, 14, source.Len(), "unread bytes of a running process")
		hasExited.Store(true)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Zero(t, source.Len(), "unread bytes 1 s after the exit")
		rest, err := io.ReadAll(output)
		require.NoError(t, err)
		require.Equal(t, "first, and the rest", string(first)+string(rest))
	})
}

func TestExecOutputThatTheEngineMayHaveTruncatedIsAnError(t *testing.T) {
	const engineBufferBytes = 1_000_000
	for _, test := range []struct {
		name        string
		pause       time.Duration
		unreadBytes int
		isComplete  bool
	}{
		{"full buffer within the timeout", engineDrainTimeout - time.Millisecond, engineBufferBytes, true},
		{"full buffer after the timeout", engineDrainTimeout, engineBufferBytes, false},
		{"short output after the timeout", time.Minute, 100_000, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := &execOutput{source: strings.NewReader(strings.Repeat("x", test.unreadBytes)), runningAt: time.Now()}
			time.Sleep(test.pause)
			var output strings.Builder
			err := copyOutput(&output, source)
			require.Equal(t, test.unreadBytes, output.Len(), test.name)
			require.Equal(t, test.isComplete, err == nil, "%s: %v", test.name, err)
		})
	}
}

func TestSlowReaderAndPauseBeforeTheExitLeaveExecOutputComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &execOutput{source: strings.NewReader(strings.Repeat("x", 4*maxLateBytes)), runningAt: time.Now()}
		time.Sleep(time.Minute)
		_, err := io.CopyN(io.Discard, output, 2*maxLateBytes)
		require.NoError(t, err)
		exitAt := time.Now().Add(time.Minute)
		output.drainAfterExit(t.Context(), func() bool { return time.Now().After(exitAt) })
		time.Sleep(time.Minute)
		_, err = io.CopyN(io.Discard, output, 2*maxLateBytes)
		require.NoError(t, err)
		require.NoError(t, output.checkComplete())
	})
}

func TestCompleteOutputAfterAPauseOfTheRelayIsNoError(t *testing.T) {
	source := &execOutput{source: strings.NewReader(strings.Repeat("x", 2*maxLateBytes)), runningAt: time.Now().Add(-engineDrainTimeout)}
	knownissue.ExpectFailure(t, "CLIENT-69", copyOutput(io.Discard, source))
}
