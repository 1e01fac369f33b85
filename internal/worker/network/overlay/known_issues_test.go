package overlay

import (
	"errors"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestWorkerKeepsVXLANForAPeerWhoseAgentIsStopped(t *testing.T) {
	route, changedAt := &workerpb.DirectoryRoute{Tunnel: &api.WorkerTunnel{}, IsDown: true}, time.Unix(0, 0)
	peers, p := &peerSet{own: route, settings: &api.NetworkSettings{Tunnel: api.TunnelKind_TUNNEL_KIND_VXLAN}}, &peer{route: route}
	peers.refreshTransport(p, changedAt.Add(-time.Hour))
	atStoppedAgent := p.transportState
	peers.settings.Tunnel = api.TunnelKind_TUNNEL_KIND_WIREGUARD
	peers.refreshTransport(p, changedAt)
	peers.refreshTransport(p, changedAt.Add(transportSwitchDelay))
	var violation error
	if !atStoppedAgent.uses(p.sendTransport) {
		violation = errors.New("the sender uses a transport that the receiver lacks")
	}
	knownissue.ExpectFailure(t, "NET-32", violation)
}
