package docker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
)

// Once a task has run with a shared volume of a plugin, no worker creates it again. But a plugin with Docker's scope local, such as most for NFS,
// has its own names on each engine, and a creation only defines the access to the data. Each worker does that once, and records it.

const (
	pluginSocketsDirectory = "/run/docker/plugins"
	// maxCapabilitiesBytes bounds a plugin's response.
	maxCapabilitiesBytes = 1 << 16
)

func (d *Driver) getSharedVolumeRecordPath(name string) string {
	return filepath.Join(d.config.Directory, "shared-volumes", name)
}

// recordSharedVolume durably notes that this worker's engine has had the volume with name.
func (d *Driver) recordSharedVolume(name string) error {
	path := d.getSharedVolumeRecordPath(name)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(storage.CreateDirectory(vfs.Default, filepath.Dir(path)), os.WriteFile(path, nil, 0o600)); err != nil {
		return err
	}
	return storage.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// mayDefineSharedVolume reports whether the engine lacks the volume of specMount only because this worker has yet to define it.
func (d *Driver) mayDefineSharedVolume(ctx context.Context, specMount *api.Mount) bool {
	if _, err := os.Stat(d.getSharedVolumeRecordPath(specMount.Source)); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	scope, err := d.getPluginScope(ctx, specMount.VolumeDriver)
	if err != nil {
		d.config.Logger.Warn("cannot read the scope of a volume plugin, so its missing shared volume is not created", "plugin", specMount.VolumeDriver, "error", err)
	}
	return err == nil && scope != globalVolumeScope
}

// getPluginScope asks the plugin with name, because the engine states a scope only with a volume. A plugin that states none is local.
func (d *Driver) getPluginScope(ctx context.Context, name string) (string, error) {
	socketPath, err := d.findPluginSocket(ctx, name)
	if err != nil {
		return "", err
	}
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://plugin/VolumeDriver.Capabilities", http.NoBody)
	if err != nil {
		return "", err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var body struct{ Capabilities struct{ Scope string } }
	switch response.StatusCode {
	case http.StatusNotFound:
	case http.StatusOK:
		err = json.NewDecoder(io.LimitReader(response.Body, maxCapabilitiesBytes)).Decode(&body)
	default:
		err = fmt.Errorf("the plugin responds with the status %d", response.StatusCode)
	}
	return strings.ToLower(body.Capabilities.Scope), err
}

// findPluginSocket returns the socket of a managed plugin, or of one that listens in pluginSocketsDirectory.
func (d *Driver) findPluginSocket(ctx context.Context, name string) (string, error) {
	inspected, err := d.getEngine().PluginInspect(ctx, name, client.PluginInspectOptions{})
	switch {
	case err == nil:
		return filepath.Join(pluginSocketsDirectory, inspected.Plugin.ID, inspected.Plugin.Config.Interface.Socket), nil
	case !errdefs.IsNotFound(err):
		return "", err
	}
	for _, path := range []string{name + ".sock", filepath.Join(name, name+".sock")} {
		if _, err := os.Stat(filepath.Join(pluginSocketsDirectory, path)); err == nil && filepath.IsLocal(path) {
			return filepath.Join(pluginSocketsDirectory, path), nil
		}
	}
	return "", fmt.Errorf("it has no socket in %s", pluginSocketsDirectory)
}
