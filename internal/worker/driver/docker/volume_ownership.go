package docker

import (
	"context"
	"slices"

	"github.com/moby/moby/api/types/volume"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
)

// The engine denies the volumes of a plugin that fails. If the plugin recovers during the creation, the engine gives the requested labels
// to the volume that has existed all along. A label allows the deletion of the data, so it needs proof that the name was free.

// isAbsentFromPlugin reports whether the plugin of specMount has listed its volumes, without that of specMount.
func (d *Driver) isAbsentFromPlugin(ctx context.Context, specMount *api.Mount) bool {
	name := d.findLoadedPlugin(ctx, specMount.VolumeDriver)
	if name == "" {
		return false
	}
	// A plugin's failure is only a warning in the response.
	listed, err := d.getEngine().VolumeList(ctx, client.VolumeListOptions{Filters: client.Filters{}.Add("driver", name)})
	return err == nil && len(listed.Warnings) == 0 &&
		!slices.ContainsFunc(listed.Items, func(existing volume.Volume) bool { return existing.Name == specMount.Source })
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
