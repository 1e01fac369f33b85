package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/compose"
)

func TestStackDeployKeepsTheVersionOfInheritedRegistryCredentials(t *testing.T) {
	spec := &api.ServiceSpec{Name: "shop_web", Stack: "shop", Task: &api.TaskSpec{Image: "web", UnresolvedImage: true, Runtime: new(api.Runtime_RUNTIME_CONTAINER)}}
	stack := &compose.Stack{Name: "shop", Services: []*api.ServiceSpec{spec.CloneVT()}}
	spec.Task.Secrets = []*api.SecretReference{{Name: "login", Version: 1, RegistryCredentials: true}}
	current := &api.QueryResult{
		Cluster: &api.ClusterInfo{FeatureLevel: 4}, Services: []*api.ServiceInfo{{Spec: spec}},
		Secrets: []*api.SecretInfo{{Name: "login", Versions: []*api.SecretVersionInfo{{Version: 1}, {Version: 2}}}},
	}
	require.NoError(t, applyImageOptionsToStack(t.Context(), &app.Connection{App: &app.App{Timeout: time.Hour}}, &imageOptions{}, stack, current))
	require.EqualValues(t, 1, stack.Services[0].Task.Secrets[0].Version)
	plan, err := stack.PlanDeploy(current.Services, current.Secrets, compose.Sealer{}, false)
	require.NoError(t, err)
	require.Equal(t, compose.ActionUnchanged, plan.Changes[0].Action)
}
