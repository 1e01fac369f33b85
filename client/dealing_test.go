package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

// requireReadableSecret starts a task with the secret "db", on a worker that has no cached value.
func requireReadableSecret(t *testing.T, cluster *testcluster.Cluster, serviceName string) {
	cluster.Workers[0].Start()
	require.NoError(t, cluster.Client.DeployService(t.Context(), newSecretConsumer(serviceName)).Err)
	cluster.WaitForService(serviceName, 1)
}

func TestSecretSurvivesThreeReplacementsWithoutTheRecoveryKey(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 1})
		ctx, c := t.Context(), cluster.Client
		require.NoError(t, c.PutSecret(ctx, "db", []byte("hunter2"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
		cluster.Apply(api.MakeSecretRemoval("db"))
		for _, index := range []int{0, 1, 3} {
			cluster.Managers[index].Stop()
			learner := cluster.AddLearner()
			require.NoError(t, c.ReplaceManager(ctx, client.ReplaceOptions{OldName: cluster.Managers[index].Identity.Name, Newcomer: learner.Identity}))
			if index == 0 {
				require.NoError(t, c.RestoreSecret(ctx, "db").Err)
			}
		}
		// Only newcomers remain.
		cluster.Managers[2].Stop()
		requireReadableSecret(t, cluster, "reader")
	})
}

func TestReplacementWithoutTheRecoveryKeyResumesAfterACrashAtEachStep(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		// The edit function of a manager's response interrupts the client, which sees only the responses before that.
		var mutex sync.Mutex
		var isLastResponse func(*api.ClientResponse) bool
		var interrupt context.CancelFunc
		cluster := start(testcluster.Options{Workers: 1, WrapNetwork: func(_ int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
				mutex.Lock()
				defer mutex.Unlock()
				if isLastResponse != nil && isLastResponse(response) {
					interrupt()
				}
			})
		}})
		var writes []*api.Operation
		// The secrets fill more than one batch.
		for index := range api.MaxDealings + 1 {
			name := strings.TrimSuffix(fmt.Sprint("db-", index), "-0")
			write, err := cluster.Client.SealSecret(name, []byte("hunter2"), api.WriteMode_WRITE_MODE_CREATE, nil)
			require.NoError(t, err)
			writes = append(writes, write)
		}
		cluster.Apply(writes...)
		learner := cluster.AddLearner()
		options := client.ReplaceOptions{OldName: cluster.Managers[3].Identity.Name, Newcomer: learner.Identity}
		hasAccepted := false
		for step, isLast := range []func(*api.ClientResponse) bool{
			func(response *api.ClientResponse) bool { return response.Dealings != nil },
			func(response *api.ClientResponse) bool { return response.Acceptances != nil },
			func(response *api.ClientResponse) bool {
				hasAccepted = hasAccepted || response.Acceptances != nil
				return hasAccepted && response.Receipts != nil
			},
		} {
			ctx, cancel := context.WithCancel(t.Context())
			mutex.Lock()
			isLastResponse, interrupt = isLast, cancel
			mutex.Unlock()
			require.ErrorIs(t, cluster.Client.ReplaceManager(ctx, options), context.Canceled, "step %d", step)
			for _, restarted := range []*testcluster.Manager{cluster.Managers[step], learner} {
				restarted.Start()
			}
			cluster.Managers[step].WaitUntilReady()
		}
		mutex.Lock()
		isLastResponse = nil
		mutex.Unlock()
		require.NoError(t, cluster.Client.ReplaceManager(t.Context(), options))
		cluster.Managers[0].Stop()
		requireReadableSecret(t, cluster, "reader")
	})
}

func TestMalformedSecretIsListedVoidedOnRequestAndRepairedByTheRecoveryKey(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 1})
		ctx, c := t.Context(), cluster.Client
		malformed, err := c.SealSecret("db", []byte("hunter2"), api.WriteMode_WRITE_MODE_CREATE, nil)
		require.NoError(t, err)
		malformed.GetPutSecret().Shares.SealedShares[1][0] ^= 1
		cluster.Apply(malformed)
		require.NoError(t, c.PutSecret(ctx, "intact", []byte("value"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
		listReadable := func() (names []string) {
			result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS})
			require.NoError(t, err)
			for _, info := range result.Secrets {
				if info.Versions[0].IsReadable() {
					names = append(names, info.Name)
				}
			}
			return names
		}

		options := client.ReplaceOptions{OldName: cluster.Managers[3].Identity.Name, Newcomer: cluster.AddLearner().Identity}
		unverified, isUnverified := errors.AsType[*client.UnverifiedSecretsError](c.ReplaceManager(ctx, options))
		require.True(t, isUnverified)
		require.Len(t, unverified.Problems, 1)
		require.Regexp(t, `^version 1 of secret "db": .*`+cluster.Managers[1].Identity.Name+`.* has dealt no share`, unverified.Problems[0])
		require.Equal(t, []string{"db", "intact"}, listReadable())
		options.VoidsUnverified = true
		require.NoError(t, c.ReplaceManager(ctx, options))
		require.Equal(t, []string{"intact"}, listReadable())

		// A version that is void already does not stop the next replacement.
		require.NoError(t, c.ReplaceManager(ctx, client.ReplaceOptions{OldName: cluster.Managers[0].Identity.Name, Newcomer: cluster.AddLearner().Identity}))
		recoveryKey, err := bootstrap.LoadRecoveryKey(cluster.RecoveryKeyPath, cluster.Trust)
		require.NoError(t, err)
		count, err := c.ReshareSecrets(ctx, recoveryKey)
		require.NoError(t, err)
		require.Equal(t, 1, count)
		requireReadableSecret(t, cluster, "reader")
	})
}

// A batch without a valid signature says nothing about its versions.
func TestInvalidBatchVoidsNothing(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{WrapNetwork: func(index int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
				if index == 1 && response.Acceptances != nil {
					response.Acceptances.Signature[0] ^= 1
				}
			})
		}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, cluster.Client.PutSecret(ctx, "db", []byte("hunter2"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
		options := client.ReplaceOptions{OldName: cluster.Managers[3].Identity.Name, Newcomer: cluster.AddLearner().Identity, VoidsUnverified: true}
		require.ErrorContains(t, cluster.Client.ReplaceManager(ctx, options), fmt.Sprintf("manager %q: its signature is invalid", cluster.Managers[1].Identity.Name))
		result, _, err := cluster.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS})
		require.NoError(t, err)
		require.Len(t, result.Secrets[0].Versions[0].ManagerSetHashes, 1)
	})
}
