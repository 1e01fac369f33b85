package volumestore

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// fakeEngine has the volumes and host paths in names.
type fakeEngine struct {
	names map[string]bool
	// foreignNames has the volumes that no worker has created.
	foreignNames map[string]bool
	owner        string
	// heldNames is the argument of the last HoldVolumes.
	heldNames []string
	// containerCounts is keyed by owner.
	containerCounts map[string]int
	// lookupError fails each lookup, createError each creation after its effect, and removeError each removal before its effect.
	lookupError, createError, removeError error
	// beforeLookup, if set, runs in each lookup.
	beforeLookup func()
}

func (e *fakeEngine) HasVolume(_ context.Context, mount *api.Mount) (bool, error) {
	if e.beforeLookup != nil {
		e.beforeLookup()
	}
	return e.names[mount.Source] && e.lookupError == nil, e.lookupError
}

func (e *fakeEngine) IsLocalVolume(context.Context, string) (bool, error) { return false, nil }

func (e *fakeEngine) IsCreatedByWorker(_ context.Context, name string) (bool, error) {
	return e.names[name] && !e.foreignNames[name], e.lookupError
}

func (e *fakeEngine) CreateVolume(_ context.Context, mount *api.Mount) error {
	e.names[mount.Source] = true
	return e.createError
}

func (e *fakeEngine) RemoveVolume(_ context.Context, name string) error {
	if e.removeError == nil {
		delete(e.names, name)
	}
	return e.removeError
}

func (e *fakeEngine) GetContainerRoot(context.Context) (uid, gid int, _ error) {
	return os.Geteuid(), os.Getegid(), nil
}

func (e *fakeEngine) HoldVolumes(_ context.Context, _ string, names []string) error {
	e.heldNames = names
	return nil
}

func (e *fakeEngine) GetOwner() string { return e.owner }

func (e *fakeEngine) CountContainers(_ context.Context, owner string) (int, error) {
	return e.containerCounts[owner], nil
}

type fixture struct {
	*Store
	t      *testing.T
	config Config
	engine *fakeEngine
}

func createWorkerKey(name string) certificate.PublicKey {
	return certificate.NewKeyFromSeed(certificate.HashTagged("test key", []byte(name))).Public()
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, engine: &fakeEngine{names: map[string]bool{}, owner: "first"}}
	f.config = Config{
		Directory: filepath.Join(t.TempDir(), "store"), DataDirectory: t.TempDir(), WorkerName: "w1", WorkerKey: createWorkerKey("w1"), Engine: f.engine,
	}
	require.NoError(t, f.reopenStore())
	t.Cleanup(f.closeStore)
	return f
}

func (f *fixture) closeStore() {
	if f.Store != nil {
		require.NoError(f.t, f.Close())
	}
}

func (f *fixture) reopenStore() (err error) {
	f.closeStore()
	f.Store, err = Open(f.config)
	return err
}

// unmountDisk leaves an empty directory at the store's path until mountDisk is called.
func (f *fixture) unmountDisk() (mountDisk func()) {
	require.NoError(f.t, os.Rename(f.config.Directory, f.config.Directory+".disk"))
	require.NoError(f.t, os.Mkdir(f.config.Directory, 0o700))
	return func() {
		require.NoError(f.t, os.RemoveAll(f.config.Directory))
		require.NoError(f.t, os.Rename(f.config.Directory+".disk", f.config.Directory))
	}
}

var (
	plainVolume    = &api.VolumeDefinition{Name: "data", Source: "data"}
	pluginVolume   = &api.VolumeDefinition{Name: "data", Source: "data", Driver: "lvm"}
	externalVolume = &api.VolumeDefinition{Name: "data", Source: "data", External: true}
	hostPath       = &api.VolumeDefinition{Name: "shop:/srv", Source: "/srv", Kind: api.VolumeKind_VOLUME_KIND_HOST_PATH}
)

// createOrder returns an order that makes the copy active.
func createOrder(copyID uint64, definition *api.VolumeDefinition, mayCreate, mayAdopt bool) *statepb.CopyOrder {
	return &statepb.CopyOrder{MayCreate: mayCreate, MayAdopt: mayAdopt, Marker: &statepb.CopyMarker{
		CopyId: copyID, Version: 1, IsActive: true, Volumes: []*statepb.MarkedVolume{{Definition: definition, Numbers: []uint32{1}}},
	}}
}

func (f *fixture) createCopy(copyID uint64, definition *api.VolumeDefinition) error {
	return f.ExecuteOrder(f.t.Context(), createOrder(copyID, definition, true, false))
}

func (f *fixture) adoptCopy(copyID uint64, definition *api.VolumeDefinition) error {
	return f.ExecuteOrder(f.t.Context(), createOrder(copyID, definition, false, true))
}

func (f *fixture) deleteCopy(copyID uint64) error {
	return f.ExecuteOrder(f.t.Context(), &statepb.CopyOrder{Deletes: true, Marker: &statepb.CopyMarker{CopyId: copyID, Version: 2}})
}

// resolveCopy returns a task whose second mount has the copy.
func (f *fixture) resolveCopy(copyID uint64) (driver.Task, error) {
	spec := &api.TaskSpec{Container: &api.ContainerSpec{Mounts: []*api.Mount{{Target: "/scratch"}, {Source: "data", Target: "/data"}}}}
	return f.ResolveMounts(f.t.Context(), driver.Task{Spec: spec}, []uint64{0, copyID})
}

func (f *fixture) listCopyIDs() []uint64 {
	return lo.Map(lo.Must(f.ListCopies(f.t.Context())), func(entry Entry, _ int) uint64 { return entry.Marker.CopyId })
}

func TestNewCopyIsADirectoryThatAnEngineVolumeBinds(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.createCopy(0xab, &api.VolumeDefinition{Source: "data-{{.Node.Hostname}}"}))
	directory := filepath.Join(f.config.Directory, "00000000000000ab", "data")
	require.Equal(t, os.ModeDir|0o755, lo.Must(os.Stat(directory)).Mode())
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), nil, 0o600))

	// Neither a repeated order nor another name of the worker changes the copy.
	f.config.WorkerName = "w2"
	require.NoError(t, f.reopenStore())
	require.NoError(t, f.createCopy(0xab, &api.VolumeDefinition{Source: "data-{{.Node.Hostname}}"}))
	require.FileExists(t, filepath.Join(directory, "file"))
	task := lo.Must(f.resolveCopy(0xab))
	mount := task.Spec.Container.Mounts[1]
	require.Equal(t, []string{"data-w1.00000000000000ab", directory}, []string{mount.Source, mount.VolumeOptions[0].Value})
	require.Equal(t, []uint64{0b10, 0b10, 0}, []uint64{task.StoreCopyMask, task.AdoptedVolumeMask, task.RequiredVolumeMask})
}

func TestOnlyAnActiveCopyWithItsDataIsMounted(t *testing.T) {
	f := newFixture(t)
	expectMissing := func() {
		t.Helper()
		_, err := f.resolveCopy(1)
		require.ErrorIs(t, err, ErrMissing)
		require.EqualValues(t, 1, lo.Must(errors.AsType[*MountError](err)).CopyID)
	}
	expectMissing()
	order := createOrder(1, plainVolume, true, false)
	order.Marker.IsActive = false
	require.NoError(t, f.ExecuteOrder(t.Context(), order))
	expectMissing()
	require.NoError(t, f.ExecuteOrder(t.Context(), createOrder(1, plainVolume, false, false)))
	lo.Must(f.resolveCopy(1))

	require.NoError(t, os.Remove(f.getDataDirectory(1)))
	expectMissing()
	require.ErrorIs(t, f.createCopy(1, plainVolume), ErrMissing, "a copy with a marker is never created again")
	require.True(t, lo.Must(f.ListCopies(t.Context()))[0].IsMissing)
	require.ErrorIs(t, f.ExecuteOrder(t.Context(), createOrder(2, plainVolume, false, false)), ErrMissing)
}

func TestOrderFindsOrRefusesExistingData(t *testing.T) {
	errOther := errors.New("any other error")
	for name, test := range map[string]struct {
		definition                  *api.VolumeDefinition
		exists, mayCreate, mayAdopt bool
		expectedError               error
		isInPlace                   bool
	}{
		"new volume":                   {definition: plainVolume, mayCreate: true},
		"unmarked volume":              {definition: plainVolume, exists: true, mayCreate: true, expectedError: ErrForeign},
		"move onto unmarked volume":    {definition: plainVolume, exists: true, mayCreate: true, mayAdopt: true, isInPlace: true},
		"move to an empty worker":      {definition: plainVolume, mayCreate: true, mayAdopt: true},
		"migrated volume":              {definition: plainVolume, exists: true, mayAdopt: true, isInPlace: true},
		"pruned migrated volume":       {definition: plainVolume, mayAdopt: true, expectedError: ErrMissing},
		"new plugin volume":            {definition: pluginVolume, mayCreate: true, isInPlace: true},
		"unmarked plugin volume":       {definition: pluginVolume, exists: true, mayCreate: true, expectedError: ErrForeign},
		"migrated, but plugin fails":   {definition: pluginVolume, mayAdopt: true, isInPlace: true},
		"external volume":              {definition: externalVolume, exists: true, mayCreate: true, isInPlace: true},
		"absent external volume":       {definition: externalVolume, mayCreate: true, expectedError: errOther},
		"host path":                    {definition: hostPath, exists: true, mayCreate: true, isInPlace: true},
		"absent host path":             {definition: hostPath, mayCreate: true, expectedError: errOther},
		"migrated unmounted host path": {definition: hostPath, mayAdopt: true, isInPlace: true},
		"name that leaves the store":   {definition: &api.VolumeDefinition{Source: "../data"}, mayCreate: true, expectedError: errOther},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.engine.names[test.definition.Source] = test.exists
			err := f.ExecuteOrder(t.Context(), createOrder(1, test.definition, test.mayCreate, test.mayAdopt))
			if test.expectedError == nil {
				require.NoError(t, err)
				require.Equal(t, test.isInPlace, lo.Must(f.readMarker(1)).IsInPlace)
				return
			}
			require.Error(t, err)
			for _, sentinel := range []error{ErrMissing, ErrForeign} {
				require.Equal(t, errors.Is(test.expectedError, sentinel), errors.Is(err, sentinel), err)
			}
			require.Empty(t, f.listCopyIDs())
		})
	}
}

func TestInterruptedCreationOfAPluginVolumeIsNotForeign(t *testing.T) {
	f := newFixture(t)
	f.engine.createError = errors.New("the engine has crashed")
	require.Error(t, f.createCopy(1, pluginVolume))
	require.Empty(t, f.listCopyIDs())
	f.engine.createError = nil
	require.NoError(t, f.reopenStore())
	require.NoError(t, f.createCopy(1, pluginVolume))
	require.ErrorContains(t, f.createCopy(2, pluginVolume), "is the copy 0000000000000001")
}

func TestFailedLookupIsNoMissingCopy(t *testing.T) {
	f := newFixture(t)
	f.engine.names["data"] = true
	require.NoError(t, f.adoptCopy(1, plainVolume))
	require.EqualValues(t, 0b10, lo.Must(f.resolveCopy(1)).RequiredVolumeMask)
	f.engine.lookupError = errors.New("the engine is down")
	_, err := f.resolveCopy(1)
	require.ErrorIs(t, err, ErrUndetermined)
	_, err = f.ListCopies(t.Context())
	require.ErrorIs(t, err, ErrUndetermined)
}

func TestMigratedCopyIsCreatedInPlace(t *testing.T) {
	f, copyID := newFixture(t), uint64(1<<63)
	require.NoError(t, f.ExecuteOrder(t.Context(), createOrder(copyID, plainVolume, true, true)))
	require.True(t, f.engine.names["data"])
	require.Equal(t, "data", lo.Must(f.resolveCopy(copyID)).Spec.Container.Mounts[1].Source)
}

func TestReturnToAWorkerWithAnOutdatedMigratedCopyStartsEmpty(t *testing.T) {
	f := newFixture(t)
	f.engine.names["data"] = true
	require.NoError(t, f.adoptCopy(1, plainVolume))
	require.NoError(t, f.ExecuteOrder(t.Context(), createOrder(2, plainVolume, true, true)))
	require.False(t, lo.Must(f.readMarker(2)).IsInPlace)
}

func TestDeletionRemovesOnlyDataThatNothingElseNames(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.createCopy(1, plainVolume))
	require.NoError(t, os.WriteFile(filepath.Join(f.getDataDirectory(1), "file"), nil, 0o600))
	f.engine.removeError = errors.New("volume is in use")
	require.Error(t, f.deleteCopy(1))
	require.FileExists(t, filepath.Join(f.getDataDirectory(1), "file"))
	f.engine.removeError = nil

	f.engine.names = map[string]bool{"data": true, "/srv": true, "data.0000000000000001": true}
	require.NoError(t, errors.Join(f.adoptCopy(2, plainVolume), f.adoptCopy(3, plainVolume), f.adoptCopy(4, hostPath)))
	require.NoError(t, errors.Join(f.deleteCopy(1), f.deleteCopy(1), f.deleteCopy(2), f.deleteCopy(4)))
	require.Equal(t, map[string]bool{"data": true, "/srv": true}, f.engine.names)
	require.NoError(t, f.deleteCopy(3))
	require.False(t, f.engine.names["data"])

	f.engine.names["data"] = true
	require.NoError(t, errors.Join(f.createCopy(5, externalVolume), f.deleteCopy(5)))
	require.True(t, f.engine.names["data"])
	require.Len(t, lo.Must(os.ReadDir(f.config.Directory)), 2, "only the key and the lock remain")
}

func TestUnmountedDiskIsNeitherEmptyNorReplaced(t *testing.T) {
	f := newFixture(t)
	key := f.GetKey()
	require.NoError(t, f.createCopy(1, plainVolume))
	mountDisk := f.unmountDisk()
	_, resolveErr := f.resolveCopy(1)
	_, listErr := f.ListCopies(t.Context())
	for _, err := range []error{resolveErr, listErr, f.createCopy(2, plainVolume), f.deleteCopy(1), f.reopenStore()} {
		require.ErrorIs(t, err, ErrUnavailable)
		require.NotErrorIs(t, err, ErrMissing)
	}
	require.Empty(t, lo.Must(os.ReadDir(f.config.Directory)))

	mountDisk()
	f.config.ReplacesStore = true
	require.NoError(t, f.reopenStore())
	require.Equal(t, key, f.GetKey(), "the option keeps a store that is present")

	mountDisk = f.unmountDisk()
	require.NoError(t, f.reopenStore())
	require.NotEqual(t, key, f.GetKey())
	mountDisk()
	f.config.ReplacesStore = false
	require.ErrorIs(t, f.reopenStore(), ErrUnavailable, "the first store is now another one")
}

func TestOrderFailsIfTheDiskIsUnmountedMeanwhile(t *testing.T) {
	f := newFixture(t)
	f.engine.beforeLookup = func() { f.unmountDisk() }
	require.ErrorIs(t, f.createCopy(1, plainVolume), ErrUnavailable)
}

func TestDamagedMarkerIsAnError(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.createCopy(1, plainVolume))
	require.NoError(t, os.WriteFile(filepath.Join(f.getCopyDirectory(1), markerFileName), []byte("{"), 0o600))
	_, resolveErr := f.resolveCopy(1)
	_, listErr := f.ListCopies(t.Context())
	for _, err := range []error{resolveErr, listErr, f.createCopy(1, plainVolume)} {
		require.ErrorContains(t, err, "0000000000000001/marker")
	}
}

func TestStoreHasOneWorkerAtATime(t *testing.T) {
	f := newFixture(t)
	key := f.GetKey()
	require.True(t, f.IsTakenOver())
	f.config.DataDirectory, f.config.WorkerKey = t.TempDir(), createWorkerKey("w2")
	_, err := Open(f.config)
	require.ErrorContains(t, err, "another agent uses the store")

	f.engine.owner, f.engine.containerCounts = "second", map[string]int{"first": 1}
	require.NoError(t, f.reopenStore())
	require.Equal(t, key, f.GetKey())
	require.ErrorContains(t, f.TakeOver(t.Context()), "quorate.owner=first")
	require.False(t, f.IsTakenOver())
	f.engine.containerCounts = nil
	require.NoError(t, f.TakeOver(t.Context()))
	require.NoError(t, f.reopenStore())
	require.True(t, f.IsTakenOver())
	require.True(t, certificate.VerifyPossession(key[:], certificate.Hash{1}, f.config.WorkerKey, f.ProvePossession(certificate.Hash{1})))
}

func TestDefaultDirectoryFollowsTheStore(t *testing.T) {
	f, parent := newFixture(t), t.TempDir()
	key, directory := f.GetKey(), f.config.Directory
	moveDataDirectory := func(name string) {
		require.NoError(t, os.Rename(f.config.DataDirectory, filepath.Join(parent, name)))
		f.config.DataDirectory = filepath.Join(parent, name)
	}
	f.config.Directory = ""
	moveDataDirectory("first")
	require.NoError(t, f.reopenStore())
	require.Equal(t, directory, f.GetDirectory())

	moveDataDirectory("second")
	require.NoError(t, os.Rename(directory, filepath.Join(parent, "second-volumes")))
	require.NoError(t, f.reopenStore())
	moveDataDirectory("third")
	require.NoError(t, f.reopenStore())
	require.Equal(t, key, f.GetKey())
	require.Equal(t, filepath.Join(parent, "second-volumes"), f.GetDirectory())
}

func TestEngineHoldsAVolumeInPlaceUntilItsLastCopyIsDeleted(t *testing.T) {
	f := newFixture(t)
	f.engine.names = map[string]bool{"data": true, "other": true, "/srv": true}
	require.NoError(t, errors.Join(f.adoptCopy(1, plainVolume), f.adoptCopy(2, plainVolume), f.adoptCopy(3, hostPath), f.reopenStore()))
	require.NoError(t, errors.Join(f.createCopy(4, &api.VolumeDefinition{Source: "other", External: true}), f.createCopy(5, plainVolume)))
	require.NoError(t, errors.Join(f.deleteCopy(1), f.HoldVolumes(t.Context())))
	require.Equal(t, []string{"data", "other"}, f.engine.heldNames)
	require.NoError(t, f.deleteCopy(2))
	require.Equal(t, []string{"other"}, f.engine.heldNames)
}
