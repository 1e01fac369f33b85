package overlay

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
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
