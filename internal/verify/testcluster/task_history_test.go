package testcluster_test

import (
	"crypto/sha256"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestOneManagerCannotForgeOrHideTheTaskHistory(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var forgedResult atomic.Pointer[api.QueryResult]
		var faultyIndex, forgedCount atomic.Int32
		cluster := start(testcluster.Options{Workers: 1, WrapNetwork: func(index int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
				if result := forgedResult.Load(); result != nil && response.Read != nil && int32(index) == faultyIndex.Load() {
					digest := sha256.Sum256(api.Encode(result))
					response.Read.Result, response.Read.Digest = api.Encode(result), digest[:]
					forgedCount.Add(1)
				}
			})
		}})
		cluster.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{
			Spec: &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "nginx"}},
		}}})
		cluster.WaitForService("web", 1)
		cluster.Apply(&api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "web"}}})
		expected, err := cluster.Client.ListPastTasks(t.Context(), "web", "", 0)
		require.NoError(t, err)
		if len(expected) != 1 || expected[0].FormatEndCause() != "the service was scaled down (command by admin)" {
			t.Fatalf("the past tasks are %v", expected)
		}

		forged := expected[0].CloneVT()
		forged.Cause.Signer = "alice"
		for _, tasks := range [][]*api.TaskInfo{{forged}, nil} {
			forgedResult.Store(&api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED, Tasks: tasks})
			for index := range int32(certificate.ManagerCount) {
				faultyIndex.Store(index)
				actual, err := cluster.Client.GetTaskHistory(t.Context(), forged.Id)
				if require.NoError(t, err); len(actual) != 1 || !actual[0].EqualVT(expected[0]) {
					t.Errorf("with manager %d faulty, the history is %v, expected %v", index, actual, expected)
				}
			}
		}
		if forgedCount.Load() == 0 {
			t.Error("no reply was forged")
		}
	})
}
