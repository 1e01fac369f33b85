package docker

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver/docker/logcollector"
)

func formatNumberedLine(number int) string { return fmt.Sprintf("line %0994d\n", number) }

// exitWithCollectedLog ends task 1 at finishedAt, with lineCount lines of formatNumberedLine in its log. state is its empty collectorFile.
func (e *fakeEngine) exitWithCollectedLog(finishedAt time.Time, lineCount int) (exited *task, log, state *os.File) {
	c := e.launchTask(createTask(1))
	e.Driver.mutex.Lock()
	exited = e.tasks[1]
	e.Driver.mutex.Unlock()
	log, state = lo.Must(e.openLog(exited)), lo.Must(os.Create(e.getStatePath(c.id, collectorFile)))
	e.t.Cleanup(func() { _, _ = log.Close(), state.Close() })
	for number := range lineCount {
		lo.Must(log.WriteString(finishedAt.UTC().Format(engineTimestampLayout) + formatNumberedLine(number)))
	}
	e.configure(func() {
		e.exitContainer(c, 1)
		c.state.FinishedAt = finishedAt.Format(time.RFC3339Nano)
	})
	e.waitForExit(1)
	return exited, log, state
}

func countGaps(log *os.File) int {
	return strings.Count(string(lo.Must(os.ReadFile(log.Name()))), tasklog.GapLine)
}

func TestLateEndOfTheStreamIsAGapOnlyAfterABacklogOfTheLogDriver(t *testing.T) {
	const lateDelay = 2 * engineDrainTimeout
	for name, test := range map[string]struct {
		// The cache has cachedCount lines, of which the last lateCount are stamped at the end of the stream.
		lineCount, cachedCount, lateCount int
		endDelay                          time.Duration
		expectedGapCount                  int
	}{
		"server reads again":          {1200, 1200, 1100, lateDelay, 1},
		"server reads slowly":         {1200, 110, 10, lateDelay, 1},
		"server closes":               {1200, 100, 0, lateDelay, 1},
		"server has taken nothing":    {1200, 0, 0, lateDelay, 1},
		"slow engine":                 {1200, 1200, 0, lateDelay, 0},
		"slow engine, late last line": {1200, 1200, 1, lateDelay, 0},
		"slow engine, short output":   {900, 0, 0, lateDelay, 0},
		"server is down":              {1200, 100, 0, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			e, finishedAt := newFakeEngine(t), time.Now()
			_, log, state := e.exitWithCollectedLog(finishedAt, test.lineCount)
			lo.Must(state.Write(logcollector.End{Time: finishedAt.Add(test.endDelay), LogSize: lo.Must(log.Stat()).Size()}.Encode()))
			e.configure(func() {
				e.logLines = lo.Times(test.cachedCount, func(number int) logLine {
					return logLine{finishedAt.Add(lo.Ternary(number < test.cachedCount-test.lateCount, 0, test.endDelay)), formatNumberedLine(number), false}
				})
			})
			for range 2 {
				e.readLogText()
				require.Equal(t, test.expectedGapCount, countGaps(log))
			}
		})
	}
}

func TestStreamThatStaysOpenAfterTheExitIsAGap(t *testing.T) {
	for stateSize, expectedGapCount := range []int{1, 0} {
		t.Run(fmt.Sprint("state of ", stateSize, " bytes"), func(t *testing.T) {
			t.Parallel()
			e := newFakeEngine(t)
			exited, log, state := e.exitWithCollectedLog(time.Now(), 1200)
			require.NoError(t, state.Truncate(int64(stateSize)))
			require.NoError(t, unix.Flock(int(state.Fd()), unix.LOCK_EX))
			require.NoError(t, e.copyOutput(t.Context(), exited))
			require.Equal(t, expectedGapCount, countGaps(log))
		})
	}
}

func TestReadFailsAtTheEndOfALogWhoseCollectorWaitsForTheDisk(t *testing.T) {
	e := newFakeEngine(t)
	path := e.logs.GetPath("web", 1)
	require.NoError(t, os.WriteFile(path, []byte("first\n"), 0o600))
	log := lo.Must(os.Open(path))
	require.NoError(t, unix.Flock(int(log.Fd()), unix.LOCK_EX))
	_, _, err := e.ReadLog("web", 1, 0, 1000)
	require.ErrorIs(t, err, logcollector.ErrIncomplete)
	require.NoError(t, log.Close())
	require.Equal(t, "first\n", e.readLogText())
}
