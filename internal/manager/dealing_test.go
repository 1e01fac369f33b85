package manager_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestOnlyASurvivorDealsAndOnlyToTheStagedSetForAnAdministrator(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		adminKey, deployerKey := cluster.AdminConfig.Key, certificate.GenerateKey()
		cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{
			Name: "deployer", Key: new(deployerKey.Public())[:], Role: api.Role_ROLE_DEPLOYER,
		}}})
		getError := func(key *certificate.PrivateKey, index int, request *api.ClientRequest) string {
			stream, err := link.Dial(t.Context(), cluster.NewNetwork(), transport.ChannelClient, key, cluster.Trust, cluster.Managers[index].Identity)
			require.NoError(t, err)
			defer stream.Close()
			request.Id = 1
			for stream.Send(request); ; {
				response := &api.ClientResponse{}
				if require.NoError(t, stream.Receive(response)); response.Id == request.Id {
					return response.Error
				}
			}
		}

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.ErrorIs(t, cluster.Client.ReplaceManager(ctx, client.ReplaceOptions{
			OldName: cluster.Managers[3].Identity.Name, Newcomer: cluster.AddLearner().Identity, Progress: func(step string) {
				if strings.HasPrefix(step, "staged") {
					cancel()
				}
			},
		}), context.Canceled)
		result, height, err := cluster.Client.Read(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER})
		require.NoError(t, err)
		stagedHash := certificate.HashManagerSet(result.Cluster.Replacement.StagedManagers)
		newDeal := func(setHash []byte, versionCount int) *api.ClientRequest {
			request := &api.DealRequest{MinHeight: height, StagedSetHash: setHash}
			for range versionCount {
				request.Versions = append(request.Versions, &api.SecretVersionReference{Name: "absent"})
			}
			return &api.ClientRequest{Deal: request}
		}
		accept := &api.ClientRequest{Accept: &api.AcceptRequest{MinHeight: height}}

		require.Empty(t, getError(adminKey, 0, newDeal(stagedHash[:], 1)))
		require.Contains(t, getError(deployerKey, 0, newDeal(stagedHash[:], 1)), "not an administrator")
		require.Contains(t, getError(deployerKey, 0, accept), "not an administrator")
		require.Contains(t, getError(adminKey, 3, newDeal(stagedHash[:], 1)), "not a survivor")
		require.Contains(t, getError(adminKey, 3, accept), "no keys of the staged")
		require.Contains(t, getError(adminKey, 0, newDeal(nil, 1)), "is not staged")
		require.Contains(t, getError(adminKey, 0, newDeal(stagedHash[:], api.MaxDealings+1)), "limit")
		height = cluster.Apply(&api.Operation{Kind: &api.Operation_CancelReplacement{CancelReplacement: &api.CancelReplacement{}}}).Result.Height
		require.Contains(t, getError(adminKey, 0, newDeal(stagedHash[:], 1)), "no manager set is staged")
	})
}
