package overlay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/namespace"
	"github.com/quorate/quorate/internal/worker/network/nftables"
	"github.com/quorate/quorate/internal/worker/network/peering"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

var routerSysctls = map[string]string{
	"ipv4/ip_forward": "1",
	// The table checks source addresses. The kernel's check would need a mark.
	"ipv4/conf/all/rp_filter": "0", "ipv4/conf/default/rp_filter": "0",
	"ipv4/conf/all/send_redirects": "0", "ipv4/conf/default/send_redirects": "0",
	// For ResolverAddress.
	"ipv4/conf/all/route_localnet":   "1",
	"ipv6/conf/default/disable_ipv6": "1",
	// A half-closed connection may be idle for as long as its server computes the response.
	"netfilter/nf_conntrack_tcp_timeout_close_wait": "3600", "netfilter/nf_conntrack_tcp_timeout_fin_wait": "3600",
	// A packet outside the tracked window would otherwise be invalid, and dropped.
	"netfilter/nf_conntrack_tcp_be_liberal": "1",
}

// dataPath writes and repairs all that outlives the agent. Only problems, the atomic fields of applied and uplink.unserved are safe for concurrent use.
type dataPath struct {
	site     *site
	planner  *planner
	peers    *peerSet
	problems *problems

	table   *nftables.Table
	rules   routerRules
	records *resolver.Writer
	tunnels *tunnels
	routes  *routes
	uplink  *uplink
	prober  *prober
	flows   *flowCleaner

	introducer introducer
	// unansweredSenders holds when each of inputs.unansweredSenders has arrived, until it has got a probe.
	unansweredSenders map[peering.WorkerID]time.Time

	resolverReplacement sync.Once
	applied             appliedTunnel

	// ownSubnets starts with the current one, report holds the local tasks, and readyReport omits the unready ones.
	ownSubnets          []netip.Prefix
	report, readyReport taskReport
	// checkedLinkMTU is the link's MTU at the last successful lowerTaskMTUs.
	checkedLinkMTU int64
	// isComplete is set while the last update has succeeded, so that the next one may write only its changes.
	isComplete, isClosed bool
}

func newDataPath(s *site) *dataPath {
	d := &dataPath{
		site: s, peers: newPeerSet(s), problems: newProblems(s.Logger), table: nftables.NewTable("quorate", false),
		records: resolver.NewWriter(s.getResolver()), tunnels: newTunnels(s), routes: &routes{site: s},
		flows: newFlowCleaner(s), unansweredSenders: map[peering.WorkerID]time.Time{},
	}
	d.prober = &prober{site: s, introducer: &d.introducer}
	d.uplink, d.planner = newUplink(s, d.flows), newPlanner(d.table.SetElement, d.records.SetRecord)
	d.planner.balancers.isDead = d.isDead
	d.planner.balancers.isLocalTask = func(address netip.Addr) bool { return d.report.contains(address) }
	d.table.SetNamespace(s.router)
	addTTLChains(d.table)
	return d
}

func (d *dataPath) isDead(address netip.Addr, readyAt time.Time) bool {
	if slices.Contains(d.ownSubnets, getSubnet(address)) {
		return !d.readyReport.contains(address)
	}
	return d.peers.bySubnet[getSubnet(address)].lacksTask(address, readyAt)
}

// update applies changes. If isCheck is set, it also probes the peers and repairs what is missing. It fails if a new
// task could not be connected.
func (d *dataPath) update(ctx context.Context, changes inputs, isCheck bool) error {
	if d.isClosed {
		return errors.New("the router is closed")
	}
	d.applyRouteChanges(changes)
	// A connection to an endpoint fails at once while its worker has no route, so new peers are written before the endpoints.
	// The first write is of everything, because the kernel may have the endpoints of an earlier agent.
	if d.peers.hasChanged && d.isComplete {
		// After a failure, the second write repeats this one.
		_ = d.writeChanges(ctx, false)
	}
	d.applyEndpointChanges(changes)
	if len(d.ownSubnets) == 0 {
		return nil
	}
	if isCheck && d.isComplete {
		d.probePeers(ctx)
	}
	if err := d.writeChanges(ctx, isCheck); err != nil {
		return err
	}
	d.respondToSenders(time.Now())
	d.peers.defersAcknowledgement = d.peers.hasSenderOnPreviousTunnel(time.Now())
	d.applied.update(d.peers, time.Now())
	d.flows.removeAddresses(d.planner.balancers.staleAddresses)
	clear(d.planner.balancers.staleAddresses)
	return nil
}

func (d *dataPath) writeChanges(ctx context.Context, isCheck bool) error {
	d.peers.refresh(time.Now())
	if d.peers.hasChanged {
		d.peers.saveTransports(d.site.getPath(transportsFileName))
		d.planSubnets()
	}
	err := d.writeRouter(ctx, isCheck || !d.isComplete)
	d.isComplete = err == nil
	d.problems.set(routerProblem, api.ProblemScope_PROBLEM_SCOPE_TASK_INTERFACES, err)
	return err
}

func (d *dataPath) applyRouteChanges(changes inputs) {
	if changes.view != nil {
		d.peers.applyRoutes(changes.workerKey, changes.view[routesSelection])
		d.planner.setTunnel(d.peers.settings.GetTunnel())
		d.planner.setAddressRanges(directory.ListAddressRanges(d.peers.settings))
	}
	if changes.heldRoutes != nil {
		storeHeldRoutes(d.site, changes.heldRoutes)
		d.peers.setRoutes(changes.routes)
		d.peers.sample = changes.sample
	}
	for id := range changes.unansweredSenders {
		d.unansweredSenders[id] = time.Now()
	}
	if d.peers.hasChanged {
		d.planOwnSubnets()
	}
}

func (d *dataPath) applyEndpointChanges(changes inputs) {
	d.planner.setTasks(changes.tasks)
	d.planSwarmViews(changes)
	if len(changes.tasks) > 0 {
		d.planOwnSubnets()
	}
	if changes.view != nil {
		d.planner.applyView(changes.view)
	}
	d.planner.expireFormerEndpoints(time.Now())
	d.planner.setViewCompleteness(changes.isViewComplete)
}

// planOwnSubnets includes the subnets of tasks, whose assignment may arrive before the worker's route.
func (d *dataPath) planOwnSubnets() {
	subnets := listSubnets(d.peers.own)
	for _, taskID := range slices.Backward(slices.Sorted(maps.Keys(d.planner.tasks))) {
		if subnet := getSubnet(d.planner.tasks[taskID].Address); !slices.Contains(subnets, subnet) {
			subnets = append(subnets, subnet)
		}
	}
	if len(subnets) > 0 && !slices.Equal(subnets, d.ownSubnets) {
		d.ownSubnets, d.peers.hasChanged = subnets, true
	}
	d.report, d.readyReport = d.planner.reportTasks(true), d.planner.reportTasks(false)
	for _, subnet := range d.ownSubnets {
		d.planner.balancers.refreshSubnet(subnet)
	}
}

func (d *dataPath) planSubnets() {
	elements := elementMap{}
	for _, subnet := range d.ownSubnets {
		elements[nftables.Element{Set: "own_subnets", Key: subnet.Addr().String()}] = ""
	}
	for _, subnet := range slices.Concat(d.ownSubnets, slices.Collect(maps.Keys(d.peers.bySubnet))) {
		elements[nftables.Element{Set: "subnets", Key: subnet.Addr().String()}] = ""
		if gateway, found := d.peers.findPreviousGateway(subnet); found {
			elements[nftables.Element{Set: "previous_gateways", Key: subnet.Addr().String()}] = gateway.String()
			if d.peers.bySubnet[subnet].mayLackCurrentRange() {
				elements[nftables.Element{Set: "unconfirmed_subnets", Key: subnet.Addr().String()}] = ""
			}
		}
	}
	addVXLANSenders(elements, d.peers)
	addNumberingSubnets(elements, d.peers)
	d.planner.elements.replace(routerOwner{}, elements)
	d.planner.records.replace(awaitedPeersOwner{}, d.peers.listAwaitedPeerRecords())
}

func (d *dataPath) probePeers(ctx context.Context) {
	balancers := d.planner.balancers
	changedSubnets, err := d.prober.probePeers(
		d.peers,
		balancers,
		func() (string, error) { return d.table.ListSet(ctx, "active_subnets") },
	)
	for _, subnet := range changedSubnets {
		balancers.refreshSubnet(subnet)
	}
	d.problems.set(probeProblem, api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED, err)
	scope, err := d.peers.checkReachability()
	d.problems.set(peersProblem, scope, err)
	scope, err = d.peers.checkAddresses(slices.Concat(d.ownSubnets, listServiceRanges(balancers.addressRanges), listTaskRanges(d.peers.settings)))
	d.problems.set(addressProblem, scope, err)
}

// writeRouter returns the faults that keep tasks from getting an interface, and records the others as problems.
func (d *dataPath) writeRouter(ctx context.Context, isCheck bool) error {
	if isCheck {
		if err := d.checkRouter(ctx); err != nil {
			return err
		}
	}
	// The table comes first: a name must not resolve before its address is translated.
	if err := d.writeTable(ctx); err != nil {
		return err
	}
	d.planOutdatedFlows()
	if err := d.records.Flush(); err != nil {
		return fmt.Errorf("write the resolver's records: %w", err)
	}
	if isCheck {
		err := errors.Join(
			d.site.router.Run(func() error { return namespace.SetSysctls(routerSysctls) }),
			d.uplink.ensureLink(), d.site.getResolver().EnsureProcess(d.site.router))
		if err != nil {
			return err
		}
	}
	hasNewPeers := d.peers.hasChanged
	d.peers.hasChanged = false
	if hasNewPeers {
		// The host's table filters VXLAN, so it precedes the devices.
		d.uplink.setVXLANPeers(d.peers)
	}
	d.writeHost(ctx, isCheck)
	if isCheck || hasNewPeers {
		d.problems.set(
			tunnelProblem,
			api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS,
			d.tunnels.update(ctx, d.peers, hasNewPeers),
		)
		if d.routes.hasKernelChanged() || hasNewPeers || !d.isComplete || d.site.linkMTU.Load() != d.checkedLinkMTU {
			return d.writeRoutes()
		}
	}
	return nil
}

func (d *dataPath) checkRouter(ctx context.Context) error {
	if d.site.isRouterNew {
		// Helpers would keep serving an earlier router whose mount is gone.
		if err := d.stopHelpers(ctx); err != nil {
			return err
		}
		d.site.isRouterNew = false
	}
	d.resolverReplacement.Do(func() {
		if err := d.site.getResolver().ReplaceOutdatedProcess(ctx); err != nil {
			d.site.Logger.Warn("cannot replace the resolver of the previous agent", "error", err)
		}
	})
	if d.isComplete && !d.table.Check(ctx) {
		d.site.Logger.Warn("something else has changed the router's nftables table; writing it again")
	}
	d.site.linkMTU.Store(int64(d.peers.findLinkMTU()))
	return d.site.ensureDirectory()
}

func (d *dataPath) writeTable(ctx context.Context) error {
	const minMembershipCount = 8
	rules := routerRules{
		Gateway: getGateway(d.ownSubnets[0]), UplinkAddress: d.site.getUplinkAddress(routerOffset),
		WireGuardName:   d.site.getWireGuardName(),
		ServiceRanges:   joinValues(listServiceRanges(d.planner.balancers.addressRanges)),
		TaskRanges:      joinValues(listTaskRanges(d.peers.settings)),
		MembershipCount: d.rules.MembershipCount,
	}
	// The count only grows, and by doubling, because each change replaces the table.
	if count := max(d.planner.countMemberships(), 1); count > rules.MembershipCount {
		rules.MembershipCount = max(minMembershipCount, 1<<bits.Len(uint(count-1)))
	}
	if rules != d.rules {
		text, err := formatRules("router.nft", rules)
		if err != nil {
			return err
		}
		d.rules = rules
		d.table.SetRules(text)
	}
	_, err := d.table.Write(ctx)
	// That is how nft reports an expression that the kernel lacks.
	if err != nil && strings.Contains(err.Error(), "No such file or directory") {
		return fmt.Errorf("check that the kernel has the modules of nftables, nft_dup_ipv4 included: %w", err)
	}
	return err
}

func (d *dataPath) writeHost(ctx context.Context, isCheck bool) {
	var socketErr error
	if d.peers.isOnDemand() {
		socketErr = d.introducer.ensureSocket()
	} else {
		d.introducer.close()
	}
	d.uplink.setIntroducer(&d.introducer)
	conflict, err := d.uplink.update(ctx, d.planner, isCheck)
	err = errors.Join(err, socketErr)
	d.problems.set(hostProblem, api.ProblemScope_PROBLEM_SCOPE_TASK_INTERFACES, err)
	d.problems.set(portProblem, api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED, conflict)
}

func (d *dataPath) writeRoutes() error {
	if err := d.routes.writeBase(d.ownSubnets); err != nil {
		return fmt.Errorf("write the router's routes: %w", err)
	}
	d.problems.set(
		routesProblem,
		api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS,
		d.routes.writePeers(d.peers, d.tunnels, d.ownSubnets[0]),
	)
	err := d.routes.repairTasks(d.planner.tasks)
	if mtu := d.site.linkMTU.Load(); mtu != d.checkedLinkMTU {
		mtuErr := d.site.lowerTaskMTUs(d.planner.tasks)
		if err = errors.Join(err, mtuErr); mtuErr == nil {
			d.checkedLinkMTU = mtu
		}
	}
	d.problems.set(tasksProblem, api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED, err)
	return nil
}

func (d *dataPath) stopHelpers(ctx context.Context) error {
	return errors.Join(d.site.getResolver().GetProcess().Stop(ctx), d.tunnels.wireGuard.StopProcess(ctx))
}

func (d *dataPath) close() {
	d.isClosed = true
	d.prober.socket.close()
	d.introducer.close()
	d.uplink.testSocket.close()
	d.routes.events.close()
	d.site.close()
}

func (d *dataPath) removeAll(ctx context.Context) error {
	if d.isClosed {
		return nil
	}
	// The kernel removes a namespace in the background, and the ports of its tunnels would stay in use meanwhile.
	err := errors.Join(d.uplink.remove(ctx), d.tunnels.remove(ctx), d.stopHelpers(ctx), d.site.removeDirectory())
	d.close()
	return err
}
