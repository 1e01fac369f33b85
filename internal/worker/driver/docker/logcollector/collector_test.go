package logcollector

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

// collectFrames returns the log for frames, each of which starts with the number of its stream.
func collectFrames(t *testing.T, frames ...string) string {
	var stream []byte
	for _, frame := range frames {
		stream = append(binary.BigEndian.AppendUint32(append(stream, frame[0]-'0', 0, 0, 0), uint32(len(frame)-1)), frame[1:]...)
	}
	store := lo.Must(logstore.OpenTimestamped(t.TempDir(), nil))
	log, state := lo.Must(os.Create(store.Claim(driver.Identity{Service: "web", ID: 1}))), lo.Must(os.Create(filepath.Join(t.TempDir(), "state")))
	defer log.Close()
	defer state.Close()
	collectOutput(bytes.NewReader(stream), collectorFiles{log: log, state: state}, false, nil)
	content, _ := lo.Must2(store.Read("web", 1, 0, 8*logstore.MaxLogBytes))
	end, isRunning := lo.Must2(ReadState(state.Name()))
	require.False(t, isRunning)
	require.Equal(t, lo.Must(log.Stat()).Size(), end.LogSize)
	return regexp.MustCompile(`(?m)^\d{4}-\S{25} `).ReplaceAllString(string(content), ">")
}

func TestLinesOfBothStreamsStayWhole(t *testing.T) {
	long := strings.Repeat("x", maxOpenLineBytes)
	for expected, frames := range map[string][]string{
		">one\n>error\n>two\n>\n": {"1one\ntw", "2error\n", "1o\n\n"},
		">output\n>error\n":       {"2error", "1output"},
		">LONGLONGend\n":          {"1" + long, "1" + long, "1end\n"},
		">LONG\n>error\n>end\n":   {"1" + long, "2error\n", "1end\n"},
		">LONG\n":                 {"1" + long},
	} {
		log := collectFrames(t, frames...)
		require.Equal(t, expected, strings.ReplaceAll(log, long, "LONG"))
	}
}

func TestLogKeepsTheNewestOutput(t *testing.T) {
	line := strings.Repeat("x", 1023) + "\n"
	log := collectFrames(t, append(lo.RepeatBy(3*logstore.MaxLogBytes/len(line), func(int) string { return "1" + line }), "1last\n")...)
	require.InDelta(t, logstore.MaxLogBytes/len(line), strings.Count(log, "\n"), 2)
	require.True(t, strings.HasSuffix(log, ">last\n"))
}

func TestOutputWaitsInMemoryWhileTheLogIsNotWritable(t *testing.T) {
	line := strings.Repeat("x", 1<<20) + "\n"
	for lineCount, hasGap := range map[int]bool{1: false, maxPendingBytes/len(line) + 1: true} {
		log := lo.Must(os.Create(filepath.Join(t.TempDir(), "log")))
		readOnly := lo.Must(os.Open(log.Name()))
		writer := &lineWriter{log: readOnly}
		lo.Must(io.WriteString(writer.getStream(0), "first\n"+strings.Repeat(line, lineCount)+"last\n"))
		require.False(t, writer.flushPending())
		require.LessOrEqual(t, len(writer.pending), maxPendingBytes)
		require.Equal(t, hasGap, bytes.HasPrefix(writer.pending, []byte(tasklog.GapLine+"\n2")))
		writer.log = log
		require.True(t, writer.flushPending())
		content := string(lo.Must(os.ReadFile(log.Name())))
		require.Equal(t, !hasGap, strings.Contains(content, "Z first\n"))
		require.True(t, strings.HasSuffix(content, "Z last\n"))
		_, _ = log.Close(), readOnly.Close()
	}
}
