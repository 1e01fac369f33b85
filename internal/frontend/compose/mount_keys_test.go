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
	require.Equal(t, []api.MountScope{api.MountScope_MOUNT_SCOPE_AUTO, mountScopes["disposable"], mountScopes["local"],
		mountScopes["shared"]}, listScopes())
	require.True(t, service.Update.StopFirst)
	require.False(t, service.Rollback.StopFirst, "the rollback states no order")

	cluster := &api.ClusterInfo{FeatureLevel: 3, Fleet: &api.FleetSummary{ContainerWorkers: 1}}
	require.Empty(t, stack.AdaptToCluster(nil, cluster))
	cluster.FeatureLevel = 2
	require.Contains(t, stack.AdaptToCluster(nil, cluster)[0], "quorate feature-level 3")
	require.Equal(t, make([]api.MountScope, 4), listScopes())
	require.False(t, service.Update.StopFirst)
}

func TestMountKeysOfAnEntryOverrideThoseOfItsVolume(t *testing.T) {
	stack := loadContents(t, `
services:
  db:
    image: a
    volumes:
      - data:/a
      - {type: volume, source: data, target: /b, x-quorate: {instance: "${UNSET:-2}"}}
      - {type: bind, source: /srv, target: /c, x-quorate: {volume: "old:/srv", instance: Worker}}
      - {type: volume, target: /d, x-quorate: {volume: "old.{{.Task.Slot}}"}}
volumes: {data: {x-quorate: {instance: slot, sharing: all}}}
`)
	expectServices(t, stack.Services, `name: "shop_db" stack: "shop" task { image: "a" container { mounts [
		{source: "shop_data" target: "/a" instance_mode: INSTANCE_MODE_SLOT sharing_all: true},
		{source: "shop_data" target: "/b" instance: 2 sharing_all: true},
		{type: MOUNT_TYPE_BIND source: "/srv" target: "/c" volume: "old:/srv" instance_mode: INSTANCE_MODE_WORKER},
		{source: "`+api.FormatImageVolumeName("shop_db", "/d")+`" target: "/d" volume: "old.{{.Task.Slot}}"}] } }`)
	require.NoError(t, CheckMountKeys(stack.Services[0], &api.ClusterInfo{FeatureLevel: 5}))
	require.ErrorContains(t, CheckMountKeys(stack.Services[0], &api.ClusterInfo{FeatureLevel: 4}), "quorate feature-level 5")
}

func TestInvalidMountKeyIsNamed(t *testing.T) {
	for settings, expected := range map[string]string{
		"{instance: 0}":          "x-quorate.instance: \"0\" is not slot, worker or a number",
		"{instance: 4294967296}": "is not slot, worker or a number",
		"{instance: 1.5}":        "x-quorate.instance: expected a string",
		"{instance: }":           "x-quorate.instance: expected a string",
		"{volume: '${UNSET}'}":   "x-quorate.volume: the name is empty",
		"{sharing: none}":        "x-quorate.sharing: \"none\" is not all",
		"{instances: 1}":         "x-quorate.instances: unknown key",
		"[instance]":             "x-quorate: expected a mapping",
	} {
		_, err := loadBesideFiles(t, "services: {db: {image: a, volumes: ['data:/a']}}\nvolumes: {data: {x-quorate: "+settings+"}}")
		require.ErrorContains(t, err, expected, settings)
	}
}

func TestReaderOfAWrittenHostPathHasANotice(t *testing.T) {
	stack := loadContents(t, `services:
  php: {image: a, volumes: ['/srv/www:/www', '/etc/localtime:/etc/localtime']}
  nginx: {image: a, volumes: ['/srv/www:/www:ro']}
  clock: {image: a, volumes: ['/etc/localtime:/etc/localtime:ro']}
  cache: {image: a, volumes: [{type: bind, source: /srv/www, target: /www, read_only: true, x-quorate: {scope: local}}]}`)
	notices := stack.AdaptToCluster(nil, &api.ClusterInfo{FeatureLevel: 5, Fleet: &api.FleetSummary{ContainerWorkers: 1}})
	require.Len(t, notices, 1)
	require.Regexp(t, "only with the scope local: nginx$", notices[0])
}

func TestMisplacedExtensionIsRefused(t *testing.T) {
	for _, keys := range []string{
		"volumes: [{type: volume, target: /a, volume: {x-quorate: {instance: 1}}}]", "deploy: {x-quorate: {stop_delay: 1s}}", "x-Quorate: {stop_delay: 1s}",
	} {
		_, err := loadBesideFiles(t, "services: {db: {image: a, "+keys+"}}")
		require.ErrorContains(t, err, "has an effect only as x-quorate", keys)
	}
	_, err := loadBesideFiles(t, "x-quorate: &a {stop_delay: 1s}\nservices: {db.main: {image: a, x-quorate: *a}}")
	require.NoError(t, err)
}
