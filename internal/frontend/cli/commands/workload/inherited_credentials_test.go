package workload

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/compose"
	"github.com/quorate/quorate/internal/verify/dockertest"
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

func TestStackDeployTriesNewCredentialsOnTheCurrentImage(t *testing.T) {
	for name, test := range map[string]struct {
		password                              string
		usesTokens, isOtherRegistry, expected bool
	}{
		"accepted": {password: "b", expected: true}, "accepted token": {password: "b", usesTokens: true, expected: true},
		"refused": {password: "c"}, "refused token": {password: "c", usesTokens: true}, "other registry": {password: "b", isOtherRegistry: true},
	} {
		t.Run(name, func(t *testing.T) {
			registry, directory := dockertest.StartRegistry(t), t.TempDir()
			image, err := registry.PushImage("web:1", empty.Image)
			require.NoError(t, err)
			registry.Credentials.Store(&authn.Basic{Username: "a", Password: test.password})
			registry.UsesTokens.Store(test.usesTokens)
			if test.isOtherRegistry {
				registry = dockertest.StartRegistry(t)
			}
			t.Setenv("DOCKER_CONFIG", directory)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "config.json"), []byte(`{"auths": {"`+registry.Address+`": {"auth": "YTpi"}}}`), 0o600))
			current := &api.ServiceSpec{Name: "shop_web", Task: &api.TaskSpec{Image: image, Runtime: new(api.Runtime_RUNTIME_CONTAINER)}}
			next := current.CloneVT()
			next.Task.Image, next.Task.UnresolvedImage = registry.Address+"/other:1", true
			stack := &compose.Stack{Name: "shop", Services: []*api.ServiceSpec{next}}
			state := &api.QueryResult{Cluster: &api.ClusterInfo{FeatureLevel: 4}, Services: []*api.ServiceInfo{{Spec: current}}}
			conn := &app.Connection{App: &app.App{Timeout: time.Hour}}
			require.NoError(t, applyImageOptionsToStack(t.Context(), conn, &imageOptions{withRegistryAuth: true}, stack, state))
			require.Equal(t, test.expected, stack.Secrets[0].PullsCurrentImage)
		})
	}
}
