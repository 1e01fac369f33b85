package docker

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/moby/moby/api/types/volume"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/worker/driver"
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

// prepareAfterEngineCrash returns the result of the second Prepare of request, whose first one the engine has failed within the
// creation of the volume "data".
func prepareAfterEngineCrash(t *testing.T, request driver.Task) error {
	e, remainder := newFakeEngine(t), volume.Volume{Driver: "local", Mountpoint: t.TempDir()}
	e.configure(func() {
		e.routes["POST /volumes/create"] = func(*http.Request) (int, any) {
			e.volumes["data"] = remainder
			e.routes["POST /volumes/create"] = func(request *http.Request) (int, any) {
				var options struct{ DriverOpts, Labels map[string]string }
				lo.Must0(json.NewDecoder(request.Body).Decode(&options))
				e.volumes["data"] = volume.Volume{Driver: "local", Options: options.DriverOpts, Labels: options.Labels}
				return http.StatusCreated, e.volumes["data"]
			}
			return http.StatusInternalServerError, "interrupted"
		}
	})
	require.ErrorContains(t, e.Prepare(t.Context(), request), "interrupted")
	return e.Prepare(t.Context(), request)
}

func TestIncompleteVolumeOfACopyIsUsableAfterAnEngineCrash(t *testing.T) {
	request := createTask(1, &api.Mount{Source: "data", VolumeOptions: []*api.Label{{Key: "device", Value: "/store/1/data"}}})
	request.AdoptedVolumeMask, request.StoreCopyMask = 1, 1
	require.NoError(t, prepareAfterEngineCrash(t, request))
}

func TestPluginVolumeOutlastsAFailedLookup(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1, &api.Mount{Source: "data", VolumeDriver: "blockstore"})
	e.prepareTask(request)
	// The engine deletes a volume's labels after an error of the plugin's Get.
	e.configure(func() { e.volumes["data"] = volume.Volume{Driver: "blockstore"} })
	// From feature level 5, the store adopts each volume for which it has a marker.
	request.ID, request.RequiredVolumeMask, request.AdoptedVolumeMask = 2, 1, 1
	e.prepareTask(request)
	request.ID, request.AdoptedVolumeMask = 3, 0
	knownissue.ExpectFailure(t, "TASK-77", e.Prepare(t.Context(), request))
}

func TestSecondWorkerAcceptsANewSharedVolume(t *testing.T) {
	first, second, mount := newFakeEngine(t), newFakeEngine(t), &api.Mount{Source: "data", VolumeDriver: "nfs"}
	first.prepareTask(createTask(1, mount))
	// Only the first engine has the labels. From feature level 5, each shared volume is adopted from its first task.
	second.configure(func() { second.volumes["data"] = volume.Volume{Driver: "nfs"} })
	request := createTask(2, mount)
	request.AdoptedVolumeMask = 1
	second.prepareTask(request)
	// At level 4, task 3 has no AdoptedVolumeMask, because no task has run.
	knownissue.ExpectFailure(t, "TASK-76", second.Prepare(t.Context(), createTask(3, mount)))
}

func TestRemovalOfACopyKeepsAVolumeThatAllEnginesHave(t *testing.T) {
	e := newFakeEngine(t)
	e.configure(func() {
		e.volumes["attached"] = volume.Volume{Driver: "blockstore", Scope: "global"}
		e.volumes["logical"] = volume.Volume{Driver: "lvm", Scope: "local"}
	})
	for _, name := range []string{"attached", "logical", "absent"} {
		require.NoError(t, e.GetTraits().Volumes.RemoveVolume(t.Context(), name))
	}
	e.configure(func() { require.Equal(t, []string{"attached"}, lo.Keys(e.volumes)) })
}

func TestMovedStoreNamesTheRemedyForActiveMounts(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1, &api.Mount{Source: "data", VolumeOptions: []*api.Label{{Key: "device", Value: "/new/1/data"}}})
	request.AdoptedVolumeMask, request.StoreCopyMask = 1, 1
	e.configure(func() {
		e.volumes["data"] = volume.Volume{Driver: "local", Options: map[string]string{"device": "/old/1/data"}}
		e.routes["DELETE /volumes/{name}"] = func(*http.Request) (int, any) {
			return http.StatusInternalServerError, "remove data: " + activeMountsMessage
		}
	})
	require.ErrorContains(t, e.Prepare(t.Context(), request), "restart the engine")
}
