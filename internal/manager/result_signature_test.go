package manager_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestManagersSignAStoredResult(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{WrapNetwork: func(index int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
				for _, receipt := range response.Receipts.GetReceipts() {
					var result api.Result
					if result.UnmarshalVT(receipt.Result) == nil {
						response.ExecutedCommands = append(response.ExecutedCommands, result.CommandId)
					}
				}
				response.Receipts = nil
				if index == 0 && response.ResultSignature != nil {
					response.ResultSignature = make([]byte, len(response.ResultSignature))
				}
			})
		}})
		outcome := cluster.Apply(newDeployOperation(0))
		require.NotNil(t, outcome.Receipt.GetResultCertificate())
		result, err := cluster.Client.Trust().Current().VerifyReceipt(outcome.Receipt)
		require.NoError(t, err)
		require.Equal(t, outcome.CommandID[:], result.CommandId)
	})
}
