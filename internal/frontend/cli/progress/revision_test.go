package progress

import (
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
