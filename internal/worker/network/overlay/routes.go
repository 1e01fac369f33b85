package overlay

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// The routing tables of the router, in the order of their lookup. The main table stays empty.
const (
	tasksTable = 100 + iota
	peersTable
	uplinkTable
)

// routes keeps the router's addresses, rules, routes and neighbor entries. Each of its methods compares the kernel's
// state with the expected one, so it serves for the first write, for an adoption and for a repair.
type routes struct {
	site *site
	// events receives a message for each change of those objects.
	events polledSocket
	// hasFailed asks for another attempt.
	hasFailed bool
}

// hasKernelChanged reports whether anything may have changed since the last call, by any process.
func (r *routes) hasKernelChanged() bool {
	hasChanged := r.events.drain(nil) || r.hasFailed
	r.hasFailed = false
	if r.events.isOpen {
		return hasChanged
	}
	// Without the socket, every check reads the kernel's state.
	const groups = unix.RTMGRP_LINK | unix.RTMGRP_NEIGH | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV4_RULE
	if r.events.open(r.site.router, unix.AF_NETLINK, unix.NETLINK_ROUTE) == nil {
		if unix.Bind(r.events.descriptor, &unix.SockaddrNetlink{Groups: groups}) != nil {
			r.events.close()
		}
	}
	return true
}

// acceptPartialDump ignores the interruption of a dump, because the change that caused it triggers another.
func acceptPartialDump[T any](result T, err error) (T, error) {
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil
	}
	return result, err
}

// listRoutes returns the routes of a table by their destination.
func (r *routes) listRoutes(table int) (map[netip.Prefix]netlink.Route, error) {
	routes, err := acceptPartialDump(
		r.site.links.RouteListFiltered(unix.AF_INET, &netlink.Route{Table: table}, netlink.RT_FILTER_TABLE),
	)
	byDestination := make(map[netip.Prefix]netlink.Route, len(routes))
	for _, route := range routes {
		length, _ := route.Dst.Mask.Size()
		byDestination[netip.PrefixFrom(convertIP(route.Dst.IP), length)] = route
	}
	return byDestination, err
}

func ignoreExisting(err error) error {
	if errors.Is(err, unix.EEXIST) {
		return nil
	}
	return err
}

// writeBase writes what does not depend on tasks or peers.
func (r *routes) writeBase(ownSubnets []netip.Prefix) error {
	links := r.site.links
	loopback, loopbackErr := links.LinkByName("lo")
	uplink, uplinkErr := links.LinkByName(uplinkName)
	if err := errors.Join(loopbackErr, uplinkErr); err != nil {
		return err
	}
	uplinkAddress := r.site.getUplinkAddress(routerOffset)
	errs := []error{
		activateLink(links, loopback, loopback.Attrs().MTU),
		addAddress(links, loopback, netip.MustParsePrefix("127.0.0.1/8")),
		addAddress(links, uplink, getHostPrefix(uplinkAddress)),
		r.writeRules(),
		ignoreExisting(links.RouteAdd(&netlink.Route{
			LinkIndex: uplink.Attrs().Index, Table: uplinkTable, Flags: unix.RTNH_F_ONLINK,
			Gw: r.site.getUplinkAddress(hostOffset).AsSlice(), Src: uplinkAddress.AsSlice(),
		})),
	}
	for _, subnet := range ownSubnets {
		// A connection to a task that has exited fails at once.
		unreachable := &netlink.Route{Table: tasksTable, Dst: convertPrefix(subnet), Type: unix.RTN_UNREACHABLE}
		errs = append(
			errs,
			addAddress(links, loopback, getHostPrefix(getGateway(subnet))),
			ignoreExisting(links.RouteAdd(unreachable)),
		)
	}
	addresses, err := acceptPartialDump(links.AddrList(loopback, unix.AF_INET))
	for _, address := range addresses {
		if subnet := getSubnet(
			convertIP(address.IP),
		); !address.IP.IsLoopback() &&
			!slices.Contains(ownSubnets, subnet) {
			// The route may be gone already.
			_ = links.RouteDel(
				&netlink.Route{Table: tasksTable, Dst: convertPrefix(subnet), Type: unix.RTN_UNREACHABLE},
			)
			errs = append(errs, links.AddrDel(loopback, &address))
		}
	}
	return errors.Join(append(errs, err)...)
}

// writeRules lets a packet use a table if it has that table's mark, or if the router itself has sent it.
func (r *routes) writeRules() (err error) {
	for table, mark := range map[int]uint32{tasksTable: tasksMark, peersTable: peersMark, uplinkTable: uplinkMark} {
		marked, local := netlink.NewRule(), netlink.NewRule()
		marked.Table, marked.Priority, marked.Mark, marked.Mask = table, table, mark, &mark
		local.Table, local.Priority, local.IifName = table, 2*table, "lo"
		err = errors.Join(
			err,
			ignoreExisting(r.site.links.RuleAdd(marked)),
			ignoreExisting(r.site.links.RuleAdd(local)),
		)
	}
	return err
}

// writePeers routes the subnets of each peer through its transport.
func (r *routes) writePeers(peers *peerSet, tunnels *tunnels, ownSubnet netip.Prefix) (err error) {
	defer func() { r.hasFailed = r.hasFailed || err != nil }()
	existing, err := r.listRoutes(peersTable)
	if err != nil {
		return err
	}
	errs := []error{tunnels.writeVXLANPeers(peers)}
	for subnet, p := range peers.bySubnet {
		route := netlink.Route{Table: peersTable, Dst: convertPrefix(subnet), Type: unix.RTN_UNREACHABLE}
		if link := tunnels.links[p.sendTransport]; link != nil {
			route.Type, route.LinkIndex, route.Src = unix.RTN_UNICAST, link.Attrs().Index, getGateway(
				ownSubnet,
			).AsSlice()
			if gateway, found := peers.findPreviousGateway(subnet); found {
				route.Src = gateway.AsSlice()
			}
			if p.sendTransport != wireGuardTransport {
				route.Gw, route.Flags = p.getNextHop().AsSlice(), unix.RTNH_F_ONLINK
			}
		}
		current, exists := existing[subnet]
		delete(existing, subnet)
		isCurrent := current.Type == route.Type && current.Gw.Equal(route.Gw) && current.Src.Equal(route.Src) &&
			(route.LinkIndex == 0 || current.LinkIndex == route.LinkIndex)
		if !exists || !isCurrent {
			errs = append(errs, r.site.links.RouteReplace(&route))
		}
	}
	for subnet := range existing {
		errs = append(
			errs,
			r.site.links.RouteDel(
				&netlink.Route{Table: peersTable, Dst: convertPrefix(subnet), Scope: netlink.SCOPE_NOWHERE},
			),
		)
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("write the routes to other workers: %w", err)
	}
	return nil
}

// repairTasks connects each running task that lacks its route or its neighbor entry.
func (r *routes) repairTasks(tasks map[uint64]*localTask) (err error) {
	defer func() { r.hasFailed = r.hasFailed || err != nil }()
	existing, routesErr := r.listRoutes(tasksTable)
	neighbors, neighborsErr := acceptPartialDump(r.site.links.NeighList(0, unix.AF_INET))
	if err := errors.Join(routesErr, neighborsErr); err != nil {
		return err
	}
	hasNeighbor := make(map[netip.Addr]bool, len(neighbors))
	for _, neighbor := range neighbors {
		if neighbor.State == netlink.NUD_PERMANENT {
			hasNeighbor[convertIP(neighbor.IP)] = true
		}
	}
	var repairs errgroup.Group
	repairs.SetLimit(maxConcurrentRepairs)
	for _, task := range tasks {
		_, hasRoute := existing[getHostPrefix(task.Address)]
		if task.process != nil && (!hasRoute || !hasNeighbor[task.Address]) {
			repairs.Go(func() error { return r.site.repairTask(task) })
		}
	}
	return repairs.Wait()
}
