package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/frontend/cli/app"
)

func TestUsageErrorIsJSONIfAnInvalidFlagPrecedesTheFormat(t *testing.T) {
	for _, line := range []string{"service ls --filter=status=broken --format=json", "service ls --unknown --format json"} {
		var stdout strings.Builder
		require.Equal(t, app.ExitUsage, Run(t.Context(), strings.Fields(line), nil, &stdout, io.Discard))
		require.Contains(t, stdout.String(), `"exit_code": 2`, line)
	}
}

func TestSignalEndsTheWaitForStandardInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stdin, _ := io.Pipe()
		defer stdin.Close()
		ctx, cancel := context.WithCancel(t.Context())
		exitCodes := make(chan int, 1)
		go func() { exitCodes <- Run(ctx, []string{"stack", "config", "-c", "-"}, stdin, io.Discard, io.Discard) }()
		synctest.Wait()
		cancel()
		synctest.Wait()
		require.Len(t, exitCodes, 1)
		require.Equal(t, app.ExitFailure, <-exitCodes)
	})
}

func TestRepeatedFlagWithAnotherValueIsAUsageError(t *testing.T) {
	for _, line := range []string{
		"operator add ci --prefix shop --prefix proxy", "service create --replicas 1 --replicas=2 web", "node update --label-add a=1 --label-add a=2 w1",
	} {
		var stderr strings.Builder
		require.Equal(t, app.ExitUsage, Run(t.Context(), strings.Fields(line), nil, io.Discard, &stderr), line)
		require.Contains(t, stderr.String(), "twice", line)
	}
}

func TestOptionsOfAServerOverrideThoseOfItsUnit(t *testing.T) {
	for _, line := range []string{"manager --key-dir " + t.TempDir(), "worker --driver memory"} {
		var stderr strings.Builder
		line += " --data-dir " + t.TempDir() + " --metrics-address 127.0.0.1:1 --metrics-address 127.0.0.1:0"
		// The directory is empty, so the server does not start.
		Run(t.Context(), strings.Fields(line), nil, io.Discard, &stderr)
		require.NotContains(t, stderr.String(), "twice", line)
	}
}
