package overlay

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/network/peering"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// appliedTunnel is the worker's acknowledgement of the cluster's tunnel. Its peers accept the previous one until the
// directory shows that acknowledgement.
type appliedTunnel struct {
	kind        atomic.Int32
	isSwitching atomic.Bool
	// written is the setting that the kernel has had since writtenAt. A deferred acknowledgement advances writtenAt.
	written   api.TunnelKind
	writtenAt time.Time
}

// recordWrite acknowledges setting, which the router has, if that is due. The acknowledgement would close the previous tunnel, so
// it waits while isPreviousInUse, and then until the worker has switched to the new one.
func (t *appliedTunnel) recordWrite(setting api.TunnelKind, isPreviousInUse bool, now time.Time) (isAcknowledged bool) {
	if setting != t.written {
		t.written, t.writtenAt = setting, now
	}
	if isPreviousInUse && now.Sub(t.writtenAt) > transportSwitchDelay {
		t.writtenAt = now.Add(-transportSwitchDelay)
	}
	if isAcknowledged = now.Sub(t.writtenAt) >= tunnelAcknowledgementDelay; isAcknowledged {
		t.kind.Store(int32(setting))
	}
	return isAcknowledged
}

// update follows each successful write of the router for peers. It sets isSwitching from the start of a change until the acknowledgement.
func (t *appliedTunnel) update(peers *peerSet, now time.Time) {
	isAcknowledged := t.recordWrite(peers.settings.GetTunnel(), peers.defersAcknowledgement || peers.awaitsOwnAnnouncement(), now)
	t.isSwitching.Store(!isAcknowledged && peers.settings.GetAnnouncesTunnelSwitches() && peers.isChangingTunnel())
}

// GetAppliedTunnel returns the newest setting on which this worker sends to every peer that has learned of it.
func (r *Router) GetAppliedTunnel() api.TunnelKind { return api.TunnelKind(r.path.applied.kind.Load()) }

// IsSwitchingTunnel reports whether this worker accepts both tunnels, and asks to send on either.
func (r *Router) IsSwitchingTunnel() bool { return r.path.applied.isSwitching.Load() }

// findPendingTransport returns the transport of the previous setting if this worker or p has not acknowledged the current
// one, and otherwise noTransport.
func (ps *peerSet) findPendingTransport(p *peer) transport {
	switch {
	case p.isOnThisMachine || !ps.isChangingTunnel() && !p.route.Tunnel.IsChangingTo(ps.settings.GetTunnel()):
		return noTransport
	case p.transport == wireGuardTransport:
		return vxlanTransport
	case p.transport == vxlanTransport && ps.own.GetTunnel() != nil && p.route.Tunnel != nil:
		return wireGuardTransport
	}
	return noTransport
}

// findAwaitedTransport returns the previous transport if p may lack the current one, and otherwise noTransport. A response to a
// probe over VXLAN can be forged, so it keeps VXLAN only for a peer that the directory shows without an acknowledgement.
func (ps *peerSet) findAwaitedTransport(p *peer) transport {
	mayHaveOnly := func(kind api.TunnelKind) bool {
		// A held route does not say that its worker is down, so the last response holds, also that which an earlier agent has got.
		wasLastReported := p.reportedTunnel == kind || p.isAwaited && p.reportedTunnel == api.TunnelKind_TUNNEL_KIND_UNSPECIFIED
		return p.route.IsDown || !p.isUnreachable && p.report.getTunnel() == kind ||
			ps.isOnDemand() && p.route.Tunnel.IsChangingTo(ps.settings.GetTunnel()) && wasLastReported
	}
	// Below feature level 5, no worker acknowledges anything.
	switch hasVXLAN := p.route.Tunnel.GetAppliedKind() == api.TunnelKind_TUNNEL_KIND_VXLAN; {
	case !hasVXLAN && p.transport == vxlanTransport && p.uses(wireGuardTransport) && mayHaveOnly(api.TunnelKind_TUNNEL_KIND_WIREGUARD):
		return wireGuardTransport
	case hasVXLAN && p.transport == wireGuardTransport && p.uses(vxlanTransport) && mayHaveOnly(api.TunnelKind_TUNNEL_KIND_VXLAN):
		return vxlanTransport
	}
	return noTransport
}

// needsTunnelReport reports whether only a probe can show on which tunnel p accepts the responses to its connections. A full mesh
// probes every peer during a change. With routes on demand, that would make every worker probe those behind each ingress port.
func (ps *peerSet) needsTunnelReport(p *peer) bool {
	setting := ps.settings.GetTunnel()
	return ps.isOnDemand() && p.route.Tunnel.IsChangingTo(setting) && !p.route.IsDown && p.reportedTunnel != setting &&
		(p.isAwaited || ps.recentSenders[peering.GetWorkerID(p.route)])
}

// A peer that has acknowledged may still send on the previous tunnel, because it has awaited this worker and its agent has
// stopped since. Its resolver says so. A forged response can only keep this worker pending, which `network show` lists.

// awaitedPeersOwner is the owner of the result of listAwaitedPeerRecords.
type awaitedPeersOwner struct{}

// listAwaitedPeerRecords returns the records with which the resolver tells a peer that it gets packets on the previous tunnel.
func (ps *peerSet) listAwaitedPeerRecords() recordMap {
	records := recordMap{}
	for subnet, p := range ps.bySubnet {
		if p.isAwaited {
			records[resolver.GetProbeSuffixKey(getGateway(subnet))] = encodeRecord([]byte{1})
		}
	}
	return records
}

func (p *peer) recordTunnelReport(report taskReport, now time.Time) {
	if p.reportedTunnel, p.usedPreviousTunnelAt = report.getTunnel(), (time.Time{}); report.isOnPreviousTunnel() {
		p.usedPreviousTunnelAt = now
	}
}

// sendsOnPreviousTunnel is false for a machine that has been silent for long, so that a dead one keeps no change pending.
func (p *peer) sendsOnPreviousTunnel(now time.Time) bool {
	return now.Sub(p.usedPreviousTunnelAt) < time.Duration(isolationProbes)*checkInterval
}

func (ps *peerSet) isChangingTunnel() bool {
	return ps.own.GetTunnel().IsChangingTo(ps.settings.GetTunnel())
}

// awaitsOwnAnnouncement reports whether this worker's route has yet to show that it may send on the new tunnel. If the change were
// undone now, the route would equal the setting, and its peers would close that tunnel.
func (ps *peerSet) awaitsOwnAnnouncement() bool {
	return ps.settings.GetAnnouncesTunnelSwitches() && ps.isChangingTunnel() && !ps.own.Tunnel.IsSwitching
}

func (ps *peerSet) hasSenderOnPreviousTunnel(now time.Time) bool {
	return ps.isChangingTunnel() && slices.ContainsFunc(ps.ordered, func(p *peer) bool { return p.sendsOnPreviousTunnel(now) })
}

// mayAwaitThisWorker reports whether p must be asked before this worker acknowledges. That is a peer that had acknowledged
// when this worker learned of the change, or when its agent started at startedAt.
func (ps *peerSet) mayAwaitThisWorker(p *peer, startedAt, now time.Time) bool {
	isAhead := p.route.Tunnel.GetAppliedKind() == ps.settings.GetTunnel() && min(now.Sub(p.changedAt), now.Sub(startedAt)) < transportSwitchDelay
	return ps.isChangingTunnel() && (isAhead || p.sendsOnPreviousTunnel(now))
}
