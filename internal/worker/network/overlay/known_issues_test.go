package overlay

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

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

func TestNewTaskReachesAWorkerThatKnowsOnlyThePreviousRange(t *testing.T) {
	dockertest.RequireIsolation(t)
	address := getTaskAddress(1, 9)
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	startServer(t, startTask(t, routers[1], uint64(address), address, "red"))
	oldClient := startTask(t, routers[0], 1, getTaskAddress(0, 2), "red")
	changeAddressRange(t, routers[0])
	require.NoError(t, sendRequest(oldClient, "tcp4", "10.0.0.1:80", 0))
	newClient := startTask(t, routers[0], 2, routers[0].path.peers.own.Subnet+3, "red")
	knownissue.ExpectFailure(t, "NET-31", dockertest.RunInNetworkNamespace(newClient, func() error {
		connection, err := net.DialTimeout("tcp4", "10.0.0.1:80", 2*time.Second)
		if err != nil {
			return err
		}
		return connection.Close()
	}))
}

func TestStoppingTaskCanRespondToAnAcceptedDatagram(t *testing.T) {
	dockertest.RequireIsolation(t)
	endpoint := &workerpb.DirectoryEndpoint{Address: getTaskAddress(0, 9)}
	router := openRouters(t, setService(nil, "red", 1, endpoint))[0]
	var server net.PacketConn
	require.NoError(t, dockertest.RunInNetworkNamespace(startTask(t, router, uint64(endpoint.Address), endpoint.Address, "red"), func() (err error) {
		server, err = net.ListenPacket("udp4", ":80")
		return err
	}))
	defer server.Close()
	var client net.Conn
	require.NoError(t, dockertest.RunInNetworkNamespace(startTask(t, router, 1, getTaskAddress(0, 2), "red"), func() (err error) {
		client, err = net.Dial("udp4", "10.64.0.1:80")
		return err
	}))
	defer client.Close()
	payload := []byte{0}
	lo.Must(client.Write(payload))
	require.NoError(t, server.SetDeadline(time.Now().Add(time.Minute)))
	_, sender := lo.Must2(server.ReadFrom(payload))

	successor := &workerpb.DirectoryEndpoint{Address: getTaskAddress(0, 10)}
	startTask(t, router, uint64(successor.Address), successor.Address, "red")
	endpoint.IsFallback, endpoint.IsLeaving = true, true
	router.ApplyView(getWorkerKey(0), setService(router.view, "red", 1, endpoint, successor))
	require.NoError(t, router.update(t.Context(), false))
	router.path.flows.deleteRequestedFlows()

	lo.Must(server.WriteTo(payload, sender))
	require.NoError(t, client.SetDeadline(time.Now().Add(2*time.Second)))
	_, err := client.Read(payload)
	knownissue.ExpectFailure(t, "NET-28", err)
}

func TestWorkerKeepsWireGuardForAPeerWhoseAgentIsStopped(t *testing.T) {
	route, changedAt := &workerpb.DirectoryRoute{Tunnel: &api.WorkerTunnel{}, IsDown: true}, time.Unix(0, 0)
	peers, p := &peerSet{own: route, settings: &api.NetworkSettings{Tunnel: api.TunnelKind_TUNNEL_KIND_WIREGUARD}}, &peer{route: route}
	peers.refreshTransport(p, changedAt.Add(-time.Hour))
	atStoppedAgent := p.transportState
	peers.settings.Tunnel = api.TunnelKind_TUNNEL_KIND_VXLAN
	peers.refreshTransport(p, changedAt)
	peers.refreshTransport(p, changedAt.Add(transportSwitchDelay))
	var violation error
	if !atStoppedAgent.uses(p.sendTransport) {
		violation = errors.New("the sender uses a transport that the receiver lacks")
	}
	knownissue.ExpectFailure(t, "NET-32", violation)
}
