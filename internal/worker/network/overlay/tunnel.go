package overlay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/nftables"
	"github.com/quorate/quorate/internal/worker/network/wireguard"
)

// tunnels keeps one device in the router for each transport that a peer uses. Their UDP sockets are on the host.
type tunnels struct {
	site      *site
	wireGuard *wireguard.Device
	// links holds the devices that exist.
	links [transportCount]netlink.Link
	// isWireGuardCurrent is set while the device has the peers.
	isWireGuardCurrent bool
}

func newTunnels(s *site) *tunnels {
	return &tunnels{site: s, wireGuard: &wireguard.Device{
		Name: s.getWireGuardName(), Directory: s.getPath(""), PrivateKey: s.privateKey, Port: s.getWireGuardPort(),
	}}
}

func (t *tunnels) getLinkName(kind transport) string {
	return [transportCount]string{wireGuardTransport: t.wireGuard.Name, vxlanTransport: vxlanName, level2Transport: level2VXLANName}[kind]
}

// listUsedTransports returns the transports that need a device.
func (ps *peerSet) listUsedTransports() (isUsed [transportCount]bool) {
	for _, p := range ps.ordered {
		for kind := range transportCount {
			isUsed[kind] = isUsed[kind] || p.uses(kind)
		}
	}
	// A peer addresses a VXLAN device by this worker's route.
	isUsed[vxlanTransport], isUsed[level2Transport] = isUsed[vxlanTransport] &&
		ps.own != nil, isUsed[level2Transport] &&
		ps.own != nil
	return isUsed
}

func (t *tunnels) update(ctx context.Context, peers *peerSet, hasNewPeers bool) error {
	t.isWireGuardCurrent = t.isWireGuardCurrent && !hasNewPeers
	isUsed := peers.listUsedTransports()
	var errs []error
	for kind := wireGuardTransport; kind < transportCount; kind++ {
		link, err := findLink(t.site.links, t.getLinkName(kind))
		switch {
		case err != nil:
		case !isUsed[kind] && link != nil:
			link, err = nil, t.removeLink(ctx, kind)
		case !isUsed[kind]:
		case kind == wireGuardTransport:
			link, err = t.ensureWireGuard(ctx, link, peers)
		default:
			link, err = t.ensureVXLAN(link, kind, peers)
		}
		if link != nil && err == nil {
			// All transports have one MTU, so that a change of transport affects no connection.
			err = activateLink(t.site.links, link, wireguard.GetMTU(int(t.site.linkMTU.Load())))
		}
		if err != nil && link != nil && link.Attrs().RawFlags&unix.IFF_UP == 0 {
			link = nil
		}
		t.links[kind], errs = link, append(errs, err)
	}
	return errors.Join(errs...)
}

func (t *tunnels) removeLink(ctx context.Context, kind transport) error {
	err := deleteLink(t.site.links, t.getLinkName(kind))
	if kind == wireGuardTransport {
		t.isWireGuardCurrent = false
		err = errors.Join(err, t.wireGuard.StopProcess(ctx))
	}
	return err
}

func (t *tunnels) remove(ctx context.Context) error {
	return errors.Join(
		t.removeLink(ctx, wireGuardTransport),
		t.removeLink(ctx, vxlanTransport),
		t.removeLink(ctx, level2Transport),
	)
}

func (t *tunnels) ensureWireGuard(ctx context.Context, link netlink.Link, peers *peerSet) (_ netlink.Link, err error) {
	if !t.wireGuard.IsIntact(link) {
		err = t.removeLink(ctx, wireGuardTransport)
		if err == nil {
			err = t.wireGuard.Create(ctx, t.site.router)
		}
		if err == nil {
			link, err = t.site.links.LinkByName(t.wireGuard.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("create the WireGuard device: %w", err)
		}
	}
	var resetKeys []wireguard.Key
	for _, p := range peers.ordered {
		if key, hasKey := getPublicKey(p.route); p.needsReset && hasKey {
			resetKeys = append(resetKeys, key)
		}
		p.needsReset = false
	}
	if t.isWireGuardCurrent && len(resetKeys) == 0 {
		return link, nil
	}
	// Every peer is configured in advance, because a handshake of an unknown one is dropped, and repeated only after 5
	// s.
	configs := map[wireguard.Key]wireguard.Peer{}
	for _, p := range peers.ordered {
		if key, hasKey := getPublicKey(p.route); hasKey {
			configs[key] = wireguard.Peer{
				Subnets:  p.subnets,
				Endpoint: netip.AddrPortFrom(p.address, uint16(p.route.Tunnel.Port)),
			}
		}
	}
	err = t.wireGuard.SetPeers(t.site.router, configs, resetKeys)
	t.isWireGuardCurrent = err == nil
	return link, err
}

func getPublicKey(route *workerpb.DirectoryRoute) (key wireguard.Key, hasKey bool) {
	length := copy(key[:], route.Tunnel.GetPublicKey())
	return key, length == len(key)
}

// getVXLANIdentity returns the network identifier and the MAC address of a worker's device for kind.
func getVXLANIdentity(kind transport, route *workerpb.DirectoryRoute) (int, net.HardwareAddr) {
	const level2ID = 1
	if kind == level2Transport {
		return level2ID, makeMAC(macOfLevel2Tunnel, ConvertAddress(route.Subnet).AsSlice())
	}
	// The identifier tells apart the workers of a machine, which share the port.
	key, index := directory.DecodeRouteID(route.KeyPrefix)
	mac := makeMAC(macOfTunnel, key)
	if index != nil {
		mac = makeMAC(macOfIndexedTunnel, index)
	}
	return max(int(key[0])<<16|int(key[1])<<8|int(key[2]), level2ID+1), mac
}

// addVXLANSenders adds the MAC address of each peer that gets a forwarding entry.
func addVXLANSenders(elements elementMap, peers *peerSet) {
	for kind, set := range map[transport]string{vxlanTransport: "vxlan_senders", level2Transport: "level2_vxlan_senders"} {
		for _, p := range peers.ordered {
			if p.needsForwardingEntry(kind) {
				_, mac := getVXLANIdentity(kind, p.route)
				elements[nftables.Element{Set: set, Key: mac.String()}] = ""
			}
		}
	}
}

func (p *peer) needsForwardingEntry(kind transport) bool { return p.uses(kind) && p.address.IsValid() }

// ensureVXLAN replaces the device if the worker's address has changed, since peers accept only that source address.
func (t *tunnels) ensureVXLAN(link netlink.Link, kind transport, peers *peerSet) (netlink.Link, error) {
	id, mac := getVXLANIdentity(kind, peers.own)
	existing, _ := link.(*netlink.Vxlan)
	// Until the worker's own host name is resolved, an adopted device keeps its address.
	hasSource := existing != nil && (convertIP(existing.SrcAddr) == peers.sourceAddress || !peers.ownAddress.IsValid())
	if hasSource && existing.VxlanId == id && bytes.Equal(existing.HardwareAddr, mac) && existing.Learning {
		return link, nil
	}
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.HardwareAddr, attributes.Namespace = t.getLinkName(
		kind,
	), mac, netlink.NsFd(
		t.site.router.Fd(),
	)
	err := deleteLink(t.site.links, attributes.Name)
	if err == nil {
		// With Learning, the kernel drops a frame whose source MAC address has a permanent forwarding entry for another
		// machine than the sender. Unlike the host's table, that outlasts a flush of the ruleset. No learned entry is used.
		err = hostLinks.LinkAdd(&netlink.Vxlan{
			LinkAttrs: attributes, VxlanId: id, Port: VXLANPort, SrcAddr: peers.sourceAddress.AsSlice(), UDPCSum: true,
			Learning: true, Age: learnedEntrySeconds, Limit: maxForwardingEntries,
		})
	}
	if err != nil {
		return nil, fmt.Errorf("create a VXLAN device on UDP port %d: %w", VXLANPort, err)
	}
	return t.site.links.LinkByName(attributes.Name)
}

// writeVXLANPeers gives each peer a neighbor entry from its next hop to its MAC address, and a forwarding entry from
// there to its machine.
func (t *tunnels) writeVXLANPeers(peers *peerSet) error {
	var errs []error
	for _, kind := range []transport{vxlanTransport, level2Transport} {
		if t.links[kind] == nil {
			continue
		}
		index := t.links[kind].Attrs().Index
		var neighbors, forwardings []netlink.Neigh
		for _, p := range peers.ordered {
			if !p.needsForwardingEntry(kind) {
				continue
			}
			id, mac := getVXLANIdentity(kind, p.route)
			entry := netlink.Neigh{
				LinkIndex:    index,
				State:        netlink.NUD_PERMANENT,
				HardwareAddr: mac,
				IP:           p.getNextHop().AsSlice(),
			}
			neighbors = append(neighbors, entry)
			entry.IP, entry.Family, entry.Flags, entry.VNI = p.address.AsSlice(), unix.AF_BRIDGE, netlink.NTF_SELF, id
			forwardings = append(forwardings, entry)
		}
		errs = append(
			errs,
			t.writeNeighbors(index, unix.AF_BRIDGE, forwardings),
			t.writeNeighbors(index, unix.AF_INET, neighbors),
		)
	}
	return errors.Join(errs...)
}

// writeNeighbors makes expected the permanent entries of a link.
func (t *tunnels) writeNeighbors(linkIndex, family int, expected []netlink.Neigh) error {
	getKey := func(entry netlink.Neigh) string { return string(entry.HardwareAddr) + string(entry.IP.To4()) }
	missing := map[string]netlink.Neigh{}
	for _, entry := range expected {
		missing[getKey(entry)] = entry
	}
	existing, err := acceptPartialDump(t.site.links.NeighList(linkIndex, family))
	errs := []error{err}
	for _, entry := range existing {
		_, isExpected := missing[getKey(entry)]
		switch {
		case entry.State&netlink.NUD_PERMANENT == 0:
		case isExpected:
			delete(missing, getKey(entry))
		default:
			errs = append(errs, t.site.links.NeighDel(&entry))
		}
	}
	for _, entry := range missing {
		errs = append(errs, t.site.links.NeighSet(&entry))
	}
	return errors.Join(errs...)
}
