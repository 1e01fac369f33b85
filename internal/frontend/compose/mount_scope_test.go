package compose

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestScopesAndStatedOrderNeedFeatureLevel3(t *testing.T) {
	stack := loadContents(t, `
services:
  db:
    image: a
    deploy: {update_config: {order: stop-first}, rollback_config: {parallelism: 2}}
    volumes:
      - data:/a
      - cache:/b
      - {type: volume, source: cache, target: /c, x-quorate: {scope: local}}
      - {type: bind, source: /mnt/nfs, target: /d, x-quorate: {scope: Shared}}
volumes: {data: {}, cache: {x-quorate: {scope: disposable}}}
`)
	require.Empty(t, stack.Notices)
	service := stack.Services[0]
	listScopes := func() (scopes []api.MountScope) {
		for _, mount := range service.Task.Container.Mounts {
			scopes = append(scopes, mount.Scope)
		}
		return scopes
	}
	require.Equal(t, []api.MountScope{api.MountScope_MOUNT_SCOPE_AUTO, MountScopes["disposable"], MountScopes["local"],
		MountScopes["shared"]}, listScopes())
	require.True(t, service.Update.StopFirst)
	require.False(t, service.Rollback.StopFirst, "the rollback states no order")

	cluster := &api.ClusterInfo{FeatureLevel: 3, Fleet: &api.FleetSummary{ContainerWorkers: 1}}
	require.Empty(t, stack.AdaptToCluster(nil, cluster))
	cluster.FeatureLevel = 2
	require.Contains(t, stack.AdaptToCluster(nil, cluster)[0], "quorate feature-level 3")
	require.Equal(t, make([]api.MountScope, 4), listScopes())
	require.False(t, service.Update.StopFirst)
}
