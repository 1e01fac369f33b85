package docker

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/tasklog"
)

func TestEachLineIsCopiedOnceAcrossAStepOfTheClock(t *testing.T) {
	e := newFakeEngine(t)
	e.launchTask(createTask(1))
	e.Driver.mutex.Lock()
	running := e.tasks[1]
	e.Driver.mutex.Unlock()
	copyLine := func(clockOffset time.Duration, text string) (copied string) {
		e.configure(func() { e.logLines = append(e.logLines, logLine{time.Now().Add(clockOffset), text + "\n", false}) })
		require.NoError(t, e.copyOutput(t.Context(), running))
		data, _ := lo.Must2(e.logs.Read("web", 1, 0, 1000))
		for line := range strings.Lines(string(data)) {
			copied += strings.TrimSpace(lo.Ternary(line == tasklog.GapLine+"\n", "?", line[timestampBytes:]))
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
	require.Equal(t, "abc?d", copyLine(0, "d"))
	require.Equal(t, "abc?de", copyLine(0, "e"))
}

func TestLongLineStaysWholeIfTheOtherStreamWritesMeanwhile(t *testing.T) {
	part, lineTime := strings.Repeat("x", maxMessageBytes), time.Now().Add(-time.Minute)
	warning := logLine{time.Now(), "warning\n", true}
	for name, test := range map[string]struct {
		messages      []logLine
		expectedLines []string
	}{
		"last part with a newline":    {[]logLine{{lineTime, part, false}, warning, {lineTime, "end\n", false}}, []string{"warning", part + "end"}},
		"last part without a newline": {[]logLine{{lineTime, part, false}, warning, {lineTime, "end", false}}, []string{"warning", part + "end"}},
		"no last part":                {[]logLine{{lineTime, part, false}, warning, {lineTime, part, false}}, []string{"warning", part + part}},
		"line above maxOpenLineBytes": {slices.Repeat([]logLine{{lineTime, part, false}}, 70), []string{strings.Repeat(part, 70)}},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			c := e.launchTask(createTask(1))
			e.Driver.mutex.Lock()
			running := e.tasks[1]
			e.Driver.mutex.Unlock()
			for _, message := range test.messages {
				e.configure(func() { e.logLines = append(e.logLines, message) })
				require.NoError(t, e.copyOutput(t.Context(), running))
			}
			e.configure(func() { e.exitContainer(c, 0) })
			e.waitForExit(1)
			require.NoError(t, e.copyOutput(t.Context(), running))
			data, _ := lo.Must2(e.logs.Read("web", 1, 0, 2*maxOpenLineBytes))
			var lines []string
			for line := range strings.Lines(string(data)) {
				lines = append(lines, strings.TrimSpace(line[timestampBytes:]))
			}
			require.True(t, slices.Equal(test.expectedLines, lines), "the lines are %.20q", lines)
		})
	}
}

// readLogText returns the log of task 1 without its timestamps.
func (e *fakeEngine) readLogText() string {
	data, _ := lo.Must2(e.ReadLog("web", 1, 0, 1000))
	return timestampPattern.ReplaceAllString(string(data), "")
}

func TestRestartOfTheAgentKeepsTheLogOfEarlierRuns(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1)
	first := e.launchTask(request)
	e.configure(func() {
		e.logLines = []logLine{{time.Now(), "first\n", false}}
		e.exitContainer(first, 1)
	})
	e.waitForExit(1)
	e.Remove(1)
	request.IsRestart = true
	e.launchTask(request)
	e.configure(func() { e.logLines = []logLine{{time.Now(), "second\n", false}} })
	require.Equal(t, "first\nsecond\n", e.readLogText())
	e.restartAgent()
	require.Equal(t, "first\nsecond\n", e.readLogText())
}

func TestRestartOfTheAgentKeepsTheLinesThatTheEngineHasDiscarded(t *testing.T) {
	const gap = tasklog.GapLine + "\n"
	startedAt := time.Now()
	var lines []logLine
	for index, text := range []string{"a\n", "b\n", "c\n", "d\n", "e\n", "f\n"} {
		// Each two lines share a timestamp.
		lines = append(lines, logLine{startedAt.Add(time.Duration(index/2) * time.Millisecond), text, false})
	}
	for name, test := range map[string]struct {
		copiedCount, discardedCount int
		partialLine, expected       string
	}{
		"no rotation":                   {3, 0, "", "a\nb\nc\nd\ne\nf\n"},
		"rotation before the last line": {4, 2, "", "a\nb\nc\nd\ne\nf\n"},
		"rotation after the last line":  {3, 4, "", "a\nb\nc\n" + gap + "e\nf\n"},
		"crash during a write":          {4, 2, "2026-01-", "a\nb\nc\nd\ne\nf\n"},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			e.launchTask(createTask(1))
			e.configure(func() { e.logLines = lines[:test.copiedCount] })
			e.readLogText()
			path := e.logs.GetPath("web", 1)
			require.NoError(t, os.WriteFile(path, append(lo.Must(os.ReadFile(path)), test.partialLine...), 0o600))
			e.configure(func() { e.logLines = lines[test.discardedCount:] })
			for range 2 {
				e.restartAgent()
				require.Equal(t, test.expected, e.readLogText())
				require.Equal(t, test.expected, e.readLogText(), "the second read")
			}
		})
	}
}

func TestRemovalWaitsForOutputThatTheEngineCannotRead(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	e.Driver.mutex.Lock()
	exited := e.tasks[1]
	e.Driver.mutex.Unlock()
	e.configure(func() {
		e.logLines, e.logFailureCount = []logLine{{time.Now(), "last\n", false}}, 2
		e.exitContainer(c, 1)
	})
	e.waitForExit(1)
	require.NoError(t, e.saveOutput(t.Context(), exited, time.Time{}))
	data, _ := lo.Must2(e.logs.Read("web", 1, 0, 1000))
	require.Equal(t, tasklog.GapLine+"\n", string(data), "the log after the deadline")
	e.Remove(1)
	<-exited.removed
	require.Equal(t, "last\n", e.readLogText())
}

func TestPartsOfATerminalMayHaveReplacementCharacters(t *testing.T) {
	const timestamp = "2026-01-02T03:04:05.000000000Z "
	expected := []string{
		timestamp + strings.Repeat("x", maxMessageBytes-1) + "\uFFFD", timestamp + strings.Repeat("\uFFFD", maxMessageBytes),
		timestamp + strings.Repeat("x", maxMessageBytes), timestamp + "end\r", timestamp + "short\r\n",
	}
	var messages []string
	require.NoError(t, copyLines(func(message []byte) { messages = append(messages, string(message)) }, strings.NewReader(strings.Join(expected, ""))))
	require.True(t, slices.Equal(expected, messages), "the messages are %.40q", messages)
}
