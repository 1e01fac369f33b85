package docker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/network"
	"github.com/moby/moby/client"
	"github.com/samber/lo"
)

// A container that cannot be attached to the router uses a bridge of the engine on which containers do not reach each other. The
// engine's default bridge would let it reach the tasks of other tenants, and every other container there.

const (
	// isolatedBridgeLabel marks such a bridge. The workers of an engine share one, because the engine has addresses for few.
	isolatedBridgeLabel = "quorate.isolated"
	// interContainerOption is the option of the engine's bridge driver that permits traffic between the containers of a bridge.
	interContainerOption = "com.docker.network.bridge.enable_icc"
	masqueradeOption     = "com.docker.network.bridge.enable_ip_masquerade"
	// isolatedBridgePrefixLength gives a bridge more addresses than the 1,023 ports that Linux permits.
	isolatedBridgePrefixLength = 20
)

// isolatedBridgeRange is reserved for benchmarks (RFC 2544). The engine's built-in pools are private ranges that a site may route, and
// --bip keeps only the default bridge out of them.
var isolatedBridgeRange = netip.MustParsePrefix("198.18.0.0/15")

// inheritedBridgeOptions hold the engine's --mtu, --ip and --ip-masq, which it applies only to its default bridge.
var inheritedBridgeOptions = []string{
	"com.docker.network.driver.mtu", "com.docker.network.bridge.host_binding_ipv4", masqueradeOption,
}

// isolatedBridgeMutex keeps concurrent preparations from creating a bridge each.
var isolatedBridgeMutex sync.Mutex

// attachToIsolatedBridge sets the network of a container without an attachment, unless that is the host's. It looks the bridge up
// each time, because `docker network prune` removes an unused one.
func (d *Driver) attachToIsolatedBridge(ctx context.Context, t *task, host *container.HostConfig) error {
	if host.NetworkMode.IsHost() {
		return nil
	}
	bridge, err := d.ensureIsolatedBridge(ctx)
	if err != nil {
		return fmt.Errorf("the worker has no service networks, and the engine cannot isolate the container on a bridge: %s", describeEngineError(err))
	}
	if host.NetworkMode = container.NetworkMode(bridge.Name); t.command == nil {
		return d.requireEngineFirewall(ctx, t, errors.New("it has no gate"))
	}
	// Only the engine knows a subnet from its address pools.
	inspected, err := d.getEngine().NetworkInspect(ctx, bridge.ID, client.NetworkInspectOptions{})
	t.command.isolatedBridge = &inspected.Network.Network
	return err
}

func (d *Driver) ensureIsolatedBridge(ctx context.Context) (network.Network, error) {
	isolatedBridgeMutex.Lock()
	defer isolatedBridgeMutex.Unlock()
	listed, err := d.getEngine().NetworkList(ctx, client.NetworkListOptions{})
	if err != nil {
		return network.Network{}, err
	}
	options := map[string]string{interContainerOption: "false"}
	for _, bridge := range listed.Items {
		if bridge.Name == network.NetworkBridge {
			maps.Copy(options, lo.PickByKeys(bridge.Options, inheritedBridgeOptions))
		}
	}
	for _, bridge := range listed.Items {
		hasOptions := maps.Equal(lo.PickByKeys(bridge.Options, append(lo.Keys(options), inheritedBridgeOptions...)), options)
		if bridge.Labels[isolatedBridgeLabel] != "" && hasOptions {
			return bridge.Network, nil
		}
	}
	addressing, err := d.selectBridgeAddressing(ctx, listed.Items)
	if err != nil {
		return network.Network{}, err
	}
	// The options of a network are immutable, so other settings of the engine need another bridge. Engines before 25 accept two networks
	// with one name, which is then ambiguous.
	name := fmt.Sprintf("quorate-isolated-%s-%08x", d.owner, crc32.ChecksumIEEE(fmt.Append(nil, options)))
	created, err := d.getEngine().NetworkCreate(ctx, name, client.NetworkCreateOptions{
		Driver: "bridge", Options: options, IPAM: addressing, Labels: map[string]string{isolatedBridgeLabel: "true"},
	})
	return network.Network{ID: created.ID, Name: name, Options: options}, err
}

// selectBridgeAddressing returns nil if the engine has configured address pools. Otherwise it returns the first subnet of isolatedBridgeRange
// that neither networks nor the machine's interfaces use.
func (d *Driver) selectBridgeAddressing(ctx context.Context, networks []network.Summary) (*network.IPAM, error) {
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil || len(engine.Info.DefaultAddressPools) > 0 {
		return nil, err
	}
	interfaceAddresses, err := net.InterfaceAddrs()
	if err != nil {
		return nil, err
	}
	var usedPrefixes []netip.Prefix
	for _, address := range interfaceAddresses {
		// An invalid prefix overlaps nothing.
		prefix, _ := netip.ParsePrefix(address.String())
		usedPrefixes = append(usedPrefixes, prefix)
	}
	for _, existing := range networks {
		for _, config := range existing.IPAM.Config {
			usedPrefixes = append(usedPrefixes, config.Subnet)
		}
	}
	for address := isolatedBridgeRange.Addr().As4(); isolatedBridgeRange.Contains(netip.AddrFrom4(address)); {
		if subnet := netip.PrefixFrom(netip.AddrFrom4(address), isolatedBridgePrefixLength); !slices.ContainsFunc(usedPrefixes, subnet.Overlaps) {
			return &network.IPAM{Config: []network.IPAMConfig{{Subnet: subnet}}}, nil
		}
		binary.BigEndian.PutUint32(address[:], binary.BigEndian.Uint32(address[:])+1<<(32-isolatedBridgePrefixLength))
	}
	return nil, fmt.Errorf("the range %s is in use; set default-address-pools in the engine's configuration", isolatedBridgeRange)
}
