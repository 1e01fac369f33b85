package docker

import (
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestEachLineIsCopiedOnceAcrossAStepOfTheClock(t *testing.T) {
	e := newFakeEngine(t)
	e.launchTask(createTask(1))
	e.Driver.mutex.Lock()
	running := e.tasks[1]
	e.Driver.mutex.Unlock()
	copyLine := func(clockOffset time.Duration, text string) (copied string) {
		e.configure(func() { e.logLines = append(e.logLines, logLine{time.Now().Add(clockOffset), text + "\n"}) })
		require.NoError(t, e.copyOutput(t.Context(), running))
		data, _ := lo.Must2(e.logs.Read("web", 1, 0, 1000))
		for line := range strings.Lines(string(data)) {
			copied += strings.TrimSpace(line[timestampBytes:])
		}
		return copied
	}
	require.Equal(t, "a", copyLine(time.Hour, "a"))
	require.Equal(t, "ab", copyLine(0, "b"))
	e.clock.mutex.Lock()
	e.clock.setback += time.Hour
	e.clock.mutex.Unlock()
	require.Equal(t, "abc", copyLine(-time.Hour, "c"))
	// The engine discards old lines.
	e.configure(func() { e.logLines = nil })
	require.Equal(t, "abcd", copyLine(0, "d"))
}
