package overlay

import (
	"errors"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestFragmentedDatagramDoesNotReachATaskWithTheSameTagTTL(t *testing.T) {
	dockertest.RequireIsolation(t)
	address, otherID := getTaskAddress(1, 9), uint64(2)
	for computeTaskTag(otherID).ttl != computeTaskTag(uint64(address)).ttl {
		otherID++
	}
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	client := startTask(t, routers[0], 1, getTaskAddress(0, 2), "red")
	startServer(t, startTask(t, routers[1], otherID, address, "blue"))
	var violation error
	if sendRequest(client, "udp4", "10.64.0.1:80", 5000) == nil {
		violation = errors.New("a task on another network has responded")
	}
	knownissue.ExpectFailure(t, "NET-3", violation)
}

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
