package manager_test

import (
	"context"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestSurvivorLearnsAReconfigurationFromAnAdministrator(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		epoch := &linktest.Epoch{Trust: cluster.Trust}
		for index, directory := range cluster.KeyDirectories {
			epoch.SigningKeys[index] = lo.Must(keystore.Open(directory)).GetOldestKeys().Signing
		}
		for _, member := range cluster.Managers[1:] {
			member.Stop()
		}
		next := epoch.Replace(t, 3, cluster.Managers[0].GetCommittedHeight()+1)
		_, err := link.Dial(t.Context(), cluster.NewNetwork(), transport.ChannelClient, cluster.AdminConfig.Key, next.Trust, cluster.Managers[0].Identity)
		require.ErrorContains(t, err, "still in epoch 1")
		cluster.WaitUntil(func(context.Context) error {
			stored := lo.Must(lo.Must(keystore.Open(cluster.KeyDirectories[0])).LoadTrust())
			return lo.Validate(stored.Current().Epoch() == 2, "the survivor has not stored the reconfiguration")
		})
	})
}
