package overlay

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/peering"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

func TestPeersKeepThePreviousTunnelUntilItsWorkerAcknowledges(t *testing.T) {
	const wireGuard, vxlan = api.TunnelKind_TUNNEL_KIND_WIREGUARD, api.TunnelKind_TUNNEL_KIND_VXLAN
	transports := map[api.TunnelKind]transport{wireGuard: wireGuardTransport, vxlan: vxlanTransport}
	for previous, next := range map[api.TunnelKind]api.TunnelKind{wireGuard: vxlan, vxlan: wireGuard} {
		// This worker has started after the change.
		own, route := &workerpb.DirectoryRoute{Tunnel: &api.WorkerTunnel{AppliedKind: next}}, &workerpb.DirectoryRoute{Tunnel: &api.WorkerTunnel{AppliedKind: previous}}
		peers, p, now := &peerSet{own: own, settings: &api.NetworkSettings{Tunnel: next}}, &peer{route: route}, time.Unix(0, 0)
		requireTransport := func(expected api.TunnelKind, acceptsPrevious bool, step string) {
			t.Helper()
			for range 2 {
				now = now.Add(transportOverlap)
				peers.refreshTransport(p, now)
			}
			require.Equal(t, transports[expected], p.sendTransport, "change to %v: %s", next, step)
			require.Equal(t, acceptsPrevious, p.uses(transports[previous]), "change to %v: %s", next, step)
		}
		p.report = taskReport{byte(previous)}
		requireTransport(previous, true, "the agent has just stopped")
		route.IsDown, p.report = true, nil
		requireTransport(previous, true, "the worker is down")
		route.IsDown, p.report = false, taskReport{byte(next)}
		requireTransport(next, true, "the agent has returned")
		route.Tunnel.AppliedKind = next
		requireTransport(next, false, "the worker has acknowledged")
		route.IsDown, p.report = true, taskReport{byte(previous)}
		requireTransport(next, false, "a response is forged")
		own.Tunnel.AppliedKind = previous
		requireTransport(next, true, "this worker has not acknowledged")
	}
}

func TestReturningWorkerAcceptsTheTunnelOfAStoppedAgent(t *testing.T) {
	const previous, next = api.TunnelKind_TUNNEL_KIND_VXLAN, api.TunnelKind_TUNNEL_KIND_WIREGUARD
	first := &workerpb.DirectoryRoute{Tunnel: &api.WorkerTunnel{AppliedKind: next}}
	second := &workerpb.DirectoryRoute{Tunnel: &api.WorkerTunnel{AppliedKind: previous}, IsDown: true}
	now, firstAtSecond, secondAtFirst := time.Unix(0, 0), &peer{route: first}, &peer{route: second}
	runAgent := func(own *workerpb.DirectoryRoute, p *peer) {
		for range 3 {
			now = now.Add(transportOverlap)
			(&peerSet{own: own, settings: &api.NetworkSettings{Tunnel: next}}).refreshTransport(p, now)
		}
	}
	runAgent(first, secondAtFirst)
	first.IsDown, second.IsDown = true, false
	runAgent(second, firstAtSecond)
	require.True(t, firstAtSecond.uses(secondAtFirst.sendTransport), "before the second worker's acknowledgement")
	second.Tunnel.AppliedKind = next
	runAgent(second, firstAtSecond)
	var violation error
	if !firstAtSecond.uses(secondAtFirst.sendTransport) {
		violation = errors.New("the second worker does not accept the tunnel on which the first sends")
	}
	knownissue.ExpectFailure(t, "NET-83", violation)
}

func TestWorkerAcknowledgesATunnelOnlyOnceItSendsOnIt(t *testing.T) {
	router, now := &Router{path: &dataPath{}}, time.Unix(0, 0)
	for _, step := range []struct {
		age      time.Duration
		expected api.TunnelKind
	}{{0, 0}, {transportSwitchDelay, 0}, {tunnelAcknowledgementDelay, api.TunnelKind_TUNNEL_KIND_VXLAN}} {
		router.path.applied.recordWrite(api.TunnelKind_TUNNEL_KIND_VXLAN, now.Add(step.age))
		require.Equal(t, step.expected, router.GetAppliedTunnel(), "after %v", step.age)
	}
}

func TestSenderWithAHeldRouteKeepsThePreviousTunnelUntilItHasTheNewOne(t *testing.T) {
	const previous, next = api.TunnelKind_TUNNEL_KIND_WIREGUARD, api.TunnelKind_TUNNEL_KIND_VXLAN
	now, route := time.Unix(0, 0), makeRemoteRoute(1)
	route.Tunnel = &api.WorkerTunnel{AppliedKind: previous}
	peers := &peerSet{
		own: &workerpb.DirectoryRoute{Tunnel: route.Tunnel}, bySubnet: map[netip.Prefix]*peer{},
		settings: &api.NetworkSettings{Tunnel: previous, HasRoutesOnDemand: true},
	}
	p := &peer{}
	peers.addPeer(p, route)
	respond := func(kind api.TunnelKind) {
		(&prober{}).receiveResponse(peers, append(make([]byte, resolver.ProbeBytes), byte(kind)), getGateway(p.subnets[0]))
	}
	requireTransport := func(expected transport, needsReport bool, step string) {
		t.Helper()
		now = now.Add(transportOverlap)
		peers.refreshTransport(p, now)
		require.Equal(t, expected, p.sendTransport, step)
		require.Equal(t, needsReport, peers.needsTunnelReport(p), step)
	}
	requireTransport(wireGuardTransport, false, "before the change")
	peers.settings.Tunnel = next
	requireTransport(wireGuardTransport, false, "the peer has sent nothing")
	peers.recentSenders = map[peering.WorkerID]bool{peering.GetWorkerID(route): true}
	require.True(t, peers.needsTunnelReport(p))
	respond(previous)
	requireTransport(wireGuardTransport, true, "the peer's agent is stopped")
	peers.recentSenders, p.reportedTunnel = nil, api.TunnelKind_TUNNEL_KIND_UNSPECIFIED
	requireTransport(wireGuardTransport, true, "this agent has restarted")
	respond(next)
	requireTransport(vxlanTransport, false, "the peer's agent has returned")
}
