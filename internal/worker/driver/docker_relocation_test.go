package driver_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/worker/volumestore"
)

// createEngineVolume creates the volume of f by hand, and returns its mount point.
func (f *storeFixture) createEngineVolume() string {
	return lo.Must(shared.engine.VolumeCreate(f.t.Context(), client.VolumeCreateOptions{Name: f.definition.Source})).Volume.Mountpoint
}

// holdAndRemoveHolder starts the holder, and removes it as an operator might.
func (f *storeFixture) holdAndRemoveHolder() {
	ctx := f.t.Context()
	require.NoError(f.t, f.useStore(func(store *volumestore.Store) error { return store.HoldVolumes(ctx) }))
	filters := client.Filters{}.Add("volume", f.definition.Source).Add("label", "quorate.holder")
	holders := lo.Must(shared.engine.ContainerList(ctx, client.ContainerListOptions{Filters: filters})).Items
	require.Len(f.t, holders, 1)
	lo.Must(shared.engine.ContainerRemove(ctx, holders[0].ID, client.ContainerRemoveOptions{Force: true}))
}

func TestDockerMigratedVolumeOutlastsAPruneWithoutItsHolder(t *testing.T) {
	f := newStoreFixture(t)
	mountPoint := f.createEngineVolume()
	// The task runs from before the raise.
	spec := f.createSpec("write=/data/file", "print=ready", "wait")
	spec.Container = &api.ContainerSpec{Mounts: []*api.Mount{{Source: f.definition.Source, Target: "/data", External: true}}}
	f.launchTask(1, spec)
	f.waitForOutput(1, "ready")
	directory := lo.Must(os.Stat(mountPoint))
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayAdopt: true}))
	f.holdAndRemoveHolder()
	require.True(t, os.SameFile(directory, lo.Must(os.Stat(mountPoint))), "the mount point must resolve to the directory that task 1 has mounted")
	f.removeContainer(1)

	require.NotContains(t, f.pruneVolumes(), f.definition.Source)
	_, err := shared.engine.VolumeRemove(t.Context(), f.definition.Source, client.VolumeRemoveOptions{Force: true})
	require.Error(t, err)
	require.NoError(t, shared.engine.Stop())
	require.NoError(t, shared.engine.Start())
	require.NotContains(t, f.pruneVolumes(), f.definition.Source)
	f.expectFile(2)

	require.NoError(t, f.executeOrder(&statepb.CopyOrder{Deletes: true}))
	require.NoDirExists(t, filepath.Dir(mountPoint))
	require.Empty(t, lo.Must(filepath.Glob(filepath.Join(mountPoint, "../../../*", f.definition.Source))))
}

func TestDockerSeedsAndProtectsAnEmptyExternalVolume(t *testing.T) {
	f := newStoreFixture(t)
	f.definition.External = true
	mountPoint := f.createEngineVolume()
	require.NoError(t, os.Chown(mountPoint, 7, 7))
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	f.holdAndRemoveHolder()
	spec := f.createSpec("read=/data/seed", "wait")
	spec.Image = pushSeededImage()
	f.launchWithCopy(1, spec)
	f.waitForOutput(1, "seeded")
	require.Zero(t, lo.Must(os.Stat(mountPoint)).Sys().(*syscall.Stat_t).Uid, "the owner must be that of the image's directory")
	f.removeContainer(1)
	require.NotContains(t, f.pruneVolumes(), f.definition.Source)

	require.NoError(t, f.executeOrder(&statepb.CopyOrder{Deletes: true}))
	require.True(t, lo.Must(os.Lstat(mountPoint)).IsDir())
	require.FileExists(t, filepath.Join(mountPoint, "seed"))
	f.removeVolume(f.definition.Source)
}

func TestDockerRemovedExternalVolumeIsMissing(t *testing.T) {
	f := newStoreFixture(t)
	f.definition.External = true
	f.createEngineVolume()
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	f.removeVolume(f.definition.Source)
	_, err := f.resolveTask(1, f.createSpec("wait"))
	require.ErrorIs(t, err, volumestore.ErrMissing)
}
