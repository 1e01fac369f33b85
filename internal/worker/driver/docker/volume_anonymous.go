package docker

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"
	"github.com/samber/lo"
)

// An anonymous volume with options needs the protection of createLocalVolume, for which the driver must choose its name. The engine
// then takes it for a named one, so the driver removes it too.

// anonymousLabel marks such a volume and its mount. It has the value of ownerLabel.
const anonymousLabel = "quorate.anonymous"

// createAnonymousVolumes creates the anonymous volumes with options that host mounts, and gives the mounts their names.
func (d *Driver) createAnonymousVolumes(ctx context.Context, t *task, host *container.HostConfig) error {
	for index := range host.Mounts {
		requested := &host.Mounts[index]
		if requested.Source != "" || requested.VolumeOptions == nil || requested.VolumeOptions.DriverConfig == nil {
			continue
		}
		settings := requested.VolumeOptions
		if len(settings.DriverConfig.Options) == 0 || cmp.Or(settings.DriverConfig.Name, "local") != "local" {
			continue
		}
		var randomBytes [32]byte
		_, _ = rand.Read(randomBytes[:])
		requested.Source, settings.Labels = hex.EncodeToString(randomBytes[:]), lo.Assign(settings.Labels, map[string]string{anonymousLabel: d.owner})
		options := client.VolumeCreateOptions{Name: requested.Source, Driver: "local", DriverOpts: settings.DriverConfig.Options, Labels: settings.Labels}
		if _, err := d.createLocalVolume(ctx, options); err != nil {
			d.removeAnonymousVolumes(ctx, t.anonymousVolumes)
			return shortenEngineError(err)
		}
		t.anonymousVolumes, settings.DriverConfig = append(t.anonymousVolumes, requested.Source), forbidCreation()
	}
	return nil
}

func (d *Driver) removeAnonymousVolumes(ctx context.Context, names []string) {
	for _, name := range names {
		if _, err := d.getEngine().VolumeRemove(ctx, name, client.VolumeRemoveOptions{}); ignoreNotFound(err) != nil {
			d.config.Logger.Warn("cannot remove an anonymous volume", "volume", name, "error", err)
		}
	}
}

// removeOrphanedVolumes removes the volumes of createAnonymousVolumes that have no container, except those that keep the data of a
// VOLUME path. It precedes the first Prepare. After an error, the next agent repeats it.
func (d *Driver) removeOrphanedVolumes(ctx context.Context) {
	listed, _ := d.getEngine().VolumeList(ctx, client.VolumeListOptions{Filters: client.Filters{}.Add("label", anonymousLabel+"="+d.owner).Add("dangling", "true")})
	for _, orphan := range listed.Items {
		if orphan.Labels[anonymousLabel] == d.owner && orphan.Labels[targetLabel] == "" {
			d.removeAnonymousVolumes(ctx, []string{orphan.Name})
		}
	}
}
