package overlay

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/peering"
)

// transport is how packets travel to a peer.
type transport int

const (
	// noTransport applies while one of two workers has no certified key, in a cluster that requires WireGuard.
	noTransport transport = iota
	wireGuardTransport
	vxlanTransport
	// level2Transport is VXLAN below feature level 3, where workers have no tunnel keys. Only one worker of a machine can receive it.
	level2Transport
	transportCount
)

// peer is another container worker.
type peer struct {
	route   *workerpb.DirectoryRoute
	subnets []netip.Prefix
	// address is invalid while the peer's host name is not resolved.
	address         netip.Addr
	isOnThisMachine bool

	// confirmedSubnet is the last value of subnets[0] from which the peer has responded to a probe.
	confirmedSubnet netip.Prefix
	// reportedTunnel is the setting in the peer's last response since its transport has changed. Unlike probeState, it outlasts the probes.
	reportedTunnel api.TunnelKind
	// usedPreviousTunnelAt is the time of the last response, if that says that the peer sends to this worker on the previous tunnel.
	usedPreviousTunnelAt time.Time

	transportState
	probeState
}

func (p *peer) usesVXLAN() bool { return p.uses(vxlanTransport) || p.uses(level2Transport) }

// mayLackCurrentRange reports whether the peer has yet to show that it knows of the last change of the address range.
func (p *peer) mayLackCurrentRange() bool {
	return len(p.subnets) > 1 && p.confirmedSubnet != p.subnets[0]
}

// getTunnelPort returns the UDP port of the peer's machine to which this worker sends.
func (p *peer) getTunnelPort() int {
	if p.sendTransport == wireGuardTransport {
		return int(p.route.Tunnel.GetPort())
	}
	return VXLANPort
}

// getNextHop returns the address that stands for the peer's VXLAN device.
func (p *peer) getNextHop() netip.Addr { return p.subnets[0].Addr() }

// listSubnets returns the subnets of route, which may be nil. The current one is first.
func listSubnets(route *workerpb.DirectoryRoute) (subnets []netip.Prefix) {
	for _, address := range []uint32{route.GetSubnet(), route.GetPreviousSubnet()} {
		if address != 0 {
			subnets = append(subnets, getSubnet(ConvertAddress(address)))
		}
	}
	return subnets
}

// peerSet holds the certified routes: those of all container workers, or those of a peering.Table.
type peerSet struct {
	site    *site
	lookups *hostLookups
	// adoptedTransports is the result of loadTransports, until the first routes are applied.
	adoptedTransports map[string]transportState

	routesHash certificate.Hash
	settings   *api.NetworkSettings
	// own is nil until the directory lists this worker. ownKey is its identity, not its WireGuard key.
	own    *workerpb.DirectoryRoute
	ownKey certificate.PublicKey
	// ownAddress is the result for own.Address. sourceAddress is the same if this machine has that address.
	ownAddress, sourceAddress netip.Addr
	// ordered starts after this worker's subnet, so that the workers' samples differ.
	ordered  []*peer
	bySubnet map[netip.Prefix]*peer

	// With routes on demand, sample is probed besides the peers in use, and has been for sampleRoundCount rounds. checkReachability
	// sets reachability, which decides on the next sample.
	sample           []peering.WorkerID
	sampleRoundCount int
	reachability     peering.Reachability

	// recentSenders is the result of peering.Table.ListRecentSenders while a transport changes.
	recentSenders map[peering.WorkerID]bool
	// defersAcknowledgement is the result of hasSenderOnPreviousTunnel after the last write of the router.
	defersAcknowledgement bool

	// needsRefresh is set if routes are new, and refreshAt, unless zero, is when a transport changes.
	needsRefresh bool
	refreshAt    time.Time
	// hasChanged is set until the tunnels and routes have been written.
	hasChanged bool
}

func newPeerSet(s *site) *peerSet {
	return &peerSet{site: s, lookups: newHostLookups(s.getPath("hosts.json")), adoptedTransports: loadTransports(s.getPath(transportsFileName))}
}

// applyRoutes takes the content of routesSelection. With routes on demand that has no routes, and setRoutes follows.
func (ps *peerSet) applyRoutes(workerKey certificate.PublicKey, groups *directory.Node) {
	ps.ownKey = workerKey
	if groups.GetHash() == ps.routesHash {
		return
	}
	ps.routesHash = groups.GetHash()
	var routes []*workerpb.DirectoryRoute
	for leaf := range groups.ListLeaves() {
		var group workerpb.DirectoryRoutes
		if group.UnmarshalVT(leaf.Value) == nil {
			ps.settings, routes = group.Settings, append(routes, group.Routes...)
		}
	}
	if !ps.isOnDemand() {
		ps.setRoutes(routes)
	}
}

func (ps *peerSet) isOnDemand() bool { return ps.settings.GetHasRoutesOnDemand() }

// setRoutes replaces the peers and the worker's own route.
func (ps *peerSet) setRoutes(routes []*workerpb.DirectoryRoute) {
	previousPeers := map[string]*peer{}
	for _, p := range ps.ordered {
		previousPeers[string(p.route.KeyPrefix)] = p
	}
	previousOwn, previousCount := ps.own, len(ps.ordered)
	ps.own, ps.ordered, ps.bySubnet, ps.needsRefresh = nil, nil, map[netip.Prefix]*peer{}, true
	byPrefix := map[string]*workerpb.DirectoryRoute{}
	for _, route := range routes {
		// Below feature level 4, a key with a copied prefix can enrol. It gets no tunnel, which needs its private key.
		if other := byPrefix[string(route.KeyPrefix)]; other == nil || (other.Tunnel == nil && route.Tunnel != nil) {
			byPrefix[string(route.KeyPrefix)] = route
		}
	}
	for prefix, route := range byPrefix {
		if keyPrefix, _ := directory.DecodeRouteID(route.KeyPrefix); bytes.Equal(keyPrefix, ps.ownKey[:directory.KeyPrefixLength]) {
			ps.own = route
		} else if keyPrefix != nil && route.Subnet != 0 {
			added := &peer{transportState: ps.adoptedTransports[hex.EncodeToString(route.KeyPrefix)]}
			ps.addPeer(cmp.Or(previousPeers[prefix], added), route)
		}
	}
	ps.adoptedTransports = nil
	ownSubnet := ps.own.GetSubnet()
	slices.SortFunc(
		ps.ordered,
		func(a, b *peer) int { return cmp.Compare(a.route.Subnet-ownSubnet, b.route.Subnet-ownSubnet) },
	)
	ps.hasChanged = ps.hasChanged || len(ps.ordered) != previousCount || !haveSamePath(previousOwn, ps.own)
}

// findPreviousGateway returns this worker's gateway in the previous address range, if subnet is a peer's in that range. A
// peer whose agent is stopped accepts no source address of the current range.
func (ps *peerSet) findPreviousGateway(subnet netip.Prefix) (_ netip.Addr, found bool) {
	own, p := listSubnets(ps.own), ps.bySubnet[subnet]
	if len(own) < 2 || p == nil || subnet == p.subnets[0] {
		return netip.Addr{}, false
	}
	return getGateway(own[1]), true
}

// haveSamePath compares two routes, which may be nil, except for what the kernel does not need.
func haveSamePath(a, b *workerpb.DirectoryRoute) bool {
	return a.GetSubnet() == b.GetSubnet() && a.GetPreviousSubnet() == b.GetPreviousSubnet() &&
		a.GetTunnel().EqualVT(b.GetTunnel())
}

func (ps *peerSet) addPeer(p *peer, route *workerpb.DirectoryRoute) {
	ps.hasChanged = ps.hasChanged || !haveSamePath(p.route, route)
	p.route, p.subnets = route, listSubnets(route)
	ps.ordered = append(ps.ordered, p)
	for _, subnet := range p.subnets {
		ps.bySubnet[subnet] = p
	}
}

// refresh derives the address and the transport of each peer, if either may have changed.
func (ps *peerSet) refresh(now time.Time) {
	isDue := !ps.refreshAt.IsZero() && !now.Before(ps.refreshAt)
	if !ps.lookups.takeChange() && !ps.needsRefresh && !isDue {
		return
	}
	ps.needsRefresh, ps.refreshAt = false, time.Time{}
	localAddresses := listLocalAddresses()
	isLocal := func(address netip.Addr) bool { return address.IsLoopback() || localAddresses[address] }
	hosts := map[string]bool{}
	if len(ps.ordered) > 0 {
		hosts[ps.own.GetAddress()] = false
	}
	for _, p := range ps.ordered {
		hosts[p.route.Address] = hosts[p.route.Address] || p.usesVXLAN()
	}
	ps.lookups.setHosts(hosts)

	ps.ownAddress = ps.lookups.getAddress(ps.own.GetAddress())
	sourceAddress := netip.Addr{}
	if localAddresses[ps.ownAddress] && !ps.ownAddress.IsLoopback() {
		sourceAddress = ps.ownAddress
	}
	ps.hasChanged, ps.sourceAddress = ps.hasChanged || sourceAddress != ps.sourceAddress, sourceAddress
	for _, p := range ps.ordered {
		address := ps.lookups.getAddress(p.route.Address)
		ps.hasChanged = ps.hasChanged || address != p.address
		p.address, p.isOnThisMachine = address, isLocal(address)
		ps.refreshTransport(p, now)
	}
}

func listLocalAddresses() map[netip.Addr]bool {
	// After a failure, every peer counts as remote, which is right for all but a development cluster.
	addresses, _ := netlink.AddrList(nil, netlink.FAMILY_V4)
	isLocal := map[netip.Addr]bool{}
	for _, address := range addresses {
		isLocal[convertIP(address.IP)] = true
	}
	return isLocal
}

func (ps *peerSet) selectTransport(p *peer) transport {
	hasKeys := ps.own.GetTunnel() != nil && p.route.Tunnel != nil
	switch kind := ps.settings.GetTunnel(); {
	case hasKeys && p.isOnThisMachine:
		// Between two VXLAN devices of one machine, a packet keeps the route of the sender's router.
		return wireGuardTransport
	case kind == api.TunnelKind_TUNNEL_KIND_VXLAN:
		return vxlanTransport
	case hasKeys:
		return wireGuardTransport
	case kind != api.TunnelKind_TUNNEL_KIND_UNSPECIFIED:
		return noTransport
	case p.isOnThisMachine:
		return vxlanTransport
	}
	return level2Transport
}

// findLinkMTU returns the MTU of the route to the first peer on another machine, or else that of the default route.
func (ps *peerSet) findLinkMTU() int {
	// No packet goes to this address, which is reserved for documentation.
	destination := net.IPv4(192, 0, 2, 1)
	if index := slices.IndexFunc(
		ps.ordered,
		func(p *peer) bool { return p.address.IsValid() && !p.isOnThisMachine },
	); index >= 0 {
		destination = ps.ordered[index].address.AsSlice()
	}
	routes, err := netlink.RouteGet(destination)
	if err != nil || len(routes) == 0 {
		return int(ps.site.linkMTU.Load())
	}
	link, err := netlink.LinkByIndex(routes[0].LinkIndex)
	if err != nil {
		return int(ps.site.linkMTU.Load())
	}
	return min(cmp.Or(routes[0].MTU, link.Attrs().MTU), maxLinkMTU)
}

// findOwnerOfTunnelKey returns the peer because of which the cluster ignores this worker's WireGuard key, or nil.
func (ps *peerSet) findOwnerOfTunnelKey() *peer {
	if ps.settings.GetTunnel() != api.TunnelKind_TUNNEL_KIND_WIREGUARD {
		return nil
	}
	key := ps.site.privateKey.PublicKey()
	for _, p := range ps.ordered {
		if bytes.Equal(p.route.Tunnel.GetPublicKey(), key[:]) {
			return p
		}
	}
	return nil
}

// checkAddresses returns what is wrong with this worker's own address or key. ownRanges holds addresses that tasks cannot
// use for anything outside the cluster.
func (ps *peerSet) checkAddresses(ownRanges []netip.Prefix) (api.ProblemScope, error) {
	if owner := ps.findOwnerOfTunnelKey(); owner != nil {
		return api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS,
			fmt.Errorf("delete containers/wireguard.key and restart the agent: the worker at %s has the same key", owner.route.Address)
	}
	host := ps.own.GetAddress()
	if len(ps.ordered) > 0 && ps.lookups.hasFailed(host) {
		return api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS,
			fmt.Errorf(
				"the worker's address %q does not resolve to an IPv4 address; restart it with --address IP",
				host,
			)
	}
	isInRange := func(prefix netip.Prefix) bool { return prefix.Contains(ps.ownAddress) }
	if ps.ownAddress.IsValid() &&
		(slices.ContainsFunc(ownRanges, isInRange) || ps.bySubnet[getSubnet(ps.ownAddress)] != nil) {
		return api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED,
			fmt.Errorf(
				"tasks cannot reach %s, which is in their own address range; see `quorate network update`",
				ps.ownAddress,
			)
	}
	return api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED, nil
}
