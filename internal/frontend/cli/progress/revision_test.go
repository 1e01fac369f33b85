package progress

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestLateWaitNoticesThatItsDeployWasSuperseded(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		newSpec := func(image string) *api.ServiceSpec {
			return &api.ServiceSpec{Name: "web", Replicas: new(uint32(0)), Task: &api.TaskSpec{Image: image}}
		}
		own := cluster.Client.DeployService(t.Context(), newSpec("v1"))
		require.NoError(t, own.Err)
		// The wait no longer starts from the height of the command.
		own.ResolvedAt = time.Time{}
		conn := &app.Connection{App: &app.App{Timeout: testcluster.Timeout, Applied: &own}, Client: cluster.Client}
		relabeled := newSpec("v1")
		relabeled.Labels = []*api.Label{{Key: "a", Value: "b"}}
		require.NoError(t, cluster.Client.DeployService(t.Context(), relabeled).Err)
		_, err := ObserveDeploy(conn, "web")(t.Context())
		require.NoError(t, err)
		require.NoError(t, cluster.Client.DeployService(t.Context(), newSpec("v2")).Err)
		_, err = ObserveDeploy(conn, "web")(t.Context())
		require.ErrorContains(t, err, "another command has replaced revision 1 of service web by revision 3")
	})
}

func TestDeployThatChangesNoTaskIsNotFailedByAnEarlierRollback(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 1})
		deployImage := func(image string, replicas uint32) *api.Operation {
			spec := &api.ServiceSpec{Name: "web", Replicas: &replicas, Task: &api.TaskSpec{Image: image}, Update: &api.UpdatePolicy{MonitorMs: new(uint32(1))}}
			return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
		}
		waitForRollout := func(state api.RolloutState) {
			cluster.WaitUntil(func(ctx context.Context) error {
				service, err := cluster.Client.GetService(ctx, "web")
				if err == nil && service.RolloutState != state {
					return fmt.Errorf("the rollout is %v, expected %v", service.RolloutState, state)
				}
				return err
			})
		}
		cluster.Apply(deployImage("v1", 1))
		cluster.WaitForService("web", 1)
		cluster.Apply(deployImage("v2", 1))
		waitForRollout(api.RolloutState_ROLLOUT_STATE_COMPLETED)
		own := cluster.Apply(&api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: "web"}}}, deployImage("v1", 2))
		waitForRollout(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK)
		own.ResolvedAt = time.Time{}
		conn := &app.Connection{App: &app.App{Timeout: testcluster.Timeout, Applied: &own}, Client: cluster.Client}
		_, err := ObserveDeploy(conn, "web")(t.Context())
		require.NoError(t, err)
	})
}

func TestScaleOfAJobFailsIfItIsScaledDownBeforeItsFirstStatus(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		spec := &api.ServiceSpec{Name: "job", Job: true, Task: &api.TaskSpec{Image: "job", Command: []string{"true"}}}
		spec.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
		require.NoError(t, cluster.Client.DeployService(t.Context(), spec).Err)
		own := cluster.Client.ScaleService(t.Context(), "job", 3)
		require.NoError(t, own.Err)
		require.NoError(t, cluster.Client.ScaleService(t.Context(), "job", 0).Err)
		own.ResolvedAt = time.Time{}
		conn := &app.Connection{App: &app.App{Timeout: testcluster.Timeout, Applied: &own}, Client: cluster.Client}
		_, err := ObserveScale(map[string]uint32{"job": 3})(conn, "job")(t.Context())
		require.ErrorContains(t, err, "from 3 to 0")
	})
}
