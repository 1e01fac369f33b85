package overlay

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/worker/network/peering"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// heldRoutesFileName is the file in the worker's runtime directory with the result of peering.Table.Encode.
const heldRoutesFileName = "routes.json"

// loadRouteTable returns a table with the routes that the previous agent has held.
func loadRouteTable(s *site) *peering.Table {
	table := peering.NewTable()
	encoded, err := os.ReadFile(s.getPath(heldRoutesFileName))
	if err == nil {
		err = table.Load(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Warn("cannot read the stored routes; their workers will introduce themselves again", "error", err)
	}
	return table
}

func storeHeldRoutes(s *site, encoded []byte) {
	if err := storage.WriteUnsyncedFile(s.getPath(heldRoutesFileName), encoded, time.Time{}); err != nil {
		s.Logger.Warn("cannot store the routes", "error", err)
	}
}

// takeRouteChanges adds the routes on demand to r.pending, if they have changed. The caller holds the mutex.
func (r *Router) takeRouteChanges() {
	if version := r.routeTable.GetVersion(); version != r.routesVersion && r.routeTable.IsOnDemand() {
		r.routesVersion, r.pending.routes, r.pending.heldRoutes = version, r.routeTable.ListRoutes(), r.routeTable.Encode()
		r.pending.sample = r.routeTable.ListSample()
	}
}

func (r *Router) receiveIntroduction(introduction peering.Introduction) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasNewSelection, isAccepted := r.routeTable.AcceptIntroduction(introduction, time.Now())
	if hasNewSelection {
		r.hasNewRouteSelection.Notify()
	}
	if isAccepted && introduction.IsUnanswered {
		r.pending.unansweredSenders[introduction.Sender] = true
	}
}

// signalRouteSelections passes on the signals of introductions, so rarely that they cannot multiply the polls.
func (r *Router) signalRouteSelections(ctx context.Context) {
	for r.hasNewRouteSelection.Wait(ctx) {
		r.selectionsChanged.Notify()
		_ = wait.Sleep(ctx, checkInterval)
	}
}

// checkHeldRoutes runs in the background, because the kernel can only list all flows.
func (r *Router) checkHeldRoutes(ctx context.Context) {
	for wait.Sleep(ctx, heldRoutesCheckInterval) == nil {
		r.checkHeldRoutesAt(time.Now())
	}
}

func (r *Router) checkHeldRoutesAt(now time.Time) {
	r.mutex.Lock()
	needsConnections := r.routeTable.NeedsConnections(now)
	r.mutex.Unlock()
	var connections map[netip.Prefix]peering.Connections
	var err error
	if needsConnections {
		if connections, err = r.site.listConnections(); err != nil {
			r.site.Logger.Warn("cannot list the flows; keeping the routes that no endpoint has", "error", err)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getConnections := func(subnet uint32) peering.Connections {
		if connections == nil || err != nil {
			return peering.OpenConnections
		}
		return connections[getSubnet(ConvertAddress(subnet))]
	}
	if isSampling := r.routeTable.UpdateSample(r.reachability); r.routeTable.CheckHeldRoutes(now, getConnections) || isSampling {
		r.selectionsChanged.Notify()
	}
}

// listConnections describes the subnets at both ends of the router's flows, except for probes. A closed connection counts for its client.
func (s *site) listConnections() (map[netip.Prefix]peering.Connections, error) {
	bySubnet := map[netip.Prefix]peering.Connections{}
	err := s.router.Run(func() error {
		flows, err := netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
		for _, flow := range flows {
			client, server := convertIP(flow.Forward.SrcIP), convertIP(flow.Reverse.SrcIP)
			if flow.Forward.DstPort == resolver.ProbePort && server == getGateway(getSubnet(server)) {
				continue
			}
			tcp, isTCP := flow.ProtoInfo.(*netlink.ProtoInfoTCP)
			if isTCP && (tcp.State == nl.TCP_CONNTRACK_TIME_WAIT || tcp.State == nl.TCP_CONNTRACK_CLOSE) {
				bySubnet[getSubnet(client)] = max(bySubnet[getSubnet(client)], peering.ClosedConnections)
			} else {
				bySubnet[getSubnet(client)], bySubnet[getSubnet(server)] = peering.OpenConnections, peering.OpenConnections
			}
		}
		return err
	})
	return bySubnet, err
}

// respondToSenders probes each unanswered sender once it is a peer. With WireGuard that starts a handshake, after which the
// sender's waiting packets follow at once. It would repeat its own handshake only after a second or more.
func (d *dataPath) respondToSenders(now time.Time) {
	if len(d.unansweredSenders) == 0 || !d.prober.socket.isOpen {
		return
	}
	for _, p := range d.peers.ordered {
		id := peering.GetWorkerID(p.route)
		if _, isUnanswered := d.unansweredSenders[id]; isUnanswered && p.address.IsValid() {
			d.prober.sendProbe(p)
			delete(d.unansweredSenders, id)
		}
	}
	maps.DeleteFunc(d.unansweredSenders, func(_ peering.WorkerID, introducedAt time.Time) bool {
		return now.Sub(introducedAt) > unansweredSenderTimeout
	})
}

// listTaskRanges returns the prefixes that can hold the subnet of a worker without a route. A full mesh has no such worker.
func listTaskRanges(settings *api.NetworkSettings) (prefixes []netip.Prefix) {
	if !settings.GetHasRoutesOnDemand() {
		return nil
	}
	for _, addressRange := range []*api.AddressRange{settings.AddressRange, settings.PreviousAddressRange} {
		if addressRange != nil {
			prefixes = append(prefixes, netip.PrefixFrom(ConvertAddress(addressRange.Address), int(addressRange.PrefixLength)))
		}
	}
	// Workers beyond the address range have their subnets there.
	return append(prefixes, netip.MustParsePrefix("240.0.0.0/4"))
}
