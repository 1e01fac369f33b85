package docker

import (
	"context"

	"github.com/distribution/reference"
)

// A task that restarts without a lease runs the image of its earlier run. Its tag may name another by now, and its registry is
// probably unreachable.

// getImageID is driver.Traits.GetImageID.
func (d *Driver) getImageID(taskID uint64) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t, found := d.tasks[taskID]; found {
		return t.imageID
	}
	return ""
}

// inspectRestartImage returns the image with id, under name if that still refers to it.
func (d *Driver) inspectRestartImage(ctx context.Context, name reference.Named, id string) (*localImage, error) {
	if image, err := d.inspectImage(ctx, name); err == nil && image.id == id {
		return image, nil
	}
	return d.inspectReference(ctx, id)
}
