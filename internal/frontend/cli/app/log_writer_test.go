package app

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/async/panics"
)

// stalledOutput blocks each write until resumed is closed.
type stalledOutput struct {
	written bytes.Buffer
	resumed chan struct{}
}

func (o *stalledOutput) Write(data []byte) (int, error) {
	<-o.resumed
	return o.written.Write(data)
}

func TestStalledLogDelaysADaemonOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output, startedAt := &stalledOutput{resumed: make(chan struct{})}, time.Now()
		writer := &logWriter{output: output}
		writer.logger = slog.New(slog.NewTextHandler(writer, nil))
		for _, line := range []string{"first\n", strings.Repeat("x", maxQueuedLogBytes), "lost\n", "lost\n"} {
			lo.Must(io.WriteString(writer, line))
		}
		require.Equal(t, logWriteTimeout, time.Since(startedAt))
		close(output.resumed)
		synctest.Wait()
		writer.logger.Info("last")
		require.Regexp(t, `^first\nx+time=.* line_count=2\n.*msg=last\n$`, output.written.String())
	})
}

func TestStalledLogBlocksNeitherARecoveredPanicNorTheExit(t *testing.T) {
	stdout, stderr := &stalledOutput{}, &stalledOutput{}
	a := &App{Stdout: stdout, Stderr: stderr, UseJSON: true}
	// A bubble cannot register for signals.
	a.NewDaemonLogger(slog.LevelInfo)
	defer panics.SetLogger(nil)
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		stdout.resumed, stderr.resumed = resumed, resumed
		a.ReportError(&cobra.Command{}, panics.Call(func() error { panic("cause") }))
		close(resumed)
		synctest.Wait()
		require.Regexp(t, `a panic has ended a stream.*\nError: internal error: cause\n`, stderr.written.String())
		require.Contains(t, stdout.written.String(), "internal error: cause")
	})
}

func TestClosedLogDoesNotEndADaemon(t *testing.T) {
	const childVariable = "QUORATE_TEST_CLOSED_LOG"
	if os.Getenv(childVariable) != "" {
		(&App{Stderr: os.Stderr}).NewDaemonLogger(slog.LevelInfo)
		_, err := os.Stderr.WriteString("line\n")
		require.Error(t, err)
		return
	}
	reader, writer := lo.Must2(os.Pipe())
	defer writer.Close()
	require.NoError(t, reader.Close())
	child := exec.Command(lo.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
	require.NoError(t, child.Run())
}
