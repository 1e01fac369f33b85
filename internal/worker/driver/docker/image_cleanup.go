package docker

import (
	"context"
	"time"

	"github.com/moby/moby/client"
	"golang.org/x/sys/unix"
)

// removeUnusedImages removes images that this worker has downloaded, oldest first, while the engine's disk is fuller than
// Config.MaxDiskPercent. With room on the disk they stay, since a rollback may need them while the registry is down.
func (d *Driver) removeUnusedImages(ctx context.Context) {
	imageIDs := d.imageAccess.listRemovableImages(time.Now().Add(-minUnusedImageAge))
	if len(imageIDs) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil {
		return
	}
	for _, imageID := range imageIDs {
		if !d.isDiskFull(engine.Info.DockerRootDir) {
			return
		}
		// Without Force, the engine keeps an image that a container uses or that someone has given another name.
		_, err := d.getEngine().ImageRemove(ctx, imageID, client.ImageRemoveOptions{PruneChildren: true})
		if err == nil {
			d.config.Logger.Info("removed an unused image to free disk space", "image", imageID)
		}
	}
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
