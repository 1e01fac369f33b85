package manager_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// stageAndCancel stages the replacement that options describe, cancels it, and returns the set that was staged.
func stageAndCancel(t *testing.T, cluster *testcluster.Cluster, options client.ReplaceOptions) *api.ManagerSet {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.Progress = func(step string) {
		if strings.HasPrefix(step, "staged") {
			cancel()
		}
	}
	require.ErrorIs(t, cluster.Client.ReplaceManager(ctx, options), context.Canceled)
	info, err := cluster.Client.GetCluster(t.Context())
	require.NoError(t, err)
	require.NotNil(t, info.Replacement.GetStagedManagers())
	cluster.Apply(&api.Operation{Kind: &api.Operation_CancelReplacement{CancelReplacement: &api.CancelReplacement{}}})
	return info.Replacement.StagedManagers
}

// A faulty newcomer keeps its share of each secret, and the sealed shares of the other staged keys.
func TestNoManagerKeepsOrReusesTheKeysOfACancelledReplacement(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		survivors := cluster.Managers[:3]
		options := client.ReplaceOptions{OldName: cluster.Managers[3].Identity.Name, Newcomer: cluster.AddLearner().Identity}
		cancelled := stageAndCancel(t, cluster, options)

		for _, survivor := range survivors {
			cluster.WaitUntil(func(context.Context) error {
				keys, err := keystore.Open(survivor.KeyDirectory)
				require.NoError(t, err)
				if _, _, isKept := keys.FindKeys(cancelled); isKept {
					return fmt.Errorf("%s keeps its staged keys", survivor.Identity.Name)
				}
				return nil
			})
		}
		require.ErrorContains(t, cluster.Client.ReplaceManager(t.Context(), options), "cancelled replacement")

		options.Newcomer = cluster.AddLearner().Identity
		require.NoError(t, cluster.Client.ReplaceManager(t.Context(), options))
		for index, manager := range cluster.Client.Trust().Current().Set().Managers {
			require.NotEqual(t, cancelled.Managers[index].SealingKey, manager.SealingKey, "sealing key of manager %d", index)
		}
	})
}
