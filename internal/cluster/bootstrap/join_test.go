package bootstrap_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/worker"
)

func TestJoinStoresTheConcentratorsOfItsToken(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c, directory := start(testcluster.Options{Concentrators: 1}), t.TempDir()
		time.Sleep(2 * time.Second)
		token, outcome := c.Client.CreateJoinToken(t.Context(), client.JoinTokenOptions{Name: "token", Lifetime: time.Hour, Uses: 1})
		require.NoError(t, outcome.Err)
		spec := &api.WorkerSpec{Name: "w", Region: "north", CpuMillis: 1000, MemoryMib: 1000}
		require.NoError(t, bootstrap.JoinWorker(t.Context(), directory, token, spec, worker.Enrolment{}, link.WithNetwork[client.Option](c.NewNetwork())))
		stored, err := os.ReadFile(filepath.Join(directory, "concentrators"))
		require.NoError(t, err)
		for _, member := range c.Managers {
			require.Equal(t, []string{member.Concentrators[0].Address}, link.DecodeConcentratorHints(stored)[member.Identity.Address])
		}
	})
}
