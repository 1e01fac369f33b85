package client_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestPromotionAndAbortApplyOnlyToTheRevisionThatWasRead(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Workers: 1})
	c, ctx := cluster.Client, t.Context()
	deploy := func(image string, expected api.RolloutState) (service *api.ServiceInfo) {
		policy := &api.UpdatePolicy{Canaries: 1, MonitorMs: new(uint32(1))}
		require.NoError(t, c.DeployService(ctx, &api.ServiceSpec{Name: "web", Replicas: new(uint32(2)), Update: policy, Task: &api.TaskSpec{Image: image}}).Err)
		cluster.WaitUntil(func(ctx context.Context) (err error) {
			if service, err = c.GetService(ctx, "web"); err == nil && (service.RolloutState != expected || service.RunningTasks != 2) {
				err = fmt.Errorf("the service is %v, expected 2 tasks and %s", service, expected)
			}
			return err
		})
		return service
	}
	deploy("v1", api.RolloutState_ROLLOUT_STATE_NONE)
	second := deploy("v2", api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION)
	third := deploy("v3", api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION)
	require.Equal(t, api.ResultCode_RESULT_CODE_CONFLICT, client.GetResultCode(c.PromoteService(ctx, second).Err))
	require.Equal(t, api.ResultCode_RESULT_CODE_CONFLICT, client.GetResultCode(c.AbortUpdate(ctx, second).Err))
	require.NoError(t, c.PauseService(ctx, "web").Err)
	require.ErrorContains(t, c.PromoteService(ctx, third).Err, "is paused")
	require.NoError(t, c.ResumeService(ctx, "web").Err)
	require.NoError(t, c.AbortUpdate(ctx, third).Err)
	require.NoError(t, c.PromoteService(ctx, deploy("v4", api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION)).Err)
}
