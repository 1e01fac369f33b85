package driver_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestDockerDoesNotCreateADeletedSharedVolumeAgain(t *testing.T) {
	for _, scope := range []string{"global", "local"} {
		t.Run(scope, func(t *testing.T) {
			first, second := newDockerFixture(t), newDockerFixture(t)
			name := filepath.Base(first.secretsDirectory)
			directory := filepath.Join(startScopedVolumePlugin(t, name, scope), name)
			prepareTask := func(f *fixture, taskID, requiredMask uint64) error {
				spec := f.createSpec("wait")
				spec.Container = &api.ContainerSpec{Mounts: []*api.Mount{
					{Source: name, Target: "/data", VolumeDriver: name, Scope: api.MountScope_MOUNT_SCOPE_SHARED},
				}}
				task := createTask(taskID, spec)
				task.FeatureLevel, task.AdoptedVolumeMask, task.RequiredVolumeMask = api.VolumeObjectsFeatureLevel, 1, requiredMask
				// The restart waits for the removal of the container.
				defer f.restartAgent()
				defer f.Remove(taskID)
				return f.Prepare(t.Context(), task)
			}
			require.NoError(t, prepareTask(first, 1, 0))
			require.NoError(t, prepareTask(first, 2, 1))
			lo.Must(shared.engine.VolumeRemove(t.Context(), name, client.VolumeRemoveOptions{}))
			require.ErrorContains(t, prepareTask(first, 3, 1), "docker volume create")
			require.NoDirExists(t, directory)

			// A plugin with the scope local needs a definition on each worker.
			if err := prepareTask(second, 4, 1); scope == "local" {
				require.NoError(t, err)
				return
			}
			_, err := os.Stat(directory)
			require.ErrorIs(t, err, os.ErrNotExist)
			lo.Must(shared.engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: name, Driver: name}))
			require.NoError(t, prepareTask(second, 5, 1))
		})
	}
}
