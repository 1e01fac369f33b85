package client_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestSalvageRecoversTheStateAfterTwoManagersAreLost(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		// With this manager stopped, the two survivors have both signed the command's block.
		cluster.Managers[0].Wipe()
		spec := &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "nginx"}}
		require.NoError(t, cluster.Client.DeployService(t.Context(), spec).Err)
		_, err := cluster.Client.GetCluster(t.Context())
		require.NoError(t, err)
		administrator := cluster.Dial(cluster.AdminConfig, client.WithReadyTimeout(client.DefaultReadyTimeout))
		cluster.Managers[1].Wipe()

		path := filepath.Join(t.TempDir(), "backup")
		if _, err := administrator.CreateBackup(t.Context(), path); !errors.Is(err, client.ErrRefused) {
			t.Fatalf("CreateBackup without a quorum returned %v, expected a refusal", err)
		}
		info, err := administrator.SalvageBackup(t.Context(), path)
		require.NoError(t, err)
		require.Len(t, info.Omitted, 2)
		for index, omitted := range info.Omitted {
			require.Equal(t, info.Trust.Current().Set().Managers[index].Name, omitted.Name)
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var snapshot bytes.Buffer
		_, err = client.VerifyBackup(bytes.NewReader(content), &snapshot)
		require.NoError(t, err)
		salvaged, err := state.ReadSnapshot(&snapshot)
		require.NoError(t, err)
		if !salvaged.Fleet().HasService("web") {
			t.Error("the salvaged state lacks the acknowledged service")
		}

		cluster.Managers[2].Stop()
		if _, err := administrator.SalvageBackup(t.Context(), path); !errors.Is(err, client.ErrRefused) {
			t.Errorf("SalvageBackup from one manager returned %v, expected a refusal", err)
		}
	})
}
