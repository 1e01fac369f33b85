package docker

import (
	"net/http"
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

func TestIncompleteVolumeIsUsableAfterAnEngineCrash(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1, &api.Mount{Source: "data"})
	remainder := volume.Volume{Driver: "local", Mountpoint: t.TempDir()}
	e.configure(func() {
		createVolume := e.routes["POST /volumes/create"]
		e.routes["POST /volumes/create"] = func(*http.Request) (int, any) {
			e.volumes["data"], e.routes["POST /volumes/create"] = remainder, createVolume
			return http.StatusInternalServerError, "interrupted"
		}
	})
	require.ErrorContains(t, e.Prepare(t.Context(), request), "interrupted")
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
