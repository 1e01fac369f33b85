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
