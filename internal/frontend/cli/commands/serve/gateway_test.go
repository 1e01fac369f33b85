package serve

import (
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

// A blocked write fails this test as a deadlock.
func TestStalledOutputDoesNotBlockALocalServer(t *testing.T) {
	// A bubble cannot be the first to register for a signal.
	new(app.App).NewDaemonLogger(slog.LevelInfo)
	defer panics.SetLogger(nil)
	synctest.Test(t, func(t *testing.T) {
		stdoutReader, stdout := io.Pipe()
		defer stdoutReader.Close()
		stderrReader, stderr := io.Pipe()
		defer stderrReader.Close()
		logger, err := announceServer(&app.App{Stdout: stdout, Stderr: stderr}, nil, "address", "token")
		require.NoError(t, err)
		logger.Warn("line")
	})
}
