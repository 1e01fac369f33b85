package driver_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/moby/moby/api/types/volume"
	"github.com/moby/moby/client"
	"github.com/moby/moby/client/pkg/versions"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func getVolumeDirectory(t *testing.T, name string) string {
	return filepath.Join(lo.Must(shared.engine.Info(t.Context(), client.InfoOptions{})).Info.DockerRootDir, "volumes", name)
}

// crashDuringCreation runs prepare, and kills and restarts the engine during the creation of the volume with name. The crash leaves its file of
// options empty, and its labels only if storesLabels is set.
func (f *fixture) crashDuringCreation(name string, storesLabels bool, prepare func() error) {
	directory, hasCrashed := getVolumeDirectory(f.t, name), atomic.Bool{}
	version := lo.Must(shared.engine.Info(f.t.Context(), client.InfoOptions{})).Info.ServerVersion
	f.interceptEngine(func(engine http.Handler, response http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/volumes/create") || hasCrashed.Swap(true) {
			engine.ServeHTTP(response, request)
			return
		}
		if storesLabels {
			engine.ServeHTTP(httptest.NewRecorder(), request)
		}
		lo.Must0(os.MkdirAll(filepath.Join(directory, "_data"), 0o755))
		// From version 28, the engine writes that file atomically.
		if versions.LessThan(version, "28") {
			lo.Must0(os.WriteFile(filepath.Join(directory, "opts.json"), nil, 0o600))
		}
		panic(http.ErrAbortHandler)
	})
	require.Error(f.t, prepare())
	require.NoError(f.t, shared.engine.Signal(syscall.SIGKILL))
	require.NoError(f.t, shared.engine.Stop())
	require.NoError(f.t, shared.engine.Start())
	f.restartAgent()
}

func TestDockerCrashDuringTheCreationOfACopyLeavesItUsable(t *testing.T) {
	f := newStoreFixture(t)
	require.NoError(t, f.executeOrder(&statepb.CopyOrder{MayCreate: true}))
	require.NoError(t, os.WriteFile(filepath.Join(f.storeDirectory, api.FormatCopyID(1), "data", "file"), []byte("written\n"), 0o644))
	f.crashDuringCreation(f.getVolumeName(), true, func() error { return f.Prepare(t.Context(), lo.Must(f.resolveTask(1, f.createSpec("wait")))) })
	f.expectFile(2)
	require.NoError(t, shared.engine.Stop())
	require.NoError(t, shared.engine.Start())
	f.restartAgent()
	f.expectFile(3)
}

func TestDockerCrashDuringTheCreationOfADisposableVolumeLeavesItUsable(t *testing.T) {
	f := newDockerFixture(t)
	name := filepath.Base(f.secretsDirectory)
	task := createTask(1, f.createSpec("wait"))
	task.FeatureLevel = api.VolumeObjectsFeatureLevel
	task.Spec.Container = &api.ContainerSpec{Mounts: []*api.Mount{{Source: name, Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_DISPOSABLE}}}
	f.crashDuringCreation(name, false, func() error { return f.Prepare(t.Context(), task) })

	strayPath := filepath.Join(getVolumeDirectory(t, name), "_data", "stray")
	require.NoError(t, os.WriteFile(strayPath, nil, 0o600))
	require.ErrorContains(t, f.Prepare(t.Context(), task), "not created by a worker")
	require.NoError(t, os.Remove(strayPath))
	task.ID = 2
	require.NoError(t, f.Prepare(t.Context(), task))
}

func TestDockerKeepsAVolumeThatIsCreatedByHandAfterARejectedCreation(t *testing.T) {
	f := newDockerFixture(t)
	name := filepath.Base(f.secretsDirectory)
	task := createTask(1, f.createSpec("wait"))
	task.Spec.Container = &api.ContainerSpec{Mounts: []*api.Mount{{Source: name, Target: "/data", VolumeOptions: []*api.Label{{Key: "unknown", Value: "1"}}}}}
	require.ErrorContains(t, f.Prepare(t.Context(), task), "invalid option")
	lo.Must(shared.engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: name}))
	require.ErrorContains(t, f.Prepare(t.Context(), task), "not created by a worker")
}

func TestDockerCrashDuringTheCreationOfAnAnonymousVolumeLeavesTheEngineUsable(t *testing.T) {
	f := newDockerFixture(t)
	// The options identify the volumes of this test.
	options := []*api.Label{{Key: "device", Value: filepath.Base(f.secretsDirectory)}, {Key: "type", Value: "tmpfs"}}
	task := createTask(1, f.createSpec("wait"))
	task.Spec.Container = &api.ContainerSpec{Mounts: []*api.Mount{{Target: "/data", VolumeOptions: options}}}
	countVolumes := func() int {
		return lo.CountBy(lo.Must(shared.engine.VolumeList(t.Context(), client.VolumeListOptions{})).Items, func(listed volume.Volume) bool {
			return listed.Options["device"] == options[0].Value
		})
	}
	info, volumesDirectory := lo.Must(shared.engine.Info(t.Context(), client.InfoOptions{})).Info, getVolumeDirectory(t, "")
	knownEntries, hasCrashed, hasRestarted := lo.Must(filepath.Glob(volumesDirectory+"/*")), atomic.Bool{}, atomic.Bool{}
	f.interceptEngine(func(engine http.Handler, response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete && hasCrashed.Load() && !hasRestarted.Load() {
			panic(http.ErrAbortHandler)
		}
		isCreation := strings.HasSuffix(request.URL.Path, "/volumes/create") || strings.HasSuffix(request.URL.Path, "/containers/create")
		if !isCreation || hasCrashed.Swap(true) {
			engine.ServeHTTP(response, request)
			return
		}
		engine.ServeHTTP(httptest.NewRecorder(), request)
		for _, directory := range lo.Without(lo.Must(filepath.Glob(volumesDirectory+"/*")), knownEntries...) {
			if versions.LessThan(info.ServerVersion, "28") {
				lo.Must0(os.WriteFile(filepath.Join(directory, "opts.json"), nil, 0o600))
			}
		}
		panic(http.ErrAbortHandler)
	})
	require.Error(t, f.Prepare(t.Context(), task))
	require.NoError(t, shared.engine.Signal(syscall.SIGKILL))
	require.NoError(t, shared.engine.Stop())
	require.NoError(t, shared.engine.Start())
	hasRestarted.Store(true)
	f.restartAgent()
	require.Zero(t, countVolumes(), "the agent removes the volume of the interrupted preparation")

	for _, isStarted := range []bool{false, true} {
		task.ID++
		require.NoError(t, f.Prepare(t.Context(), task))
		require.Equal(t, 1, countVolumes())
		if isStarted {
			require.True(t, f.Start(task).Started)
			f.restartAgent()
			f.Stop(task.ID)
			f.waitForExit(task.ID)
		}
		f.Remove(task.ID)
		f.waitUntil("the removal of the volume", func() bool { return countVolumes() == 0 })
	}
}
