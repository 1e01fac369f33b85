package docker

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/moby/api/types/volume"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestVolumeThatHasHeldDataIsNotCreatedAgain(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1, &api.Mount{Source: "cache", Target: "/cache"}, &api.Mount{Source: "data", Target: "/data"})
	request.RequiredVolumeMask = 0b10
	require.ErrorContains(t, e.Prepare(t.Context(), request), `volume "data": its data is missing`)
	e.configure(func() {
		require.Contains(t, e.volumes, "cache")
		require.NotContains(t, e.volumes, "data")
		e.volumes["data"] = e.volumes["cache"]
	})
	e.prepareTask(request)

	// A prune removes the volume just before the engine creates the container, and with it an empty volume.
	e.interceptRequests("/containers/create", func(*http.Request) {
		e.configure(func() { e.volumes["data"] = volume.Volume{Driver: "local"} })
	})
	request.ID = 2
	require.ErrorContains(t, e.Prepare(t.Context(), request), "not created by a worker")
}

func TestVolumeWithoutTheLabelNeedsAdoption(t *testing.T) {
	e, options := newFakeEngine(t), []*api.Label{{Key: "size", Value: "1G"}}
	for index, test := range []struct {
		existing      volume.Volume
		mount         *api.Mount
		mask          uint64
		expectedError string
	}{
		{volume.Volume{Driver: "local"}, &api.Mount{}, 0, "not created by a worker"},
		{volume.Volume{Driver: "local"}, &api.Mount{}, 1, ""},
		{volume.Volume{Driver: "nfs"}, &api.Mount{VolumeDriver: "nfs", VolumeOptions: options}, 1, ""},
		{volume.Volume{Driver: "nfs"}, &api.Mount{}, 1, "another driver"},
		{volume.Volume{Driver: "local", Options: map[string]string{"device": "/"}}, &api.Mount{}, 1, "other options"},
	} {
		e.configure(func() { e.volumes["data"] = test.existing })
		test.mount.Source = "data"
		request := createTask(uint64(1+index), test.mount)
		request.AdoptedVolumeMask = test.mask
		if err := e.Prepare(t.Context(), request); test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}

// failVolumeCreation makes the next creation of the volume "data" fail and leave remainder. A removal gets removalStatus.
func (e *fakeEngine) failVolumeCreation(remainder volume.Volume, removalStatus int) {
	e.configure(func() {
		createVolume := e.routes["POST /volumes/create"]
		e.routes["POST /volumes/create"] = func(*http.Request) (int, any) {
			e.volumes["data"], e.routes["POST /volumes/create"] = remainder, createVolume
			return http.StatusInternalServerError, "interrupted"
		}
		e.routes["DELETE /volumes/{name}"] = func(*http.Request) (int, any) {
			if removalStatus == http.StatusOK {
				delete(e.volumes, "data")
			}
			return removalStatus, http.StatusText(removalStatus)
		}
	})
}

func TestIncompleteVolumeIsCreatedAgainAfterAnEngineCrash(t *testing.T) {
	emptyDirectory, dataDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, "records"), nil, 0o600))
	for name, test := range map[string]struct {
		remainder     volume.Volume
		removalStatus int
		isReplaced    bool
	}{
		"empty":         {volume.Volume{Driver: "local", Mountpoint: emptyDirectory}, http.StatusOK, true},
		"size option":   {volume.Volume{Driver: "local", Mountpoint: emptyDirectory, Options: map[string]string{"size": "0"}}, http.StatusOK, true},
		"in use":        {volume.Volume{Driver: "local", Mountpoint: emptyDirectory}, http.StatusConflict, false},
		"with data":     {volume.Volume{Driver: "local", Mountpoint: dataDirectory}, http.StatusOK, false},
		"unreadable":    {volume.Volume{Driver: "local", Mountpoint: emptyDirectory + "/missing"}, http.StatusOK, false},
		"plugin":        {volume.Volume{Driver: "nfs", Mountpoint: emptyDirectory}, http.StatusOK, false},
		"other label":   {volume.Volume{Driver: "local", Mountpoint: emptyDirectory, Labels: map[string]string{"app": "x"}}, http.StatusOK, false},
		"other options": {volume.Volume{Driver: "local", Mountpoint: emptyDirectory, Options: map[string]string{"device": "/"}}, http.StatusOK, false},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			e.failVolumeCreation(test.remainder, test.removalStatus)
			e.interceptRequests("/volumes/create", func(*http.Request) { e.setStartTime(2) })
			if err := e.Prepare(t.Context(), createTask(1, &api.Mount{Source: "data"})); !test.isReplaced {
				require.ErrorContains(t, err, "not created by a worker")
				e.configure(func() { require.Equal(t, test.remainder, e.volumes["data"]) })
			} else {
				require.NoError(t, err)
				// Without a failed creation, the same volume belongs to another application.
				e.configure(func() { e.volumes["data"] = test.remainder })
				require.ErrorContains(t, e.Prepare(t.Context(), createTask(2, &api.Mount{Source: "data"})), "not created by a worker")
			}
		})
	}
}

func TestIncompleteVolumeIsCreatedAgainAfterAnAgentRestart(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1, &api.Mount{Source: "data"})
	e.failVolumeCreation(volume.Volume{Driver: "local", Mountpoint: t.TempDir()}, http.StatusOK)
	require.ErrorContains(t, e.Prepare(t.Context(), request), "interrupted")
	e.restartAgent()
	knownissue.ExpectFailure(t, "TASK-78", e.Prepare(t.Context(), request))
}

func TestPluginVolumeOutlastsAFailedLookup(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1, &api.Mount{Source: "data", VolumeDriver: "blockstore"})
	e.prepareTask(request)
	// The engine deletes a volume's labels after an error of the plugin's Get.
	e.configure(func() { e.volumes["data"] = volume.Volume{Driver: "blockstore"} })
	request.ID, request.RequiredVolumeMask = 2, 1
	knownissue.ExpectFailure(t, "TASK-77", e.Prepare(t.Context(), request))
}

func TestSecondWorkerAcceptsANewSharedVolume(t *testing.T) {
	first, second, mount := newFakeEngine(t), newFakeEngine(t), &api.Mount{Source: "data", VolumeDriver: "nfs"}
	first.prepareTask(createTask(1, mount))
	// Only the first engine has the labels. Task 1 has not run, so task 2 has no AdoptedVolumeMask.
	second.configure(func() { second.volumes["data"] = volume.Volume{Driver: "nfs"} })
	knownissue.ExpectFailure(t, "TASK-76", second.Prepare(t.Context(), createTask(2, mount)))
}
