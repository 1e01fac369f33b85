package driver_test

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestDockerOwnsAPluginVolumeOnlyIfThePluginHasConfirmedItsAbsence(t *testing.T) {
	f := newDockerFixture(t)
	pluginName, engine := filepath.Base(f.secretsDirectory), f.GetTraits().Volumes
	var names sync.Map
	var isFailing atomic.Bool
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { //nolint:gosec // Only the test's engine connects.
		var volume struct{ Name string }
		_ = json.NewDecoder(request.Body).Decode(&volume)
		body := map[string]any{"Implements": []string{"VolumeDriver"}, "Volume": volume}
		_, exists := names.Load(volume.Name)
		switch request.URL.Path {
		case "/VolumeDriver.Create":
			// The plugin recovers during the engine's creation.
			isFailing.Store(false)
			names.Store(volume.Name, true)
		case "/VolumeDriver.Remove":
			names.Delete(volume.Name)
		case "/VolumeDriver.Get", "/VolumeDriver.List":
			if isFailing.Load() || volume.Name != "" && !exists {
				body["Err"] = "unavailable"
			}
		}
		_ = json.NewEncoder(response).Encode(body)
	})}
	require.NoError(t, os.MkdirAll("/run/docker/plugins", 0o700))
	// See startVolumePlugin.
	go server.Serve(lo.Must(net.Listen("unix", "/run/docker/plugins/"+pluginName+".sock"))) //nolint:errcheck // It never ends.

	for _, isForeign := range []bool{false, true} {
		name := pluginName + lo.Ternary(isForeign, "-foreign", "-new")
		if isFailing.Store(isForeign); isForeign {
			names.Store(name, true)
		}
		err := engine.CreateVolume(t.Context(), &api.Mount{Source: name, VolumeDriver: pluginName})
		if isForeign {
			t.Run("refusal", func(t *testing.T) {
				knownissue.ExpectFailure(t, "LOSS-135", lo.Validate(err != nil, "the creation has accepted a volume that existed before"))
			})
		} else {
			require.NoError(t, err)
		}
		require.Equal(t, !isForeign, lo.Must(engine.IsCreatedByWorker(t.Context(), name)), name)
		lo.Must(shared.engine.VolumeRemove(t.Context(), name, client.VolumeRemoveOptions{}))
	}
}
