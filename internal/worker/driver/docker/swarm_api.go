package docker

import (
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"

	"github.com/quorate/quorate/api"
)

// mountSwarmSocket gives t the socket of the Swarm API, if it asks for one. The router has added t.
func (d *Driver) mountSwarmSocket(t *task, host *container.HostConfig) error {
	if !t.Attachment.HasSwarmAPI {
		return nil
	}
	directory, err := d.router.OpenSwarmSocket(t.ID)
	host.Mounts = append(host.Mounts, mount.Mount{
		Type: mount.TypeBind, Source: directory, Target: api.SwarmAPIDirectory, ReadOnly: true,
		BindOptions: &mount.BindOptions{NonRecursive: true},
	})
	return err
}
