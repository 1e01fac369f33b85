package overlay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// tunnel is the VXLAN device of a worker. For each peer it has a route to the peer's subnet through that subnet's first
// address, a neighbor entry from there to the peer's MAC address, and a forwarding entry from there to the peer's
// machine. It learns nothing from packets.
type tunnel struct {
	subnet Subnet
	// link is nil until a worker on another machine needs it.
	link netlink.Link
	// source is the worker's own address, if this machine has it.
	source netip.Addr
	// adoptedPeers is what the kernel had at first, and peers what has been written since. Both are nil before the
	// first plan.
	adoptedPeers, peers map[Subnet]netip.Addr
	localAddresses      map[netip.Addr]bool
}

// findLink returns nil if the device does not exist.
func findLink(name string) (netlink.Link, error) {
	link, err := netlink.LinkByName(name)
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		err = nil
	}
	return link, err
}

func removeTunnel(subnet Subnet) error {
	link, err := findLink(subnet.GetTunnelName())
	if link == nil {
		return err
	}
	return netlink.LinkDel(link)
}

func convertIP(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip.To4())
	return address
}

func (t *tunnel) readKernel() (err error) {
	t.adoptedPeers, t.peers, t.localAddresses = map[Subnet]netip.Addr{}, map[Subnet]netip.Addr{}, map[netip.Addr]bool{}
	addresses, addressErr := repeatInterruptedDump(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_V4) })
	for _, address := range addresses {
		t.localAddresses[convertIP(address.IP)] = true
	}
	var entries []netlink.Neigh
	if t.link, err = findLink(t.subnet.GetTunnelName()); t.link != nil {
		entries, err = netlink.NeighList(t.link.Attrs().Index, unix.AF_BRIDGE)
	}
	for _, entry := range entries {
		t.adoptedPeers[GetSubnet(convertIP(net.IP(entry.HardwareAddr[2:])))] = convertIP(entry.IP)
	}
	return cmp.Or(addressErr, err)
}

// planPeers returns the address of each worker on another machine. One whose host name is not resolved keeps its last
// address.
func (t *tunnel) planPeers(in *inputs) (map[Subnet]netip.Addr, error) {
	if t.peers == nil {
		if err := t.readKernel(); err != nil {
			return nil, fmt.Errorf("read the tunnel's state: %w", err)
		}
	}
	peers := map[Subnet]netip.Addr{}
	t.source = netip.Addr{}
	for _, route := range listRoutes(in.view) {
		subnet := GetSubnet(ConvertAddress(route.Subnet))
		literal, _ := netip.ParseAddr(route.Address)
		switch address := cmp.Or(literal, in.hostAddresses[route.Address], t.adoptedPeers[subnet]); {
		case !address.Is4() || !address.IsGlobalUnicast() || taskRange.Contains(address):
		case subnet == t.subnet && t.localAddresses[address]:
			t.source = address
		case subnet != t.subnet && !t.localAddresses[address]:
			peers[subnet] = address
		}
	}
	return peers, nil
}

// ensureLink creates the device, or replaces it if the worker's address has changed. Peers accept only that source
// address.
func (t *tunnel) ensureLink() error {
	if existing, _ := t.link.(*netlink.Vxlan); existing == nil || convertIP(existing.SrcAddr) != t.source {
		attributes := netlink.NewLinkAttrs()
		attributes.Name, attributes.MTU, attributes.HardwareAddr = t.subnet.GetTunnelName(), MTU, t.subnet.getTunnelMAC()
		t.link = &netlink.Vxlan{LinkAttrs: attributes, VxlanId: 1, Port: TunnelPort, SrcAddr: t.source.AsSlice(), UDPCSum: true}
		clear(t.peers)
		if err := errors.Join(removeTunnel(t.subnet), netlink.LinkAdd(t.link)); err != nil {
			return fmt.Errorf("create the VXLAN device on UDP port %d: %w", TunnelPort, err)
		}
	}
	return errors.Join(enableLoopbackRouting(t.subnet.GetTunnelName()), netlink.LinkSetUp(t.link))
}

func (t *tunnel) setPeers(peers map[Subnet]netip.Addr) (err error) {
	if len(peers) == 0 && t.link == nil {
		return nil
	}
	if err := t.ensureLink(); err != nil {
		return err
	}
	for _, written := range []map[Subnet]netip.Addr{t.adoptedPeers, t.peers} {
		for subnet, address := range written {
			if !peers[subnet].IsValid() {
				// These fail if the entry is already gone.
				forwarding, neighbor, route := t.describePeer(subnet, address)
				_ = errors.Join(netlink.RouteDel(route), netlink.NeighDel(neighbor), netlink.NeighDel(forwarding))
				delete(written, subnet)
			}
		}
	}
	for subnet, address := range peers {
		if t.peers[subnet] != address {
			forwarding, neighbor, route := t.describePeer(subnet, address)
			if peerErr := cmp.Or(netlink.NeighSet(forwarding), netlink.NeighSet(neighbor), netlink.RouteReplace(route)); peerErr != nil {
				err = fmt.Errorf("add the route to %s at %s: %w", subnet, address, peerErr)
			}
		}
	}
	t.peers = peers
	return err
}

func (t *tunnel) describePeer(subnet Subnet, address netip.Addr) (forwarding, neighbor *netlink.Neigh, _ *netlink.Route) {
	index, mac, nextHop := t.link.Attrs().Index, subnet.getTunnelMAC(), subnet.Addr().AsSlice()
	return &netlink.Neigh{LinkIndex: index, State: netlink.NUD_PERMANENT, HardwareAddr: mac, IP: address.AsSlice(), Family: unix.AF_BRIDGE, Flags: netlink.NTF_SELF},
		&netlink.Neigh{LinkIndex: index, State: netlink.NUD_PERMANENT, HardwareAddr: mac, IP: nextHop},
		&netlink.Route{LinkIndex: index, Dst: subnet.convertToIPNet(), Gw: nextHop, Src: t.subnet.GetGateway().AsSlice(), Flags: int(netlink.FLAG_ONLINK)}
}

// resolveHosts keeps inputs.hostAddresses current until ctx ends. It has its own goroutine, so that a slow DNS server
// delays no endpoint.
func (r *Router) resolveHosts(ctx context.Context) {
	for waitForSignal(ctx, r.routesChanged, resyncInterval) {
		r.mutex.Lock()
		view, previous := r.view, r.hostAddresses
		r.mutex.Unlock()
		var group errgroup.Group
		group.SetLimit(maxConcurrentLookups)
		var resolvedMutex sync.Mutex
		resolved := map[string]netip.Addr{}
		for _, route := range listRoutes(view) {
			if _, err := netip.ParseAddr(route.Address); err == nil {
				continue
			}
			group.Go(func() error {
				addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", route.Address)
				resolvedMutex.Lock()
				defer resolvedMutex.Unlock()
				if resolved[route.Address] = previous[route.Address]; err == nil {
					resolved[route.Address] = slices.MinFunc(addresses, netip.Addr.Compare).Unmap()
				}
				return err
			})
		}
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot resolve the address of a worker; give that worker an IP address with --address", "error", err)
		}
		if !maps.Equal(resolved, previous) {
			r.changeInputs(func() { r.hostAddresses = resolved })
		}
	}
}
