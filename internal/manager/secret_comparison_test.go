//go:build !race

package manager_test

import (
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestGuessesOfOneKeyAreLimitedAcrossItsConnections(t *testing.T) {
	t.Parallel()
	const burst, perSecond, guessCount, guessesPerConnection = 1000, 20, 1100, 100
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		config := cluster.AdminConfig
		config.Key = certificate.GenerateKey()
		key := config.Key.Public()
		payload, shares, fingerprint := lo.Must3(secret.SealWithFingerprint("db", []byte("value"), cluster.Trust.Current(), cluster.Trust.Genesis().RecoveryKey))
		cluster.Apply(
			&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{Name: "ci", Key: key[:], Role: api.Role_ROLE_DEPLOYER}}},
			&api.Operation{Kind: &api.Operation_PutSecret{PutSecret: &api.PutSecret{
				Name: "db", Payload: payload, Shares: shares, Labels: []*api.Label{{Key: api.FingerprintLabel, Value: fingerprint}},
			}}})
		result, _ := lo.Must2(cluster.Client.Read(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS}))

		startedAt := time.Now()
		for range guessCount / guessesPerConnection {
			guesser := cluster.Dial(config)
			for range guessesPerConnection {
				require.False(t, lo.Must(guesser.CompareSecret(t.Context(), result.Secrets[0], []byte("guess"))))
			}
			guesser.Close()
		}
		require.GreaterOrEqual(t, burst+perSecond*time.Since(startedAt).Seconds(), float64(guessCount-1), "guesses that the limit allows")
		require.True(t, lo.Must(cluster.Client.CompareSecret(t.Context(), result.Secrets[0], []byte("value"))), "another key")
	})
}
