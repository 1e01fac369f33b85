package overlay

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/network/peering"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// A worker probes the peers that it sends to, through the tunnel. A peer's resolver responds with its list of tasks. No
// manager takes part, so dead machines and dead tasks lose their traffic without a quorum. Probes are counted and not
// timed, so that a pause of this agent makes no peer unreachable.

// probeState is what probes have shown of a peer.
type probeState struct {
	// missedCount is the number of probes since the last response, the newest included.
	missedCount   int
	isUnreachable bool
	// isOnlySampled is set if the peer is probed only as a member of peerSet.sample.
	isOnlySampled bool
	// needsReset asks for a new WireGuard session.
	needsReset bool
	// report responds to the probe of reportedAt, which is zero without one.
	report     taskReport
	reportedAt time.Time
	// introducedAt is the time of the last introduction.
	introducedAt time.Time
}

// lacksTask reports whether connections to address, which has been ready since readyAt, would fail. p may be nil.
func (p *peer) lacksTask(address netip.Addr, readyAt time.Time) bool {
	return p != nil && (p.isUnreachable || (p.reportedAt.After(readyAt) && !p.report.contains(address)))
}

type prober struct {
	site       *site
	introducer *introducer
	socket     polledSocket
	// A probe holds the time since startedAt.
	startedAt time.Time
	// probed holds the peers of the last round.
	probed map[*peer]bool
}

// probePeers evaluates the last round of probes, and sends the next. It returns the subnets for which lacksTask may
// have changed. listActive returns a text with the subnets of recent connections.
func (pr *prober) probePeers(
	peers *peerSet,
	endpoints *balancers,
	listActive func() (string, error),
) ([]netip.Prefix, error) {
	if !pr.socket.isOpen {
		if err := pr.socket.open(pr.site.router, unix.AF_INET, unix.IPPROTO_UDP); err != nil {
			return nil, fmt.Errorf("open the socket for probes: %w", err)
		}
		// The default size suffices for about 200 peers.
		_ = unix.SetsockoptInt(pr.socket.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, probeBufferBytes)
		_ = unix.SetsockoptInt(pr.socket.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, probeBufferBytes)
		pr.startedAt = time.Now()
	}
	pr.socket.drain(func(payload []byte, sender netip.Addr) { pr.receiveResponse(peers, payload, sender) })
	selected, err := selectProbedPeers(peers, endpoints, listActive)
	addSampledPeers(peers, selected)
	var changedSubnets []netip.Prefix
	for p := range pr.probed {
		if !selected[p] {
			p.probeState = probeState{}
			changedSubnets = append(changedSubnets, p.subnets...)
		}
	}
	pr.probed = selected
	for p := range selected {
		p.isUnreachable = p.missedCount >= maxMissedProbes
		changedSubnets = append(changedSubnets, p.subnets...)
		if p.isUnreachable {
			peers.lookups.markSuspect(p.route.Address)
			// Peers accept VXLAN only from the address that this worker's name has now.
			peers.lookups.markSuspect(peers.own.GetAddress())
		}
		// The intervals double, because a reset abandons a handshake. After 5 s, WireGuard retries by itself.
		p.needsReset = slices.Contains([]int{maxMissedProbes, 2 * maxMissedProbes, 4 * maxMissedProbes}, p.missedCount)
		if isUnanswered := p.missedCount > 0 || p.reportedAt.IsZero(); isUnanswered || time.Since(p.introducedAt) >= peering.KeepaliveInterval {
			pr.introducer.sendIntroduction(peering.WorkerID(peers.ownKey[:]), p, isUnanswered)
			p.introducedAt = time.Now()
		}
		p.missedCount++
		if !p.needsReset {
			pr.sendProbe(p)
		}
	}
	now := time.Now()
	for _, p := range peers.ordered {
		if !selected[p] && (peers.needsTunnelReport(p) || peers.mayAwaitThisWorker(p, pr.startedAt, now)) {
			// A peer that sends to this worker has its route, so it needs no introduction. Its silence is no fault, because it may be down.
			pr.sendProbe(p)
		}
	}
	return changedSubnets, err
}

func (pr *prober) sendProbe(p *peer) {
	payload := binary.BigEndian.AppendUint64(nil, uint64(time.Since(pr.startedAt)))
	// The peer may know only one of two address ranges.
	for _, subnet := range p.subnets {
		pr.socket.send(payload, netip.AddrPortFrom(getGateway(subnet), resolver.ProbePort))
	}
}

func (pr *prober) receiveResponse(peers *peerSet, payload []byte, sender netip.Addr) {
	p := peers.bySubnet[getSubnet(sender)]
	if p == nil || sender != getGateway(getSubnet(sender)) || len(payload) < resolver.ProbeBytes {
		return
	}
	p.recordTunnelReport(payload[resolver.ProbeBytes:], time.Now())
	if !pr.probed[p] {
		return
	}
	p.missedCount = 0
	if getSubnet(sender) == p.subnets[0] {
		peers.hasChanged = peers.hasChanged || p.mayLackCurrentRange()
		p.confirmedSubnet = p.subnets[0]
	}
	sentAt := pr.startedAt.Add(time.Duration(binary.BigEndian.Uint64(payload)))
	if sentAt.After(p.reportedAt) && sentAt.Before(time.Now()) {
		p.report, p.reportedAt = append(p.report[:0], payload[resolver.ProbeBytes:]...), sentAt
	}
}

var addressPattern = regexp.MustCompile(`\d+\.\d+\.\d+\.\d+`)

func selectProbedPeers(
	peers *peerSet,
	endpoints *balancers,
	listActive func() (string, error),
) (map[*peer]bool, error) {
	selected := map[*peer]bool{}
	var used []*peer
	// With routes on demand, only peers with recent connections are probed. A probe needs a route at its receiver, and the
	// workers behind an ingress port would otherwise get one for every worker.
	probesIdlePeers := !peers.isOnDemand()
	for _, p := range peers.ordered {
		isSample := len(selected) < samplePeerCount && p.sendTransport != noTransport
		if probesIdlePeers && !p.route.IsDown && (isSample || p.sendTransport != p.transport) {
			selected[p] = true
		}
		if slices.ContainsFunc(p.subnets, endpoints.hasEndpoints) {
			used = append(used, p)
		}
	}
	// With many ingress ports, every worker has endpoints on every other one.
	var listing string
	var err error
	probesIdlePeers = probesIdlePeers && len(used) <= maxIdleProbedPeers
	if len(used) > 0 && !probesIdlePeers || slices.ContainsFunc(peers.ordered, (*peer).mayLackCurrentRange) {
		listing, err = listActive()
	}
	isActive := map[*peer]bool{}
	for _, text := range addressPattern.FindAllString(listing, -1) {
		address, _ := netip.ParseAddr(text)
		isActive[peers.bySubnet[getSubnet(address)]] = true
	}
	for p := range isActive {
		if p != nil && p.mayLackCurrentRange() {
			selected[p] = true
		}
	}
	for _, p := range used {
		// A dead endpoint gets no connections, and would get them again if its worker's report were discarded.
		if probesIdlePeers || isActive[p] || !p.isOnlySampled && (p.isUnreachable || slices.ContainsFunc(p.subnets, endpoints.hasDeadEndpoint)) {
			selected[p] = true
		}
	}
	return selected, err
}

// addSampledPeers adds the members of the sample to selected, the peers of the next round.
func addSampledPeers(peers *peerSet, selected map[*peer]bool) {
	if peers.sampleRoundCount++; len(peers.sample) == 0 || !peers.isOnDemand() {
		peers.sample, peers.sampleRoundCount = nil, 0
	}
	for _, p := range peers.ordered {
		if p.isOnlySampled = !selected[p] && slices.Contains(peers.sample, peering.GetWorkerID(p.route)); p.isOnlySampled {
			selected[p] = true
		}
	}
}

// checkReachability describes the peers that the cluster considers up, and that have not responded for long. If those
// are all that it probes, and several, the fault is this worker's own. The probes must include a sample of all workers for that.
func (ps *peerSet) checkReachability() (api.ProblemScope, error) {
	var silent []*peer
	hasReachablePeer, silentSampleCount := false, 0
	for _, p := range ps.ordered {
		switch {
		case p.route.IsDown || p.missedCount == 0:
		case p.missedCount > isolationProbes && p.isOnlySampled:
			silentSampleCount++
		case p.missedCount > isolationProbes:
			silent = append(silent, p)
		case !p.isOnThisMachine && !p.isUnreachable && (!p.isOnlySampled || !p.reportedAt.IsZero()):
			hasReachablePeer = true
		}
	}
	switch {
	case len(silent) == 0:
		ps.reachability = peering.AllReachable
		return api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED, nil
	case hasReachablePeer:
		ps.reachability = peering.SomeReachable
	default:
		ps.reachability = peering.NoneReachable
	}
	isIsolated := !hasReachablePeer && (!ps.isOnDemand() || ps.sampleRoundCount > isolationProbes)
	first := silent[0]
	ownPort := VXLANPort
	if first.sendTransport == wireGuardTransport {
		ownPort = ps.site.getWireGuardPort()
	}
	// The route of a sampled worker does not say whether it is down, so only several of them count as a second peer.
	if isIsolated && (len(silent) > 1 || silentSampleCount >= samplePeerCount) {
		return api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS,
			fmt.Errorf(
				"all other workers are unreachable through the tunnel; check the firewall for UDP port %d, and --address",
				ownPort,
			)
	}
	err := fmt.Errorf("the worker at %s is unreachable through the tunnel on UDP port %d", first.route.Address, first.getTunnelPort())
	if isIsolated && ps.own.GetSubnet() > first.route.Subnet {
		// Two workers cannot tell whose fault it is. New tasks reach each other if only one of the two gets them.
		err = suspectedError{err}
	}
	return api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED, err
}
