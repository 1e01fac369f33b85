package overlay

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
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
	first, second := makeRemoteRoute(1), makeRemoteRoute(2)
	first.Tunnel, second.Tunnel, second.IsDown = &api.WorkerTunnel{AppliedKind: next}, &api.WorkerTunnel{AppliedKind: previous}, true
	createPeerSet := func(own, other *workerpb.DirectoryRoute) (*peerSet, *peer) {
		peers, p := &peerSet{own: own, settings: &api.NetworkSettings{Tunnel: next}, bySubnet: map[netip.Prefix]*peer{}}, &peer{}
		peers.addPeer(p, other)
		return peers, p
	}
	firstPeers, secondAtFirst := createPeerSet(first, second)
	secondPeers, firstAtSecond := createPeerSet(second, first)
	now, applied := time.Unix(1e9, 0), &appliedTunnel{}
	runSecondAgent := func(isFirstReachable bool) {
		for range 2 * isolationProbes {
			now = now.Add(checkInterval)
			secondPeers.refreshTransport(firstAtSecond, now)
			if isFirstReachable && secondPeers.mayAwaitThisWorker(firstAtSecond, time.Time{}, now) {
				var suffix []byte
				_ = json.Unmarshal([]byte(firstPeers.listAwaitedPeerRecords()[resolver.GetProbeSuffixKey(getGateway(secondAtFirst.subnets[0]))]), &suffix)
				firstAtSecond.recordTunnelReport(append(taskReport{byte(next)}, suffix...), now)
			}
			if applied.recordWrite(next, secondPeers.hasSenderOnPreviousTunnel(now), now); api.TunnelKind(applied.kind.Load()) == next {
				second.Tunnel.AppliedKind = next
			}
		}
	}
	firstPeers.refreshTransport(secondAtFirst, now)
	require.Equal(t, vxlanTransport, secondAtFirst.sendTransport)
	first.IsDown, second.IsDown = true, false
	runSecondAgent(true)
	require.True(t, firstAtSecond.uses(vxlanTransport), "the first worker's agent is stopped")

	first.IsDown = false
	firstPeers.refreshTransport(secondAtFirst, now)
	runSecondAgent(true)
	require.False(t, firstAtSecond.uses(vxlanTransport), "the first worker's agent has returned")

	second.Tunnel.AppliedKind, applied = previous, &appliedTunnel{}
	firstAtSecond.recordTunnelReport(taskReport{byte(next), 1}, now)
	runSecondAgent(false)
	require.Equal(t, next, second.Tunnel.AppliedKind, "the first worker's machine has failed")
}

func TestWorkerAcknowledgesATunnelOnlyOnceItSendsOnIt(t *testing.T) {
	router, now := &Router{path: &dataPath{}}, time.Unix(0, 0)
	for _, step := range []struct {
		age      time.Duration
		expected api.TunnelKind
	}{{0, 0}, {transportSwitchDelay, 0}, {tunnelAcknowledgementDelay, api.TunnelKind_TUNNEL_KIND_VXLAN}} {
		router.path.applied.recordWrite(api.TunnelKind_TUNNEL_KIND_VXLAN, false, now.Add(step.age))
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

// changingWorker is one of two workers that have acknowledged WireGuard.
type changingWorker struct {
	peers   *peerSet
	peer    *peer
	applied appliedTunnel
	now     time.Time
}

func newChangingWorker() *changingWorker {
	route := makeRemoteRoute(1)
	route.Tunnel = &api.WorkerTunnel{AppliedKind: api.TunnelKind_TUNNEL_KIND_WIREGUARD}
	w := &changingWorker{peers: &peerSet{own: route, bySubnet: map[netip.Prefix]*peer{}}, peer: &peer{}, now: time.Unix(1e9, 0)}
	w.peers.addPeer(w.peer, route)
	w.runAgent(api.TunnelKind_TUNNEL_KIND_WIREGUARD, transportOverlap)
	return w
}

func (w *changingWorker) runAgent(setting api.TunnelKind, duration time.Duration) {
	w.peers.settings = &api.NetworkSettings{Tunnel: setting}
	for deadline := w.now.Add(duration); w.now.Before(deadline); w.now = w.now.Add(checkInterval) {
		w.peers.refreshTransport(w.peer, w.now)
		w.applied.recordWrite(setting, w.peers.defersAcknowledgement, w.now)
	}
}

// isAcceptedAfterUndo reports whether the peer of w, which has acknowledged nothing new, accepts its packets after a return to WireGuard.
func (w *changingWorker) isAcceptedAfterUndo() bool {
	receiver := newChangingWorker()
	receiver.runAgent(api.TunnelKind_TUNNEL_KIND_VXLAN, transportOverlap)
	receiver.runAgent(api.TunnelKind_TUNNEL_KIND_WIREGUARD, 2*transportOverlap)
	return receiver.peer.uses(w.peer.sendTransport)
}

func TestWorkerSendsOnThePreviousTunnelWhileItDefersItsAcknowledgement(t *testing.T) {
	const previous, next = api.TunnelKind_TUNNEL_KIND_WIREGUARD, api.TunnelKind_TUNNEL_KIND_VXLAN
	w := newChangingWorker()
	w.peers.defersAcknowledgement = true
	w.runAgent(next, time.Minute)
	require.True(t, w.isAcceptedAfterUndo())

	w.peers.defersAcknowledgement = false
	w.runAgent(next, checkInterval)
	require.Equal(t, vxlanTransport, w.peer.sendTransport)
	require.EqualValues(t, previous, w.applied.kind.Load(), "the acknowledgement must follow the switch")
	w.runAgent(next, transportSwitchDelay)
	require.EqualValues(t, next, w.applied.kind.Load())
}

// announcingWorker is a changingWorker at feature level 6, whose statements reach its route after commitDelay.
type announcingWorker struct {
	*changingWorker
	commitDelay time.Duration
	statements  []*api.WorkerTunnel
}

func newAnnouncingWorker(previous api.TunnelKind, commitDelay time.Duration) *announcingWorker {
	w := &announcingWorker{changingWorker: newChangingWorker(), commitDelay: commitDelay}
	w.peers.own = w.peers.own.CloneVT()
	w.peers.own.Tunnel.AppliedKind, w.peer.route.Tunnel.AppliedKind = previous, previous
	w.runAgent(previous, 2*transportOverlap)
	return w
}

func (w *announcingWorker) runAgent(setting api.TunnelKind, duration time.Duration) {
	w.peers.settings = &api.NetworkSettings{Tunnel: setting, AnnouncesTunnelSwitches: true}
	for deadline := w.now.Add(duration); w.now.Before(deadline); w.now = w.now.Add(checkInterval) {
		w.peers.refreshTransport(w.peer, w.now)
		w.applied.update(w.peers, w.now)
		w.statements = append(w.statements, &api.WorkerTunnel{AppliedKind: api.TunnelKind(w.applied.kind.Load()), IsSwitching: w.applied.isSwitching.Load()})
		if index := len(w.statements) - 1 - int(w.commitDelay/checkInterval); index >= 0 {
			own, stated := w.peers.own.Tunnel, w.statements[index]
			if stated.AppliedKind == setting && !stated.IsSwitching {
				own.AppliedKind, own.IsSwitching = setting, false
			} else if stated.IsSwitching && own.AppliedKind != setting {
				own.IsSwitching = true
			}
		}
	}
}

func TestUndoneChangeKeepsAWorkerThatStoppedBeforeItsAcknowledgement(t *testing.T) {
	const wireGuard, vxlan = api.TunnelKind_TUNNEL_KIND_WIREGUARD, api.TunnelKind_TUNNEL_KIND_VXLAN
	for previous, next := range map[api.TunnelKind]api.TunnelKind{wireGuard: vxlan, vxlan: wireGuard} {
		for _, commitDelay := range []time.Duration{0, 2 * time.Second, 8 * time.Second} {
			for _, restartsAgent := range []bool{false, true} {
				for runTime := checkInterval; runTime < 30*time.Second; runTime += checkInterval {
					step := fmt.Sprintf("change to %v, commit delay %v, restart %t, stop after %v", next, commitDelay, restartsAgent, runTime)
					w, receiver := newAnnouncingWorker(previous, commitDelay), newAnnouncingWorker(previous, commitDelay)
					if restartsAgent {
						w.peer.transportState, w.applied = transportState{}, appliedTunnel{}
					}
					w.runAgent(next, runTime)
					receiver.peer.route.Tunnel = w.peers.own.Tunnel
					for _, setting := range []api.TunnelKind{next, previous} {
						receiver.runAgent(setting, time.Minute)
						require.True(t, receiver.peer.uses(w.peer.sendTransport), "%s: the peer must accept its packets under %v", step, setting)
					}

					w.runAgent(previous, time.Minute)
					receiver.runAgent(previous, time.Minute)
					require.False(t, w.peers.isChangingTunnel(), "%s: the returned agent must acknowledge", step)
					require.False(t, receiver.peer.isChanging(), "%s: the peer must close the other tunnel", step)
				}
			}
		}
	}
}

func TestAnnouncedChangeCompletes(t *testing.T) {
	w := newAnnouncingWorker(api.TunnelKind_TUNNEL_KIND_VXLAN, 2*time.Second)
	w.runAgent(api.TunnelKind_TUNNEL_KIND_WIREGUARD, transportSwitchDelay+checkInterval)
	require.Equal(t, wireGuardTransport, w.peer.sendTransport)
	w.runAgent(api.TunnelKind_TUNNEL_KIND_WIREGUARD, transportSwitchDelay)
	require.EqualValues(t, api.TunnelKind_TUNNEL_KIND_WIREGUARD, w.applied.kind.Load())
}
