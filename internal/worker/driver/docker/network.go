package docker

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/network"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

func (d *Driver) openRouter() {
	d.router = overlay.NewRouter(filepath.Join(d.config.Directory, "network"), bridgeEngine{d}, d.config.Logger)
	if d.routerError = overlay.CheckRequirements(); d.routerError == nil {
		d.background.Go(func() { d.router.Run(d.ctx) })
	}
}

// GetEndpointConsumer returns the router of the containers, or nil if this worker cannot have one.
func (d *Driver) GetEndpointConsumer() discovery.Consumer {
	if d.routerError != nil {
		d.config.Logger.Warn("service networks are unavailable; containers without networks share the engine's default bridge", "error", d.routerError)
		return nil
	}
	return d.router
}

// planAttachment returns nil for a task that stays outside the overlay.
func (d *Driver) planAttachment(request driver.Task) (*overlay.Attachment, error) {
	spec, err := request.Spec, d.routerError
	if err == nil && request.Address == 0 {
		err = errors.New("the worker's subnet has no free address")
	}
	if err != nil {
		if len(spec.Networks) == 0 && !slices.ContainsFunc(spec.Ports, func(port *api.Port) bool { return port.Ingress != 0 }) {
			err = nil
		}
		return nil, err
	}
	attachment := &overlay.Attachment{
		Address: overlay.ConvertAddress(request.Address), IsInternal: len(spec.Networks) > 0, HasOwnDNSServers: len(spec.GetContainer().GetDnsServers()) > 0,
	}
	for _, attached := range spec.Networks {
		attachment.Networks, attachment.IsInternal = append(attachment.Networks, attached.Name), attachment.IsInternal && attached.Internal
	}
	return attachment, nil
}

// attachTask connects the container in options to the worker's bridge. The router adds t to the packet filter and the
// resolver while the engine creates the container.
func (d *Driver) attachTask(ctx context.Context, t *task, options *client.ContainerCreateOptions) error {
	if t.Attachment == nil {
		return nil
	}
	subnet, host := overlay.GetSubnet(t.Attachment.Address), options.HostConfig
	host.NetworkMode, host.DNS = container.NetworkMode(subnet.GetName()), append([]netip.Addr{subnet.GetGateway()}, host.DNS...)
	options.NetworkingConfig = &network.NetworkingConfig{EndpointsConfig: map[string]*network.EndpointSettings{
		subnet.GetName(): {IPAMConfig: &network.EndpointIPAMConfig{IPv4Address: t.Attachment.Address}},
	}}
	// The packet filter identifies a task by its source address, which a raw socket can choose.
	if !slices.ContainsFunc(host.CapAdd, func(name string) bool {
		return slices.Contains([]string{"ALL", "NET_RAW", "CAP_NET_RAW"}, strings.ToUpper(name))
	}) {
		host.CapDrop = append(slices.Clip(host.CapDrop), "NET_RAW")
	}
	d.router.AddTask(t.ID, t.Attachment)
	return d.router.WaitForBridge(ctx, subnet)
}

// bridgeEngine implements overlay.Engine.
type bridgeEngine struct{ *Driver }

// findBridge fails if the subnet's network is another worker's.
func (e bridgeEngine) findBridge(ctx context.Context, subnet overlay.Subnet) (exists bool, _ error) {
	inspected, err := e.engine.NetworkInspect(ctx, subnet.GetName(), client.NetworkInspectOptions{})
	if err == nil && inspected.Network.Labels[ownerLabel] != e.owner {
		return false, fmt.Errorf("network %s belongs to another worker: %w", subnet.GetName(), errdefs.ErrAlreadyExists)
	}
	return err == nil, ignoreNotFound(err)
}

func (e bridgeEngine) EnsureBridge(ctx context.Context, subnet overlay.Subnet) error {
	if exists, err := e.findBridge(ctx, subnet); exists || err != nil {
		return err
	}
	_, err := e.engine.NetworkCreate(ctx, subnet.GetName(), client.NetworkCreateOptions{
		Driver: "bridge", EnableIPv6: new(false), Labels: map[string]string{ownerLabel: e.owner},
		IPAM: &network.IPAM{Config: []network.IPAMConfig{{Subnet: subnet.Prefix, Gateway: subnet.GetGateway()}}},
		Options: map[string]string{
			"com.docker.network.bridge.name":                    subnet.GetName(),
			"com.docker.network.bridge.enable_icc":              "false",
			"com.docker.network.bridge.enable_ip_masquerade":    "false",
			"com.docker.network.bridge.trusted_host_interfaces": subnet.GetTunnelName(),
			"com.docker.network.driver.mtu":                     strconv.Itoa(overlay.MTU),
		},
	})
	return err
}

func (e bridgeEngine) RemoveBridge(ctx context.Context, subnet overlay.Subnet) error {
	exists, err := e.findBridge(ctx, subnet)
	if exists {
		_, err = e.engine.NetworkRemove(ctx, subnet.GetName(), client.NetworkRemoveOptions{})
	} else if errdefs.IsAlreadyExists(err) {
		return nil
	}
	return err
}
