package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestWatchFollowsAServiceFromCreationToRemoval(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		for _, isSmall := range []bool{true, false} {
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
			updates := cluster.Client.Watch(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "web", OmitTasks: isSmall}, 0)
			last := <-updates
			if code := client.GetResultCode(last.Err); code != api.ResultCode_RESULT_CODE_NOT_FOUND {
				t.Fatalf("the first update is %+v, expected that the service is not found", last)
			}
			expectUpdate := func(operation *api.Operation, expectedReplicas uint32) {
				t.Helper()
				outcome := cluster.Client.Execute(ctx, operation)
				require.NoError(t, outcome.Err)
				for last.Height < outcome.Result.Height {
					next := <-updates
					if next.Height <= last.Height {
						t.Fatalf("update %+v follows height %d", next, last.Height)
					}
					last = next
				}
				if services := last.Result.GetServices(); len(services) == 0 != (expectedReplicas == 0) || len(services) == 1 && services[0].DesiredTasks != expectedReplicas {
					t.Fatalf("the update is %+v, expected %d replicas", last, expectedReplicas)
				}
			}
			spec := &api.ServiceSpec{Name: "web", Replicas: new(uint32(1)), Task: &api.TaskSpec{Image: "web"}}
			expectUpdate(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}, 1)
			// If each change waited for the managers' timeout, these would outlast the context.
			for replicas := uint32(2); replicas < 40; replicas++ {
				expectUpdate(&api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "web", Replicas: replicas}}}, replicas)
			}
			expectUpdate(&api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: "web"}}}, 0)
			cancel()
			for range updates {
				continue
			}
		}
	})
}
