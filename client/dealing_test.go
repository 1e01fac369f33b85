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

// requireReplacement does not wait for the old managers' leases to end, which is most of a replacement's time.
func requireReplacement(t *testing.T, c *client.Client, options client.ReplaceOptions) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.Progress = func(step string) {
		if strings.Contains(step, "leases to end") {
			cancel()
		}
	}
	require.ErrorIs(t, c.ReplaceManager(ctx, options), context.Canceled)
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
		// The secret passes through the replacement as a tombstone.
		require.NoError(t, cluster.Client.PutSecret(t.Context(), "db", []byte("hunter2"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
		cluster.Apply(api.MakeSecretRemoval("db"))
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
		requireReplacement(t, cluster.Client, options)
		require.NoError(t, cluster.Client.RestoreSecret(t.Context(), "db").Err)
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
		// No share opens under another name, so these copies fill the first batch with little arithmetic.
		var copies, removals []*api.Operation
		var copyNames []string
		for index := range api.MaxDealings - 1 {
			name, write := fmt.Sprint("db-", index), malformed.CloneVT()
			write.GetPutSecret().Name = name
			copies, removals, copyNames = append(copies, write), append(removals, api.MakeSecretRemoval(name)), append(copyNames, name)
		}
		malformed.GetPutSecret().Shares.SealedShares[1][0] ^= 1
		cluster.Apply(append(copies, malformed)...)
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
		options.VoidableSecrets = copyNames
		unverified, isUnverified := errors.AsType[*client.UnverifiedSecretsError](c.ReplaceManager(ctx, options))
		require.True(t, isUnverified)
		require.Len(t, unverified.Problems, 1)
		require.Regexp(t, `^version 1 of secret "db": .*`+cluster.Managers[1].Identity.Name+`.* has dealt no share`, unverified.Problems[0])
		require.Len(t, listReadable(), api.MaxDealings+1)
		options.VoidableSecrets = append(options.VoidableSecrets, "db", "intact")
		requireReplacement(t, c, options)
		require.Equal(t, []string{"intact"}, listReadable())
		cluster.Apply(removals...)

		// A version that is void already does not stop the next replacement.
		requireReplacement(t, c, client.ReplaceOptions{OldName: cluster.Managers[0].Identity.Name, Newcomer: cluster.AddLearner().Identity})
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
		options := client.ReplaceOptions{OldName: cluster.Managers[3].Identity.Name, Newcomer: cluster.AddLearner().Identity, VoidableSecrets: []string{"db"}}
		require.ErrorContains(t, cluster.Client.ReplaceManager(ctx, options), fmt.Sprintf("manager %q: its signature is invalid", cluster.Managers[1].Identity.Name))
		result, _, err := cluster.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS})
		require.NoError(t, err)
		require.Len(t, result.Secrets[0].Versions[0].ManagerSetHashes, 1)
	})
}
