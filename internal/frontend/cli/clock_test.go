package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestOperatorLifetimeStartsAtTheManagersTime(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ConfigureManager: func(_ int, config *manager.Config) {
		config.GetWallTime = func() time.Time { return time.Now().Add(8 * time.Hour) }
	}})
	start, err := cluster.Client.GetTime(t.Context())
	require.NoError(t, err)
	requireLifetime := func(expected time.Duration) {
		result, _, err := cluster.Client.Read(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_OPERATORS})
		require.NoError(t, err)
		require.WithinDuration(t, start.Add(expected), time.UnixMilli(result.Operators[len(result.Operators)-1].ExpiresAtMs), time.Hour)
	}
	runCommand(t, cluster, 0, "operator", "add", "viewer", "--key="+certificate.GenerateKey().Public().String(), "--role", "viewer", "--expires", "2d")
	requireLifetime(48 * time.Hour)
	runCommand(t, cluster, 0, "operator", "update", "viewer", "--expires", "3h")
	requireLifetime(3 * time.Hour)
}
