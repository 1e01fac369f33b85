package client

import (
	"context"

	"github.com/quorate/quorate/api"
)

// The methods of this file need feature level 5.

// ListVolumes returns the volumes that service mounts, or all if it is empty.
func (c *Client) ListVolumes(ctx context.Context, service string) ([]*api.VolumeInfo, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUMES, Service: service})
	return result.GetVolumes(), err
}

// ListVolumeInstances returns the instances of volume, or those of all volumes if it is empty, each with its copies and their workers.
func (c *Client) ListVolumeInstances(ctx context.Context, volume string) ([]*api.VolumeInstanceInfo, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Volume: volume})
	return result.GetVolumeInstances(), err
}

// SelectVolume makes an instance name an existing copy, and stops the tasks that mount another. It needs the role admin.
func (c *Client) SelectVolume(ctx context.Context, selection *api.SelectVolume) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_SelectVolume{SelectVolume: selection}})
}

// MoveVolume gives an instance, and all others that a replica mounts together with it, new copies on a worker. A move with data
// continues after the command has applied: ListVolumeInstances shows its progress, and why it was cancelled if it was.
func (c *Client) MoveVolume(ctx context.Context, move *api.MoveVolume) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: move}})
}

// RemoveVolume removes an unused volume, instance or copy, and deletes its data. Host paths, external, shared and adopted
// volumes, and those of a plugin that another worker may use, keep theirs.
func (c *Client) RemoveVolume(ctx context.Context, removal *api.RemoveVolume) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_RemoveVolume{RemoveVolume: removal}})
}

// FinishRestore lets tasks with volumes start again after a restore. The caller states that withoutWorkers, which have
// not reported their copies, are off. It needs the role admin.
func (c *Client) FinishRestore(ctx context.Context, withoutWorkers ...string) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_FinishRestore{FinishRestore: &api.FinishRestore{WithoutWorkers: withoutWorkers}}})
}
