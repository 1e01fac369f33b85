package docker

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExecOutputIsDrainedOnlyAfterTheExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := strings.NewReader("first, and the rest")
		output := &execOutput{source: source}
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
