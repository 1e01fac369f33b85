package docker

import (
	"errors"
	"io/fs"
	"net/http"
	"strings"
	"testing"

	"github.com/moby/moby/api/types/volume"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// checkVolumeOptionsAreSynced creates a volume below /var/lib/docker, which is on the file system at mountPoint.
func checkVolumeOptionsAreSynced(t *testing.T, isRoot bool, mountPoint string) error {
	e, violation := newFakeEngine(t), errors.New("the volume's opts.json was not synced")
	e.config.syncPath = func(path string, includesFileSystem bool) error {
		if !isRoot && strings.HasPrefix(path, "/var/lib/docker") {
			return fs.ErrPermission
		}
		if path == "/var/lib/docker/volumes/data/opts.json" || includesFileSystem && strings.HasPrefix(path, mountPoint) {
			violation = nil
		}
		return nil
	}
	e.restartAgent()
	e.configure(func() {
		createVolume := e.routes["POST /volumes/create"]
		e.routes["POST /volumes/create"] = func(request *http.Request) (int, any) {
			status, _ := createVolume(request)
			created := e.volumes["data"]
			created.Mountpoint, created.Options = "/var/lib/docker/volumes/data/_data", map[string]string{sizeOption: unlimitedSize}
			return status, created
		}
	})
	request := createTask(1, &api.Mount{Source: "data"})
	request.FeatureLevel = sizeOptionFeatureLevel
	e.prepareTask(request)
	return violation
}

func TestOptionsOfANewVolumeAreSynced(t *testing.T) {
	require.NoError(t, checkVolumeOptionsAreSynced(t, true, "/var/lib/docker"), "an agent that runs as root")
	require.NoError(t, checkVolumeOptionsAreSynced(t, false, "/var"), "an agent without access to the engine's directory")
}

func TestOptionsOfAnAnonymousVolumeAreSynced(t *testing.T) {
	e := newFakeEngine(t)
	var syncedPaths []string
	e.config.syncPath = func(path string, _ bool) error {
		syncedPaths = append(syncedPaths, path)
		return nil
	}
	e.restartAgent()
	e.configure(func() {
		e.routes["POST /volumes/create"] = func(*http.Request) (int, any) {
			return http.StatusCreated, volume.Volume{Driver: "local", Mountpoint: "/volumes/generated/_data", Options: map[string]string{"type": "tmpfs"}}
		}
	})
	require.NoError(t, e.Prepare(t.Context(), createTask(1, &api.Mount{Target: "/data", VolumeOptions: []*api.Label{{Key: "type", Value: "tmpfs"}}})))
	require.Equal(t, []string{"/volumes/generated/opts.json"}, syncedPaths)
}
