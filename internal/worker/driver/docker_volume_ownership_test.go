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
)

// failingPlugin is a volume plugin that recovers from a failure during the engine's creation of a volume.
type failingPlugin struct {
	volumeNames sync.Map
	isFailing   atomic.Bool
}

func startFailingPlugin(t *testing.T, pluginName string) *failingPlugin {
	plugin := &failingPlugin{}
	t.Cleanup(func() { plugin.isFailing.Store(false) })
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { //nolint:gosec // Only the test's engine connects.
		var volume struct{ Name string }
		_ = json.NewDecoder(request.Body).Decode(&volume)
		body := map[string]any{"Implements": []string{"VolumeDriver"}, "Volume": volume}
		_, exists := plugin.volumeNames.Load(volume.Name)
		switch request.URL.Path {
		case "/VolumeDriver.Create":
			plugin.isFailing.Store(false)
			plugin.volumeNames.Store(volume.Name, true)
		case "/VolumeDriver.Remove":
			plugin.volumeNames.Delete(volume.Name)
		case "/VolumeDriver.Get", "/VolumeDriver.List":
			if plugin.isFailing.Load() || volume.Name != "" && !exists {
				body["Err"] = "unavailable"
			}
		}
		_ = json.NewEncoder(response).Encode(body)
	})}
	require.NoError(t, os.MkdirAll("/run/docker/plugins", 0o700))
	// See startVolumePlugin.
	go server.Serve(lo.Must(net.Listen("unix", "/run/docker/plugins/"+pluginName+".sock"))) //nolint:errcheck // It never ends.
	return plugin
}

func TestDockerOwnsAPluginVolumeOnlyIfThePluginHasConfirmedItsAbsence(t *testing.T) {
	f := newDockerFixture(t)
	pluginName, engine := filepath.Base(f.secretsDirectory), f.GetTraits().Volumes
	plugin := startFailingPlugin(t, pluginName)
	startFailingPlugin(t, pluginName+"-other").isFailing.Store(true)
	newMount, foreignMount := &api.Mount{Source: pluginName + "-new", VolumeDriver: pluginName}, &api.Mount{Source: pluginName + "-foreign", VolumeDriver: pluginName}

	require.NoError(t, engine.CreateVolume(t.Context(), newMount), "beside another plugin that fails")
	require.True(t, lo.Must(engine.IsCreatedByWorker(t.Context(), newMount.Source)))

	plugin.volumeNames.Store(foreignMount.Source, true)
	plugin.isFailing.Store(true)
	require.ErrorContains(t, engine.CreateVolume(t.Context(), foreignMount), "has not listed its volumes")
	plugin.isFailing.Store(false)
	require.True(t, lo.Must(engine.HasVolume(t.Context(), foreignMount)))
	require.False(t, lo.Must(engine.IsCreatedByWorker(t.Context(), foreignMount.Source)))
	for _, mount := range []*api.Mount{newMount, foreignMount} {
		lo.Must(shared.engine.VolumeRemove(t.Context(), mount.Source, client.VolumeRemoveOptions{}))
	}
}
