package docker

import (
	"context"
	"fmt"
	"sync"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"
)

// A container that cannot be attached to the router uses a bridge of the engine on which containers do not reach each other. The
// engine's default bridge would let it reach the tasks of other tenants, and every other container there.

const (
	// isolatedBridgeLabel marks such a bridge. The workers of an engine share one, because the engine has addresses for few.
	isolatedBridgeLabel = "quorate.isolated"
	// interContainerOption is the option of the engine's bridge driver that permits traffic between the containers of a bridge.
	interContainerOption = "com.docker.network.bridge.enable_icc"
)

// isolatedBridgeMutex keeps concurrent preparations from creating a bridge each.
var isolatedBridgeMutex sync.Mutex

// attachToIsolatedBridge sets the network of a container without an attachment, unless that is the host's. It looks the bridge up
// each time, because `docker network prune` removes an unused one.
func (d *Driver) attachToIsolatedBridge(ctx context.Context, host *container.HostConfig) error {
	if host.NetworkMode.IsHost() {
		return nil
	}
	name, err := d.ensureIsolatedBridge(ctx)
	if err != nil {
		return fmt.Errorf("the worker has no service networks, and the engine cannot isolate the container on a bridge: %s", describeEngineError(err))
	}
	host.NetworkMode = container.NetworkMode(name)
	return nil
}

func (d *Driver) ensureIsolatedBridge(ctx context.Context) (name string, _ error) {
	isolatedBridgeMutex.Lock()
	defer isolatedBridgeMutex.Unlock()
	listed, err := d.getEngine().NetworkList(ctx, client.NetworkListOptions{Filters: client.Filters{}.Add("label", isolatedBridgeLabel)})
	if err != nil {
		return "", err
	}
	for _, bridge := range listed.Items {
		if bridge.Options[interContainerOption] == "false" {
			return bridge.Name, nil
		}
	}
	// Engines before 25 accept two networks with one name, which is then ambiguous.
	name = "quorate-isolated-" + d.owner
	_, err = d.getEngine().NetworkCreate(ctx, name, client.NetworkCreateOptions{
		Driver: "bridge", Options: map[string]string{interContainerOption: "false"}, Labels: map[string]string{isolatedBridgeLabel: "true"},
	})
	return name, err
}
