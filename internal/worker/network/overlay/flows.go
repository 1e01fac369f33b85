package overlay

import (
	"context"
	"maps"
	"net/netip"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/network/namespace"
)

// flowCleaner deletes the tracked flows whose translation is outdated. A UDP flow, or a TCP connection that is still
// being opened, would keep its destination for as long as the client sends. It works in the background and in batches,
// because the kernel can only list all flows.
type flowCleaner struct {
	site      *site
	requested wait.Signal

	mutex     sync.Mutex
	addresses map[netip.Addr]bool
	// servedPorts is nil unless the host's flows must be checked.
	servedPorts map[Port]bool
}

func newFlowCleaner(s *site) *flowCleaner {
	return &flowCleaner{site: s, requested: wait.NewSignal(), addresses: map[netip.Addr]bool{}}
}

// removeAddresses deletes the router's flows from and to addresses.
func (c *flowCleaner) removeAddresses(addresses map[netip.Addr]bool) {
	if len(addresses) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.Copy(c.addresses, addresses)
	c.requested.Notify()
}

// setServedPorts deletes the host's flows that its table would now translate differently. It keeps ports.
func (c *flowCleaner) setServedPorts(ports map[Port]bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.servedPorts = ports
	c.requested.Notify()
}

func (c *flowCleaner) run(ctx context.Context) {
	for c.requested.Wait(ctx) {
		c.deleteRequestedFlows()
		_ = wait.Sleep(ctx, checkInterval)
	}
}

func (c *flowCleaner) deleteRequestedFlows() {
	c.mutex.Lock()
	addresses, servedPorts := c.addresses, c.servedPorts
	c.addresses, c.servedPorts = map[netip.Addr]bool{}, nil
	c.mutex.Unlock()
	if len(addresses) > 0 {
		c.deleteFlows(c.site.router, func(flow *netlink.ConntrackFlow) bool {
			return addresses[convertIP(flow.Reverse.SrcIP)] || addresses[convertIP(flow.Forward.SrcIP)]
		})
	}
	if servedPorts != nil {
		c.deleteFlows(c.site.host, c.selectHostFlows(servedPorts))
	}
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

func (c *flowCleaner) deleteFlows(n namespace.Namespace, isOutdated flowFilter) {
	err := n.Run(func() error {
		_, err := acceptPartialDump(netlink.ConntrackDeleteFilters(netlink.ConntrackTable, unix.AF_INET, isOutdated))
		return err
	})
	if err != nil {
		c.site.Logger.Warn("cannot delete the flows of removed endpoints", "error", err)
	}
}

// flowFilter implements netlink.CustomConntrackFilter. It never selects an open TCP connection.
type flowFilter func(*netlink.ConntrackFlow) bool

func (isOutdated flowFilter) MatchConntrackFlow(flow *netlink.ConntrackFlow) bool {
	tcp, isTCP := flow.ProtoInfo.(*netlink.ProtoInfoTCP)
	isOpening := isTCP && tcp.State == nl.TCP_CONNTRACK_SYN_SENT
	return (flow.Forward.Protocol != unix.IPPROTO_TCP || isOpening) && isOutdated(flow)
}
