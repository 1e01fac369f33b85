package docker

import (
	"context"
	"slices"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/spec/registry"
	"github.com/quorate/quorate/internal/worker/driver"
)

// removeUnusedImages removes images that this worker has downloaded, oldest first, while the disk of the images is fuller than
// Config.MaxDiskPercent. With room on the disk they stay, since a rollback may need them while the registry is down.
func (d *Driver) removeUnusedImages(ctx context.Context, request driver.Task) {
	imageIDs := d.imageAccess.listRemovableImages(time.Now().Add(-minUnusedImageAge))
	if len(imageIDs) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	setup, err := d.inspectSetup(ctx)
	if err != nil || !d.isDiskFull(setup.getImageDirectory()) {
		return
	}
	containers, err := d.getEngine().ContainerList(ctx, client.ContainerListOptions{All: true})
	if err != nil {
		return
	}
	for _, imageID := range imageIDs {
		if ctx.Err() != nil || !d.isDiskFull(setup.getImageDirectory()) {
			return
		}
		isUsed := slices.ContainsFunc(containers.Items, func(summary container.Summary) bool { return summary.ImageID == imageID })
		if isUsed || !d.canPullAgain(ctx, imageID, request) {
			// Registries limit the rate of requests, so the next pulls skip the image.
			d.imageAccess.markUsed(imageID)
			continue
		}
		// Without Force, the engine keeps an image that a container uses or that someone has given another name.
		_, err := d.getEngine().ImageRemove(ctx, imageID, client.ImageRemoveOptions{PruneChildren: true})
		if err == nil {
			d.config.Logger.Info("removed an unused image to free disk space", "image", imageID)
		}
	}
}

// canPullAgain reports whether the registries still serve every digest of an image. Otherwise the engine's copy may be
// the last one. The only credentials at hand are those of request, which fit the earlier images of its own service.
func (d *Driver) canPullAgain(ctx context.Context, imageID string, request driver.Task) bool {
	inspected, err := d.getEngine().ImageInspect(ctx, imageID)
	if err != nil {
		return false
	}
	for _, repositoryDigest := range inspected.RepoDigests {
		name, err := registry.ParseImage(repositoryDigest)
		if err != nil {
			return false
		}
		// Without credentials for this registry, the request is anonymous.
		credentials, _ := encodeCredentials(name, request)
		if d.checkRegistryAccess(ctx, name, credentials) != nil {
			return false
		}
	}
	return len(inspected.RepoDigests) > 0
}

func (d *Driver) isDiskFull(directory string) bool {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		d.config.Logger.Warn("cannot read the free space of the engine, so no image is removed", "error", err)
		return false
	}
	// As in df, the blocks that are reserved for root count as neither used nor available.
	usedBlocks := fileSystem.Blocks - fileSystem.Bfree
	return 100*float64(usedBlocks) > d.config.MaxDiskPercent*float64(usedBlocks+fileSystem.Bavail)
}
