package overlay

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/network/namespace"
	"github.com/quorate/quorate/internal/worker/network/nftables"
	"github.com/quorate/quorate/internal/worker/network/resolver"
	"github.com/quorate/quorate/internal/worker/network/wireguard"
)

// uplink is the veth pair between the router and the host, with the host's part of the data path. It carries the
// traffic of published ports, and that of tasks to the outside. Traffic between tasks never passes the host's rules.
type uplink struct {
	site     *site
	flows    *flowCleaner
	table    *nftables.Table
	elements *entries[nftables.Element]
	rules    hostRules
	vxlanIDs string
	// introductions is the zero value in a full mesh.
	introductions introductionRule

	listeners     listeners
	procDirectory string
	// requested holds the ports that tasks publish, and served those that are translated on some address.
	requested, served map[Port]bool
	unserved          unservedPorts

	// testSocket has sent the last test packet. missedTestCount counts those since the last that has returned.
	testSocket      polledSocket
	missedTestCount int
	checkedAt       time.Time
	// conflict and checkErr are the results of the last check.
	conflict, checkErr error
}

// The owners of the elements of the host's table.
type (
	portsOwner   struct{}
	bridgesOwner struct{}
	vxlanOwner   struct{}
)

func newUplink(s *site, flows *flowCleaner) *uplink {
	u := &uplink{site: s, flows: flows, table: nftables.NewTable(s.getHostName(), true), listeners: loadListeners(s.getPath(listenersFileName))}
	u.procDirectory, u.unserved.changed = procfs.DefaultMountPoint, wait.NewSignal()
	u.elements = newEntries(u.table.SetElement)
	u.table.SetNamespace(s.host)
	return u
}

func (u *uplink) ensureLink() error {
	hostEnd, routerEnd, err := u.findLinks()
	if err == nil && (hostEnd == nil || routerEnd == nil) {
		attributes := netlink.NewLinkAttrs()
		// udev would replace a random address.
		attributes.Name, attributes.HardwareAddr = u.site.getHostName(), makeMAC(
			macOfRouter,
			u.site.getUplinkAddress(hostOffset).AsSlice(),
		)
		pair := netlink.NewVeth(attributes)
		pair.PeerName, pair.PeerNamespace = uplinkName, netlink.NsFd(u.site.router.Fd())
		err = errors.Join(
			deleteLink(hostLinks, attributes.Name),
			deleteLink(u.site.links, uplinkName),
			hostLinks.LinkAdd(pair),
		)
		if err == nil {
			hostEnd, routerEnd, err = u.findLinks()
		}
	}
	if err == nil && hostEnd != nil && routerEnd != nil {
		// With the MTU of the tunnel, no fragment from the host is too large for an announcement, on which dup sets the DF flag.
		mtu, address := wireguard.GetMTU(int(u.site.linkMTU.Load())), netip.PrefixFrom(
			u.site.getUplinkAddress(hostOffset),
			uplinkPrefixLength,
		)
		// The kernel adds this route with the address, but never restores it.
		prefixRoute := &netlink.Route{
			LinkIndex: hostEnd.Attrs().Index, Dst: convertPrefix(address.Masked()), Src: address.Addr().AsSlice(),
			Scope: netlink.SCOPE_LINK, Protocol: unix.RTPROT_KERNEL,
		}
		err = errors.Join(
			addAddress(hostLinks, hostEnd, address), activateLink(hostLinks, hostEnd, mtu),
			activateLink(u.site.links, routerEnd, mtu),
			ignoreExisting(hostLinks.RouteAdd(prefixRoute)))
	}
	if err != nil {
		return fmt.Errorf("set up the link %s: %w", u.site.getHostName(), err)
	}
	return nil
}

func (u *uplink) findLinks() (hostEnd, routerEnd netlink.Link, _ error) {
	hostEnd, hostErr := findLink(hostLinks, u.site.getHostName())
	routerEnd, routerErr := findLink(u.site.links, uplinkName)
	return hostEnd, routerEnd, errors.Join(hostErr, routerErr)
}

// setVXLANPeers accepts VXLAN only from the machines of the peers that use it.
func (u *uplink) setVXLANPeers(peers *peerSet) {
	var ids []int
	for kind, isUsed := range peers.listUsedTransports() {
		if isUsed && transport(kind) >= vxlanTransport {
			id, _ := getVXLANIdentity(transport(kind), peers.own)
			ids = append(ids, id)
		}
	}
	elements := elementMap{}
	for _, p := range peers.ordered {
		if p.usesVXLAN() && p.address.IsValid() {
			elements[nftables.Element{Set: "vxlan_peers", Key: p.address.String()}] = ""
		}
	}
	u.vxlanIDs = joinValues(ids)
	u.elements.replace(vxlanOwner{}, elements)
}

// setIntroducer passes introductions to the socket of i, if it has one.
func (u *uplink) setIntroducer(i *introducer) {
	u.introductions = introductionRule{}
	if port := i.getPort(); port != 0 {
		u.introductions = introductionRule{u.site.getWireGuardPort(), port, hex.EncodeToString(i.header[introductionPaddingBytes:])}
	}
}

// update writes the host's part. conflict describes a published port that a process of the machine holds.
func (u *uplink) update(ctx context.Context, plan *planner, isCheck bool) (conflict, _ error) {
	requested, hostPorts := maps.Clone(plan.balancers.ingressPorts), plan.listHostPorts()
	for port := range hostPorts {
		requested[port] = true
	}
	isCheck = isCheck && time.Since(u.checkedAt) >= hostCheckInterval
	if isCheck {
		u.checkedAt = time.Now()
		u.table.Check(ctx)
		u.checkErr = errors.Join(u.planBridges(), u.enableForwarding(), ensureForwardRule(ctx, u.site.getHostName()))
	}
	previouslyServed := u.served
	if isCheck || !maps.Equal(requested, u.requested) {
		u.requested = requested
		u.conflict = u.planPorts(plan, hostPorts)
	}
	rules := hostRules{
		Name: u.site.getHostName(), VXLANIDs: u.vxlanIDs, Introductions: u.introductions,
		Router: u.site.getUplinkAddress(routerOffset), Reflector: u.site.getUplinkAddress(reflectorOffset),
	}
	if rules != u.rules {
		text, err := formatRules("host.nft", rules)
		if err != nil {
			return u.conflict, err
		}
		u.rules = rules
		u.table.SetRules(text)
	}
	isReplaced, err := u.table.Write(ctx)
	if err != nil {
		return u.conflict, fmt.Errorf("write the host's nftables table: %w", err)
	}
	if isReplaced || !maps.Equal(u.served, previouslyServed) {
		u.flows.setServedPorts(u.served)
	}
	if isCheck {
		u.sendTestPacket()
	}
	// If packets pass, the failure of a check does not matter. A host without iptables, for example, needs no rule
	// there.
	if u.missedTestCount > maxMissedProbes {
		return u.conflict, cmp.Or(u.checkErr, fmt.Errorf(
			"the host's firewall drops the packets that are forwarded from and to the interface %s; allow them",
			u.site.getHostName(),
		))
	}
	return u.conflict, nil
}

// planPorts leaves each address on which a process of the machine listens to that process, so that a deploy cannot
// capture the traffic of sshd, a manager or a local registry.
func (u *uplink) planPorts(plan *planner, hostPorts map[Port]*localTask) (conflict error) {
	previous, now := maps.Clone(u.listeners), time.Now()
	if err := u.listeners.refresh(now); len(u.requested) > 0 {
		conflict = err
	}
	u.listeners.identifyOwners(previous, now, func() map[uint32]string { return u.site.hostTasks.findSocketServices(u.procDirectory) })
	u.listeners.trackEngineListeners(now, u.site.hostTasks.isEnginePort)
	u.listeners.saveFile(u.site.getPath(listenersFileName))
	elements, served := elementMap{}, maps.Clone(u.requested)
	var occupied, held []Port
	for listener, state := range u.listeners {
		if !u.requested[listener.port] {
			continue
		}
		if state.service != "" && state.seenAt.Before(now) {
			// A task's closed socket holds its port only against other services.
			if task := cmp.Or(hostPorts[listener.port], plan.findIngressTask(listener.port)); task != nil && task.Service == state.service {
				continue
			}
		}
		if listener.address.IsUnspecified() {
			delete(served, listener.port)
		} else {
			elements[nftables.Element{Set: "listeners", Key: listener.address.String() + " . " + listener.port.formatKey()}] = ""
		}
		switch {
		case listener.address.IsLoopback():
		case state.seenAt.Before(now):
			held = append(held, listener.port)
		default:
			occupied = append(occupied, listener.port)
		}
	}
	for _, reserved := range []Port{{true, VXLANPort}, {true, resolver.ProbePort}, {true, uint16(u.site.getWireGuardPort())}} {
		if served[reserved] {
			occupied = append(occupied, reserved)
			delete(served, reserved)
		}
	}
	for port := range served {
		elements[nftables.Element{Set: "ports", Key: port.formatKey()}] = ""
	}
	u.served = served
	u.elements.replace(portsOwner{}, elements)
	u.unserved.set(occupied, held)
	if len(occupied) > 0 {
		return fmt.Errorf(
			"a process of this machine listens on a published port, which is not served here: %s",
			formatPorts(occupied),
		)
	}
	if len(held) > 0 {
		return fmt.Errorf(
			"a process of this machine has closed a published port, which is held for its restart for %v, and not served here: %s",
			listenerHoldTime, formatPorts(held),
		)
	}
	return conflict
}

var engineBridgePattern = regexp.MustCompile(`^(docker0|docker_gwbridge|br-[0-9a-f]{12})$`)

// planBridges keeps tasks from the engine's own containers, except for their published ports.
func (u *uplink) planBridges() error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	elements := elementMap{}
	for _, candidate := range interfaces {
		if engineBridgePattern.MatchString(candidate.Name) {
			elements[nftables.Element{Set: "engine_bridges", Key: strconv.Quote(candidate.Name)}] = ""
		}
	}
	u.elements.replace(bridgesOwner{}, elements)
	return nil
}

func (u *uplink) enableForwarding() error {
	// Published ports on loopback need route_localnet. The router forwards no packet to a loopback address.
	link := "ipv4/conf/" + u.site.getHostName()
	return namespace.SetSysctls(
		map[string]string{"ipv4/ip_forward": "1", link + "/forwarding": "1", link + "/route_localnet": "1"},
	)
}

// sendTestPacket sends a probe through the host's forwarding path to the resolver. Each has a new source port, so that
// no earlier translation applies.
func (u *uplink) sendTestPacket() {
	if u.testSocket.drain(nil) {
		u.missedTestCount = 0
	}
	u.missedTestCount++
	if u.testSocket.open(u.site.router, unix.AF_INET, unix.IPPROTO_UDP) == nil {
		u.testSocket.send(
			make([]byte, resolver.ProbeBytes),
			netip.AddrPortFrom(u.site.getUplinkAddress(reflectorOffset), resolver.ProbePort),
		)
	}
}

func (u *uplink) remove(ctx context.Context) error {
	name := u.site.getHostName()
	err := errors.Join(deleteLink(hostLinks, name), nftables.DeleteTable(ctx, name))
	// This fails if the rule, or iptables, does not exist.
	_, _ = runIPTables(ctx, slices.Concat([]string{"--delete", "FORWARD"}, getForwardRule(name))...)
	return err
}

func runIPTables(ctx context.Context, arguments ...string) (string, error) {
	return nftables.RunProgram(ctx, "", "iptables", append([]string{"--wait", "1"}, arguments...)...)
}

func getForwardRule(name string) []string {
	return []string{
		"-m",
		"mark",
		"--mark",
		forwardMark + "/" + forwardMark,
		"-m",
		"comment",
		"--comment",
		name,
		"-j",
		"ACCEPT",
	}
}

// ensureForwardRule accepts the marked packets in iptables, where the engine sets the policy to DROP. A packet must
// pass every table, so an accept in the worker's own would not do. The rule follows DOCKER-USER, which is the
// operator's.
func ensureForwardRule(ctx context.Context, name string) error {
	listing, err := runIPTables(ctx, "--list-rules", "FORWARD")
	if errors.Is(err, exec.ErrNotFound) || strings.Contains(listing, "--comment "+name+" ") {
		return nil
	} else if err != nil {
		return err
	}
	// The first line is the policy, so the index of a line is the number of its rule.
	position := max(slices.Index(strings.Split(listing, "\n"), "-A FORWARD -j DOCKER-USER"), 0) + 1
	_, err = runIPTables(
		ctx,
		slices.Concat([]string{"--insert", "FORWARD", strconv.Itoa(position)}, getForwardRule(name))...)
	return err
}
