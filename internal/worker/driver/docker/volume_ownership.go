package docker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/moby/moby/api/types/volume"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
)

// The engine denies the volumes of a plugin that fails. If the plugin recovers during the creation, the engine returns the volume that has
// existed all along, with the requested labels. A task would use that data, and `volume rm` would delete it.

// checkAbsentFromPlugin returns an error unless the plugin of specMount has listed its volumes, without that of specMount.
func (d *Driver) checkAbsentFromPlugin(ctx context.Context, specMount *api.Mount) error {
	name := d.findLoadedPlugin(ctx, specMount.VolumeDriver)
	if name == "" {
		return fmt.Errorf("volume plugin %q is not found or is disabled", specMount.VolumeDriver)
	}
	listed, err := d.getEngine().VolumeList(ctx, client.VolumeListOptions{Filters: client.Filters{}.Add("driver", name)})
	if err != nil {
		return err
	}
	// The engine asks all plugins, and reports the failure of each as a warning with the prefix "list PLUGIN: ".
	for _, warning := range listed.Warnings {
		if failedName, _, isParsed := strings.Cut(warning, ": "); failedName == "list "+name || !isParsed || !strings.HasPrefix(failedName, "list ") {
			return fmt.Errorf("its plugin has not listed its volumes, so one with this name may exist; "+
				"if it never does, run `docker volume create` and mark the volume as external (%s)", warning)
		}
	}
	if slices.ContainsFunc(listed.Items, func(existing volume.Volume) bool { return existing.Name == specMount.Source }) {
		return errors.New("its plugin already has a volume with this name")
	}
	return nil
}

// findLoadedPlugin returns the engine's name for the volume plugin driverName, or "" if the engine would not ask it for its volumes.
func (d *Driver) findLoadedPlugin(ctx context.Context, driverName string) string {
	if inspected, err := d.getEngine().PluginInspect(ctx, driverName, client.PluginInspectOptions{}); err == nil && inspected.Plugin.Enabled {
		return inspected.Plugin.Name
	}
	if described, err := d.getEngine().Info(ctx, client.InfoOptions{}); err == nil && slices.Contains(described.Info.Plugins.Volume, driverName) {
		return driverName
	}
	return ""
}
