package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/secret"
)

// After a restore with a new recovery key, a service's previous revision keeps a version that only the old key opens.
func TestVersionOfAnEarlierRecoveryKeyFailsAResharingUntilItIsSuperseded(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial()
		managers := c.Trust().Current()
		earlierKey, err := secret.GenerateSealingKey()
		require.NoError(t, err)
		info := &api.SecretInfo{Name: "db"}
		addVersion := func(recoveryKey []byte) {
			payload, _, err := secret.Seal(info.Name, []byte("value"), managers, recoveryKey)
			require.NoError(t, err)
			digest := secret.Digest(payload)
			info.Versions = append(info.Versions, &api.SecretVersionInfo{
				Version: uint64(len(info.Versions) + 1), Digest: digest[:], KeyCommitment: payload.KeyCommitment, RecoverySealedKey: payload.RecoverySealedKey,
			})
		}
		addVersion(earlierKey.PublicKey().Bytes())
		if _, err := c.splitSecrets(appendSharedVersions(nil, info, false), f.epoch.RecoveryKey, managers, nil); err == nil || !strings.Contains(err.Error(), "update or remove it") {
			t.Errorf("without a new value the error is %v, expected advice to update the secret", err)
		}
		addVersion(c.Trust().Genesis().RecoveryKey)
		if operations, err := c.splitSecrets(appendSharedVersions(nil, info, false), f.epoch.RecoveryKey, managers, nil); err != nil || len(operations) != 2 {
			t.Errorf("with a new value there are %d operations and the error %v, expected 2 and none", len(operations), err)
		}
	})
}
