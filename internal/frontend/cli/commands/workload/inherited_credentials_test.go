package workload

import (
	"os"
	"path/filepath"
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

func TestRegistryCredentialsKeepTheirIndexAmongTheSecrets(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("DOCKER_CONFIG", directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.json"), []byte(`{"auths": {"registry.example": {"auth": "YTpi"}}}`), 0o600))
	conn := &app.Connection{App: &app.App{Timeout: time.Hour}}
	current := &api.ServiceSpec{Name: "shop_web", Stack: "shop", Task: &api.TaskSpec{
		Image: "registry.example/web", UnresolvedImage: true, Runtime: new(api.Runtime_RUNTIME_CONTAINER),
		Secrets: []*api.SecretReference{{Name: "shop_web" + api.RegistrySecretSuffix, RegistryCredentials: true}, {Name: "password"}},
	}}
	t.Run("rotation", func(t *testing.T) {
		next := current.CloneVT()
		written, err := applyImageOptions(t.Context(), conn, &imageOptions{withRegistryAuth: true}, next, current.Task)
		require.NoError(t, err)
		require.NotNil(t, written)
		require.True(t, next.EqualVT(current), "%v", next)
	})
	t.Run("stack deploy", func(t *testing.T) {
		next := current.CloneVT()
		next.Task.Secrets = next.Task.Secrets[1:]
		stack := &compose.Stack{Name: "shop", Services: []*api.ServiceSpec{next}}
		state := &api.QueryResult{Cluster: &api.ClusterInfo{FeatureLevel: 4}, Services: []*api.ServiceInfo{{Spec: current}}}
		require.NoError(t, applyImageOptionsToStack(t.Context(), conn, &imageOptions{}, stack, state))
		require.True(t, next.EqualVT(current), "%v", next)
	})
}
