package overlay

import (
	"cmp"
	"context"
	"net/netip"
	"sync"

	"github.com/samber/lo"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/network/namespace"
)

// staleness says why flows of an address are outdated. Each value affects all flows that a lower one does.
type staleness int

const (
	// formerTarget affects the flows that a balancer has translated to the address.
	formerTarget staleness = iota + 1
	// formerEndpoint affects all flows of an address on another worker.
	formerEndpoint
	// formerTask is for a local task that has exited, and that needs no path for its responses.
	formerTask
)

type staleAddresses map[netip.Addr]staleness

func (s staleAddresses) addAddress(address netip.Addr, cause staleness) {
	s[address] = max(s[address], cause)
}

func isBalanced(flow *netlink.ConntrackFlow) bool {
	return flow.Mark != hostPortFlow && !flow.Forward.DstIP.Equal(flow.Reverse.SrcIP)
}

func (s staleAddresses) isOutdated(flow *netlink.ConntrackFlow) bool {
	client, server := s[convertIP(flow.Forward.SrcIP)], s[convertIP(flow.Reverse.SrcIP)]
	return max(client, server) > formerTarget || (server == formerTarget && isBalanced(flow))
}

// mayGetResponses takes an outdated flow.
func (s staleAddresses) mayGetResponses(flow *netlink.ConntrackFlow) bool {
	return flow.Forward.Protocol == unix.IPPROTO_UDP && isBalanced(flow) &&
		s[convertIP(flow.Forward.SrcIP)] <= formerTarget && s[convertIP(flow.Reverse.SrcIP)] != formerTask
}

// flowCleaner deletes the tracked flows whose translation is outdated. A UDP flow, or a TCP connection that is still
// being opened, would keep its destination for as long as the client sends. It works in the background and in batches,
// because the kernel can only list all flows.
type flowCleaner struct {
	site      *site
	requested wait.Signal

	mutex sync.Mutex
	// addresses awaits the next deletion, and activeAddresses belongs to the one in progress.
	addresses, activeAddresses staleAddresses
	// servedPorts is nil unless the host's flows must be checked.
	servedPorts map[Port]bool
}

func newFlowCleaner(s *site) *flowCleaner {
	return &flowCleaner{site: s, requested: wait.NewSignal(), addresses: staleAddresses{}}
}

// removeAddresses deletes the router's outdated flows from and to addresses.
func (c *flowCleaner) removeAddresses(addresses staleAddresses) {
	if len(addresses) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for address, cause := range addresses {
		c.addresses.addAddress(address, cause)
	}
	c.requested.Notify()
}

// setServedPorts deletes the host's flows that its table would now translate differently. It keeps ports.
func (c *flowCleaner) setServedPorts(ports map[Port]bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.servedPorts = ports
	c.requested.Notify()
}

// listUnfinishedAddresses returns the arguments of removeAddresses whose flows may still exist.
func (c *flowCleaner) listUnfinishedAddresses() []netip.Addr {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return lo.Keys(c.addresses, c.activeAddresses)
}

// run notifies finished after each deletion.
func (c *flowCleaner) run(ctx context.Context, finished wait.Signal) {
	for c.requested.Wait(ctx) {
		c.deleteRequestedFlows()
		finished.Notify()
		_ = wait.Sleep(ctx, checkInterval)
	}
}

func (c *flowCleaner) deleteRequestedFlows() {
	c.mutex.Lock()
	addresses, servedPorts := c.addresses, c.servedPorts
	c.addresses, c.activeAddresses, c.servedPorts = staleAddresses{}, addresses, nil
	c.mutex.Unlock()
	if len(addresses) > 0 {
		c.deleteFlows(c.site.router, addresses.isOutdated, addresses.mayGetResponses)
	}
	if servedPorts != nil {
		c.deleteFlows(c.site.host, c.selectHostFlows(servedPorts), nil)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.activeAddresses = nil
}

func (c *flowCleaner) selectHostFlows(servedPorts map[Port]bool) flowFilter {
	router, isLocal := c.site.getUplinkAddress(routerOffset), listLocalAddresses()
	return func(flow *netlink.ConntrackFlow) bool {
		destination := convertIP(flow.Forward.DstIP)
		if isLocal[destination] || destination.IsLoopback() {
			isTranslated := convertIP(flow.Reverse.SrcIP) == router
			return isTranslated != servedPorts[Port{flow.Forward.Protocol == unix.IPPROTO_UDP, flow.Forward.DstPort}]
		}
		// A flow that has begun while the table was missing is not masqueraded.
		return convertIP(flow.Reverse.DstIP) == router
	}
}

// deleteFlows keeps the translation of the responses for the flows that mayGetResponses, unless nil, selects.
func (c *flowCleaner) deleteFlows(n namespace.Namespace, isOutdated, mayGetResponses flowFilter) {
	err := n.Run(func() error {
		// Without these sockets, the library opens one for each flow.
		handle, err := netlink.NewHandle(unix.NETLINK_NETFILTER)
		if err != nil {
			return err
		}
		defer handle.Close()
		socket, err := nl.Subscribe(unix.NETLINK_NETFILTER)
		if err != nil {
			return err
		}
		defer socket.Close()
		deletion := &flowDeletion{isOutdated: isOutdated, mayGetResponses: mayGetResponses, socket: &nl.SocketHandle{Socket: socket}}
		_, err = acceptPartialDump(handle.ConntrackDeleteFilters(netlink.ConntrackTable, unix.AF_INET, deletion))
		deletion.restoreResponses()
		return cmp.Or(err, deletion.err)
	})
	if err != nil {
		c.site.Logger.Warn("cannot delete the flows of removed endpoints", "error", err)
	}
}

type flowFilter func(*netlink.ConntrackFlow) bool

// flowDeletion implements netlink.CustomConntrackFilter. It never selects an open TCP connection.
type flowDeletion struct {
	isOutdated, mayGetResponses flowFilter
	socket                      *nl.SocketHandle
	// deleted is the last selected flow, while it awaits addResponseFlow. err is the first error of that function.
	deleted *netlink.ConntrackFlow
	err     error
}

func (d *flowDeletion) MatchConntrackFlow(flow *netlink.ConntrackFlow) bool {
	// The library deletes a selected flow before it matches the next.
	d.restoreResponses()
	tcp, isTCP := flow.ProtoInfo.(*netlink.ProtoInfoTCP)
	isOpening := isTCP && tcp.State == nl.TCP_CONNTRACK_SYN_SENT
	isSelected := (flow.Forward.Protocol != unix.IPPROTO_TCP || isOpening) && d.isOutdated(flow)
	if isSelected && d.mayGetResponses != nil && d.mayGetResponses(flow) {
		d.deleted = flow
	}
	return isSelected
}

func (d *flowDeletion) restoreResponses() {
	if d.deleted != nil {
		d.err, d.deleted = cmp.Or(d.err, addResponseFlow(d.socket, d.deleted)), nil
	}
}
