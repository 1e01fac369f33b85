package gateway

import (
	"context"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/client/images"
)

// pinImage gives a container's image its digest before the gateway signs the command. task may be nil.
func (g *gateway) pinImage(ctx context.Context, task *api.TaskSpec) error {
	if task.GetImage() == "" || task.HasImageDigest() || task.UnresolvedImage {
		return nil
	}
	cluster, err := g.Client.GetCluster(ctx)
	if err != nil {
		return &commandError{client.Outcome{Status: client.StatusRefused, Err: err}}
	}
	if !task.SelectsContainers(nil, cluster.GetFleet().GetContainerWorkers()) {
		return nil
	}
	pinned, err := images.ResolveDigest(ctx, task.Image)
	if err != nil {
		return newBadRequest("%v; to deploy without the registry, give NAME@sha256:DIGEST or set unresolved_image", err)
	}
	task.Image = pinned
	return nil
}
