package driver_test

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/containerd/errdefs"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/volumestore"
)

// These tests prune or restart the shared engine, so none runs in parallel.

// storeFixture is a worker at feature level 5 with one volume, whose copy has the ID 1.
type storeFixture struct {
	*fixture
	storeDirectory string
	definition     *api.VolumeDefinition
}

func newStoreFixture(t *testing.T) *storeFixture {
	f := &storeFixture{fixture: newDockerFixture(t), storeDirectory: filepath.Join(t.TempDir(), "store")}
	f.definition = &api.VolumeDefinition{Source: filepath.Base(f.secretsDirectory)}
	return f
}

// useStore opens the store for the current driver, and closes it after operation.
func (f *storeFixture) useStore(operation func(*volumestore.Store) error) error {
	store := lo.Must(volumestore.Open(volumestore.Config{
		Directory: f.storeDirectory, DataDirectory: f.directory, WorkerKey: certificate.GenerateKey().Public(), Engine: f.GetTraits().Volumes,
	}))
	defer store.Close()
	return operation(store)
}

func (f *storeFixture) executeOrder(order *statepb.CopyOrder) error {
	order.Marker = &statepb.CopyMarker{CopyId: 1, IsActive: true, Volumes: []*statepb.MarkedVolume{{Definition: f.definition}}}
	return f.useStore(func(store *volumestore.Store) error { return store.ExecuteOrder(f.t.Context(), order) })
}

func (f *storeFixture) getVolumeName() string { return f.definition.Source + "." + api.FormatCopyID(1) }

// resolveTask returns a task that mounts the copy at /data.
func (f *storeFixture) resolveTask(taskID uint64, spec *api.TaskSpec) (task driver.Task, _ error) {
	spec.Container = &api.ContainerSpec{Mounts: []*api.Mount{{Source: f.definition.Source, Target: "/data", VolumeDriver: f.definition.Driver, External: f.definition.External}}}
	task = createTask(taskID, spec)
	task.FeatureLevel = api.VolumeObjectsFeatureLevel
	err := f.useStore(func(store *volumestore.Store) (err error) {
		task, err = store.ResolveMounts(f.t.Context(), task, []uint64{1})
		return err
	})
	return task, err
}

func (f *storeFixture) launchWithCopy(taskID uint64, spec *api.TaskSpec) {
	f.t.Helper()
	task, err := f.resolveTask(taskID, spec)
	require.NoError(f.t, err)
	require.NoError(f.t, f.Prepare(f.t.Context(), task))
	f.recordStatus(f.Start(task))
}

// removeContainer stops the task, and waits until its container is gone.
func (f *storeFixture) removeContainer(taskID uint64) {
	f.Stop(taskID)
	f.waitForExit(taskID)
	f.Remove(taskID)
	// Close waits for the removal.
	f.restartAgent()
}

// writeFile runs task 1, which leaves a file in the copy.
func (f *storeFixture) writeFile() {
	f.launchWithCopy(1, f.createSpec("write=/data/file", "print=ready", "wait"))
	f.waitForOutput(1, "ready")
}

func (f *storeFixture) expectFile(taskID uint64) {
	f.t.Helper()
	f.launchWithCopy(taskID, f.createSpec("read=/data/file", "wait"))
	f.waitForOutput(taskID, "written")
	f.removeContainer(taskID)
}

func (f *storeFixture) removeVolume(name string) {
	lo.Must(shared.engine.VolumeRemove(f.t.Context(), name, client.VolumeRemoveOptions{}))
}

func TestDockerCopyOutlastsAPruneAndTheRemovalOfItsVolume(t *testing.T) {
	f := newStoreFixture(t)
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	f.writeFile()
	require.Equal(t, []string{f.getVolumeName()}, f.restartAgent()[1].WritableSources)
	require.ErrorContains(t, f.executeOrder(&statepb.CopyOrder{Deletes: true}), "in use")
	f.removeContainer(1)
	f.pruneVolumes()
	f.expectFile(2)
	f.removeVolume(f.getVolumeName())
	f.expectFile(3)

	require.NoError(t, f.executeOrder(&statepb.CopyOrder{Deletes: true}))
	require.NoDirExists(t, filepath.Join(f.storeDirectory, api.FormatCopyID(1)))
	require.False(t, lo.Must(f.GetTraits().Volumes.HasVolume(t.Context(), &api.Mount{Source: f.getVolumeName()})))
}

// The crash leaves the copy mounted in the engine's directory, whose files the removal of a volume deletes.
func TestDockerCopyOutlastsTheRemovalOfItsVolumeAfterAnEngineCrash(t *testing.T) {
	f := newStoreFixture(t)
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	f.writeFile()
	for taskID := uint64(2); taskID <= 3; taskID++ {
		require.NoError(t, shared.engine.Signal(syscall.SIGKILL))
		require.NoError(t, shared.engine.Stop())
		require.NoError(t, shared.engine.Start())
		f.launchWithCopy(taskID, f.createSpec("read=/data/file", "wait"))
		f.waitForOutput(taskID, "written")
	}
	for taskID := uint64(1); taskID <= 3; taskID++ {
		f.removeContainer(taskID)
	}
	f.pruneVolumes()
	require.NoError(t, f.GetTraits().Volumes.RemoveVolume(t.Context(), f.getVolumeName()))
	f.expectFile(4)
	require.NoError(t, shared.engine.Stop())
	require.NoError(t, shared.engine.Start())
	f.removeVolume(f.getVolumeName())
	f.expectFile(5)
}

func TestDockerRunsNoTaskOnTheEmptyMountPointOfACopy(t *testing.T) {
	f := newStoreFixture(t)
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	f.writeFile()
	// The engine still counts the device as mounted.
	mountPoint := lo.Must(shared.engine.VolumeInspect(t.Context(), f.getVolumeName(), client.VolumeInspectOptions{})).Volume.Mountpoint
	require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH))
	f.launchWithCopy(2, f.createSpec("write=/data/other"))
	f.expectExit(2, anyFailure, "the engine has not mounted the data")
	require.NoFileExists(t, filepath.Join(mountPoint, "other"))
}

func TestDockerSeedsACopyFromTheImage(t *testing.T) {
	f := newStoreFixture(t)
	spec := f.createSpec("read=/data/seed")
	spec.Image = lo.Must(shared.registry.PushImage("seeded:1", lo.Must(dockertest.BuildImage(fstest.MapFS{
		dockertest.ProgramPath[1:]: {Data: lo.Must(dockertest.BuildProgram()), Mode: 0o755},
		"data":                     {Mode: fs.ModeDir | 0o750}, "data/seed": {Data: []byte("seeded\n"), Mode: 0o644},
	}, v1.Config{Entrypoint: []string{dockertest.ProgramPath}}))))
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	f.launchWithCopy(1, spec)
	f.expectOutput(1, "seeded")
	require.Equal(t, fs.ModeDir|0o750, lo.Must(os.Stat(filepath.Join(f.storeDirectory, api.FormatCopyID(1), "data"))).Mode())
}

func TestDockerReplacesAWrongDefinitionOfACopy(t *testing.T) {
	f := newStoreFixture(t)
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	f.writeFile()
	f.removeContainer(1)

	require.NoError(t, os.Rename(f.storeDirectory, f.storeDirectory+"-moved"))
	f.storeDirectory += "-moved"
	f.expectFile(2)

	// A crash during the creation, or `docker run --volume`, leaves a volume without options.
	f.removeVolume(f.getVolumeName())
	created := lo.Must(shared.engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: f.getVolumeName()}))
	strayPath := filepath.Join(created.Volume.Mountpoint, "stray")
	require.NoError(t, os.WriteFile(strayPath, nil, 0o600))
	require.ErrorContains(t, f.Prepare(t.Context(), lo.Must(f.resolveTask(3, f.createSpec("wait")))), "other options")
	require.NoError(t, os.Remove(strayPath))
	f.expectFile(4)
}

func TestDockerAdoptsAnUnmarkedVolumeOnlyOnOrder(t *testing.T) {
	f := newStoreFixture(t)
	lo.Must(shared.engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: f.definition.Source}))
	require.ErrorIs(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}), volumestore.ErrForeign)
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayAdopt: true}))
	f.writeFile()
	f.removeContainer(1)
	f.expectFile(2)
	require.Contains(t, f.pruneVolumes(), f.definition.Source)
	_, err := f.resolveTask(3, f.createSpec("wait"))
	require.ErrorIs(t, err, volumestore.ErrMissing)
}

func TestDockerCreatesAndDeletesAPluginVolumeInPlace(t *testing.T) {
	f := newStoreFixture(t)
	f.definition.Driver = f.definition.Source
	directory := startVolumePlugin(t, f.definition.Driver)
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	f.launchWithCopy(1, f.createSpec("write=/data/file"))
	f.expectExit(1, 0, "")
	require.FileExists(t, filepath.Join(directory, f.definition.Source, "file"))
	// The driver retains this container, which must not block the deletion.
	f.Remove(1)
	f.waitUntil("the deletion", func() bool { return f.executeOrder(&statepb.CopyOrder{Deletes: true}) == nil })
	require.NoDirExists(t, filepath.Join(directory, f.definition.Source))
}

func TestDockerFailsACheckedTaskWithAnUnprotectedVolumePath(t *testing.T) {
	f := newDockerFixture(t)
	image := lo.Must(shared.registry.PushProgram("volumes:checked", v1.Config{Volumes: map[string]struct{}{"data/": {}, "/tmp": {}}}))
	for index, test := range []struct {
		mount     *api.Mount
		isRefused bool
	}{
		{&api.Mount{Target: "/other"}, true},
		{&api.Mount{Target: "/data"}, true},
		{&api.Mount{Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_DISPOSABLE}, false},
		{&api.Mount{Target: "/data", Type: api.MountType_MOUNT_TYPE_TMPFS}, false},
		{&api.Mount{Target: "/data/", Source: filepath.Base(f.secretsDirectory)}, false},
	} {
		spec := f.createSpec("wait")
		spec.Image, spec.Container = image, &api.ContainerSpec{Mounts: []*api.Mount{test.mount}}
		task := createTask(uint64(index+1), spec)
		task.ChecksImageVolumes = true
		if err := f.Prepare(t.Context(), task); test.isRefused {
			require.ErrorContains(t, err, `the image declares VOLUME "/data"`)
		} else {
			require.NoError(t, err)
		}
	}
}

func TestDockerRunsNoTaskOnTheReplacedDirectoryOfACopy(t *testing.T) {
	f := newStoreFixture(t)
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	// Task 1 keeps the directory mounted, as the wrong count of a restarted Docker 20.10 does.
	f.writeFile()
	directory := filepath.Join(f.storeDirectory, api.FormatCopyID(1), "data")
	require.NoError(t, os.Rename(directory, directory+".old"))
	require.NoError(t, os.Mkdir(directory, 0o755))
	task := lo.Must(f.resolveTask(2, f.createSpec("wait")))
	require.ErrorContains(t, f.Prepare(t.Context(), task), "a previous directory")
	f.removeContainer(1)
	require.NoError(t, f.Prepare(t.Context(), task))
}

func TestDockerPruneKeepsAMigratedVolumeUntilItsDeletion(t *testing.T) {
	f := newStoreFixture(t)
	lo.Must(shared.engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: f.definition.Source}))
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayAdopt: true}))
	holdVolumes := func() (holderID string) {
		require.NoError(t, f.useStore(func(store *volumestore.Store) error { return store.HoldVolumes(t.Context()) }))
		holders := lo.Must(shared.engine.ContainerList(t.Context(), client.ContainerListOptions{All: true, Filters: client.Filters{}.Add("volume", f.definition.Source)}))
		require.Len(t, holders.Items, 1)
		return holders.Items[0].ID
	}
	pruneSystem := func() {
		lo.Must(shared.engine.ContainerPrune(t.Context(), client.ContainerPruneOptions{}))
		require.NotContains(t, f.pruneVolumes(), f.definition.Source)
	}
	holderID := holdVolumes()
	f.writeFile()
	f.removeContainer(1)
	pruneSystem()
	require.Equal(t, holderID, holdVolumes())

	// Without live restore, the engine's shutdown ends the holder, as a reboot does.
	arguments := shared.engine.Options.Arguments
	for _, next := range [][]string{nil, arguments} {
		require.NoError(t, shared.engine.Stop())
		shared.engine.Options.Arguments = next
		require.NoError(t, shared.engine.Start())
		pruneSystem()
	}
	// The stop returns only when the driver has replaced the holder.
	for range 2 {
		_, err := shared.engine.ContainerStop(t.Context(), holdVolumes(), client.ContainerStopOptions{})
		require.True(t, err == nil || errdefs.IsNotFound(err), err)
		_, _ = shared.engine.ContainerPrune(t.Context(), client.ContainerPruneOptions{})
		require.NotContains(t, f.pruneVolumes(), f.definition.Source)
	}
	// Without an agent, the holder stays stopped until the next check.
	holderID = holdVolumes()
	f.restartAgent()
	lo.Must(shared.engine.ContainerKill(t.Context(), holderID, client.ContainerKillOptions{}))
	holdVolumes()
	pruneSystem()
	f.expectFile(2)

	// No worker has created the volume, so the deletion only ends the hold.
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{Deletes: true}))
	require.True(t, lo.Must(f.GetTraits().Volumes.HasVolume(t.Context(), &api.Mount{Source: f.definition.Source})))
	require.Contains(t, f.pruneVolumes(), f.definition.Source)
}

func TestDockerReplacesTheHolderOfAStoresPreviousWorker(t *testing.T) {
	previous, f := newStoreFixture(t), newStoreFixture(t)
	f.storeDirectory, f.definition = previous.storeDirectory, previous.definition
	lo.Must(shared.engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: f.definition.Source}))
	require.NoError(t, previous.executeOrder(&statepb.CopyOrder{MayAdopt: true}))
	require.NoError(t, previous.useStore(func(store *volumestore.Store) error { return store.HoldVolumes(t.Context()) }))
	// This ends the previous driver's watch of its holder.
	previous.restartAgent()
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{Deletes: true}))
}

func TestDockerRemovedExternalVolumeIsMissing(t *testing.T) {
	f := newStoreFixture(t)
	f.definition.External = true
	lo.Must(shared.engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: f.definition.Source}))
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	f.removeVolume(f.definition.Source)
	_, err := f.resolveTask(1, f.createSpec("wait"))
	require.ErrorIs(t, err, volumestore.ErrMissing)
}

func TestDockerCreatesNoVolumeThatIsRemovedAfterItsCheck(t *testing.T) {
	for _, kind := range []string{"migrated", "external", "plugin"} {
		t.Run(kind, func(t *testing.T) {
			f := newStoreFixture(t)
			if f.definition.External = kind == "external"; kind == "plugin" {
				f.definition.Driver = f.definition.Source
				startVolumePlugin(t, f.definition.Driver)
			}
			lo.Must(shared.engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: f.definition.Source, Driver: f.definition.Driver}))
			require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayAdopt: true}))
			f.interceptEngine(func(engine http.Handler, response http.ResponseWriter, request *http.Request) {
				if strings.HasSuffix(request.URL.Path, "/containers/create") {
					_, _ = shared.engine.VolumeRemove(request.Context(), f.definition.Source, client.VolumeRemoveOptions{})
				}
				engine.ServeHTTP(response, request)
			})
			require.ErrorContains(t, f.Prepare(t.Context(), lo.Must(f.resolveTask(1, f.createSpec("wait")))), "requires-existing-volume")
			_, err := shared.engine.VolumeInspect(t.Context(), f.definition.Source, client.VolumeInspectOptions{})
			require.True(t, errdefs.IsNotFound(err), err)
		})
	}
}
