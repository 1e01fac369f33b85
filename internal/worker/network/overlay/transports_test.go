package overlay

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

func TestWorkerAcceptsThePeersTransportAfterAChangeIsUndone(t *testing.T) {
	// undoChange returns the peer of a worker that has seen the setting WireGuard for duration.
	undoChange := func(duration time.Duration) *peer {
		route := &workerpb.DirectoryRoute{Tunnel: &api.WorkerTunnel{}}
		peers, p := &peerSet{own: route}, &peer{route: route}
		setTunnel := func(kind api.TunnelKind, age time.Duration) {
			peers.settings = &api.NetworkSettings{Tunnel: kind}
			peers.refreshTransport(p, time.Unix(0, 0).Add(-age))
		}
		setTunnel(api.TunnelKind_TUNNEL_KIND_VXLAN, time.Hour)
		setTunnel(api.TunnelKind_TUNNEL_KIND_WIREGUARD, duration)
		setTunnel(api.TunnelKind_TUNNEL_KIND_WIREGUARD, 0)
		setTunnel(api.TunnelKind_TUNNEL_KIND_VXLAN, 0)
		return p
	}
	atSender, atReceiver := undoChange(transportSwitchDelay), undoChange(transportSwitchDelay-checkInterval)
	require.True(t, atReceiver.uses(atSender.sendTransport))
	require.True(t, atSender.uses(atReceiver.sendTransport))
}

func TestRestartedAgentContinuesAChangeOfTransport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, routes := filepath.Join(t.TempDir(), transportsFileName), []*workerpb.DirectoryRoute{makeRemoteRoute(0), makeRemoteRoute(1)}
		routes[0].Tunnel, routes[1].Tunnel = &api.WorkerTunnel{}, &api.WorkerTunnel{}
		applyTunnel := func(peers *peerSet, kind api.TunnelKind) *peer {
			group := &workerpb.DirectoryRoutes{Settings: &api.NetworkSettings{Tunnel: kind}, Routes: routes}
			groups := (*directory.Node)(nil).Set(directory.EncodeID(0), api.Encode(group), nil)
			groups.Seal(0)
			peers.applyRoutes(getWorkerKey(0), groups)
			peers.refreshTransport(peers.ordered[0], time.Now())
			peers.saveTransports(path)
			return peers.ordered[0]
		}
		restartAfter := func(delay time.Duration) *peer {
			time.Sleep(delay)
			return applyTunnel(&peerSet{adoptedTransports: loadTransports(path)}, api.TunnelKind_TUNNEL_KIND_WIREGUARD)
		}
		first := &peerSet{}
		applyTunnel(first, api.TunnelKind_TUNNEL_KIND_VXLAN)
		applyTunnel(first, api.TunnelKind_TUNNEL_KIND_WIREGUARD)

		p := restartAfter(time.Second)
		require.Equal(t, vxlanTransport, p.sendTransport)
		require.True(t, p.uses(wireGuardTransport))
		p = restartAfter(transportSwitchDelay - time.Second)
		require.Equal(t, wireGuardTransport, p.sendTransport)
		require.True(t, p.usesVXLAN())
		require.False(t, restartAfter(transportOverlap-transportSwitchDelay).usesVXLAN())
	})
}

func TestWorkerKeepsWireGuardForAPeerWhoseAgentIsStopped(t *testing.T) {
	createReport := func(kind api.TunnelKind) (report taskReport) {
		p := newRecordedPlanner()
		p.setTasks(map[uint64]*localTask{1: {Attachment: &Attachment{Address: ConvertAddress(getTaskAddress(1, 2))}}})
		p.setTunnel(kind)
		require.NoError(t, json.Unmarshal([]byte(p.writtenRecords[resolver.ProbeKey]), &report))
		return report
	}
	route, changedAt := &workerpb.DirectoryRoute{Tunnel: &api.WorkerTunnel{}}, time.Now().Add(-time.Hour)
	peers, p := &peerSet{own: route, settings: &api.NetworkSettings{Tunnel: api.TunnelKind_TUNNEL_KIND_WIREGUARD}}, &peer{route: route}
	peers.ordered, p.report = []*peer{p}, createReport(peers.settings.Tunnel)
	peers.refreshTransport(p, changedAt.Add(-time.Hour))
	peers.settings.Tunnel = api.TunnelKind_TUNNEL_KIND_VXLAN
	requireTransport := func(age time.Duration, expected transport, acceptsWireGuard bool) {
		t.Helper()
		peers.refreshTransport(p, changedAt.Add(age))
		require.Equal(t, expected, p.sendTransport)
		require.Equal(t, acceptsWireGuard, p.uses(wireGuardTransport))
	}
	requireTransport(0, wireGuardTransport, true)
	requireTransport(2*transportOverlap, wireGuardTransport, true)

	// The cluster marks the peer as down, and this agent restarts.
	path := filepath.Join(t.TempDir(), transportsFileName)
	peers.saveTransports(path)
	route.IsDown, p.probeState, p.transportState = true, probeState{}, loadTransports(path)[""]
	requireTransport(time.Hour, wireGuardTransport, true)

	route.IsDown, p.report = false, createReport(peers.settings.Tunnel)
	requireTransport(2*time.Hour, vxlanTransport, true)
	requireTransport(2*time.Hour+transportOverlap, vxlanTransport, false)
}
