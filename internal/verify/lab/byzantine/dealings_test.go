package byzantine_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestFalseDealingsChangeNoStoredShare(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		// The dealings of eight secrets include a false subshare for each staged manager.
		const secretCount = 8
		f, ctx := startRecoveryFixture(t, start, byzantine.ForgeAssignments), t.Context()
		for index := range secretCount - 1 {
			require.NoError(t, f.Client.PutSecret(ctx, fmt.Sprint("s", index), []byte("value"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
		}
		readSecrets := func() []byte {
			result, _, err := f.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS})
			require.NoError(t, err)
			return api.Encode(result)
		}
		before := readSecrets()
		options := client.ReplaceOptions{OldName: f.Managers[recoveringIndex].Identity.Name, Newcomer: f.AddLearner().Identity}
		// The consent to void one secret does not extend to the others that the faulty manager makes unverified.
		options.VoidableSecrets = []string{"s6"}
		err := f.Client.ReplaceManager(ctx, options)
		unverified, isUnverified := errors.AsType[*client.UnverifiedSecretsError](err)
		require.True(t, isUnverified, "the error is %v", err)
		require.Len(t, unverified.Problems, secretCount-1)
		require.Contains(t, unverified.Problems[0], "not those of one key")
		require.Contains(t, unverified.Problems[1], "false subshare")
		require.EqualValues(t, secretCount, f.faulty.GetCounts()[byzantine.FalseDealings])
		require.Equal(t, before, readSecrets())

		// The recovery key overrules the veto.
		options.RecoveryKey, err = bootstrap.LoadRecoveryKey(f.RecoveryKeyPath, f.Trust)
		require.NoError(t, err)
		require.NoError(t, f.Client.ReplaceManager(ctx, options))
	})
}
