package docker

import (
	"context"
	"strings"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
)

// requestCreation creates the container in options. The engine may complete an earlier agent's request for the same task
// after Open has listed the containers, and that container is replaced.
func (d *Driver) requestCreation(ctx context.Context, options client.ContainerCreateOptions) (client.ContainerCreateResult, error) {
	for {
		created, err := d.getEngine().ContainerCreate(ctx, options)
		isNameConflict := errdefs.IsConflict(err) && strings.Contains(err.Error(), options.Name)
		if !isNameConflict || !d.removeUnstartedDuplicate(ctx, options) || wait.Sleep(ctx, retryInterval) != nil {
			return created, err
		}
	}
}

// removeUnstartedDuplicate removes the container with options.Name if it belongs to the same task, and has never been started.
func (d *Driver) removeUnstartedDuplicate(ctx context.Context, options client.ContainerCreateOptions) (canRetry bool) {
	inspected, err := d.getEngine().ContainerInspect(ctx, options.Name, client.ContainerInspectOptions{})
	if err != nil {
		// The engine reserves the name before the container exists.
		return ignoreNotFound(err) == nil
	}
	config, state := inspected.Container.Config, inspected.Container.State
	isSameTask := config != nil && config.Labels[ownerLabel] == d.owner && config.Labels[taskLabel] == options.Config.Labels[taskLabel]
	if !isSameTask || state == nil || state.Status != container.StateCreated || state.Error != "" {
		return false
	}
	// Without Force, the engine refuses a container that has started meanwhile. It removes only anonymous volumes.
	_, err = d.getEngine().ContainerRemove(ctx, inspected.Container.ID, client.ContainerRemoveOptions{RemoveVolumes: true})
	return ignoreNotFound(err) == nil
}
