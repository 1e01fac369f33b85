package logstore

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestTimestampsDoNotCountTowardTheRetainedOutput(t *testing.T) {
	for lineBytes, expectedCount := range map[int]int{64: MaxLogBytes / 64, 16: MaxLogBytes / 16, 1: maxTimestampedBytes / (TimestampBytes + 1)} {
		store, line := lo.Must(OpenTimestamped(t.TempDir(), nil)), strings.Repeat("x", TimestampBytes+lineBytes-1)+"\n"
		file := lo.Must(os.Create(store.GetPath("web", 1)))
		for _, lineCount := range []int{expectedCount, 1, 1000} {
			lo.Must(file.WriteString(strings.Repeat(line, lineCount)))
			require.NoError(t, TrimTimestamped(file))
			data, _ := lo.Must2(store.Read("web", 1, 0, 2*maxTimestampedBytes))
			require.Equal(t, expectedCount, bytes.Count(data, []byte(line)))
			require.Equal(t, -1, bytes.IndexByte(data, 0))
		}
		require.NoError(t, file.Close())
	}
}
