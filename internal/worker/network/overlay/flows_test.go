package overlay

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// listenUDP opens port 80 in the network namespace at path.
func listenUDP(t *testing.T, path string) (socket net.PacketConn) {
	require.NoError(t, dockertest.RunInNetworkNamespace(path, func() (err error) {
		socket, err = net.ListenPacket("udp4", ":80")
		return err
	}))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// transferDatagram returns the source address that receiver sees.
func transferDatagram(t *testing.T, sender, receiver net.PacketConn, destination net.Addr) net.Addr {
	t.Helper()
	lo.Must(sender.WriteTo([]byte{0}, destination))
	require.NoError(t, receiver.SetDeadline(time.Now().Add(time.Minute)))
	_, source, err := receiver.ReadFrom([]byte{0})
	require.NoError(t, err)
	return source
}

// applyEndpoints replaces the endpoints of the service of setService, and deletes the outdated flows.
func applyEndpoints(t *testing.T, routers [2]*Router, endpoints ...*workerpb.DirectoryEndpoint) {
	for index, router := range routers {
		view := setService(router.view, "red", 1, endpoints...)
		if index > 0 {
			delete(view, ingressSelection)
		}
		router.ApplyView(getWorkerKey(index), view)
		require.NoError(t, router.update(t.Context(), false))
		router.path.flows.deleteRequestedFlows()
	}
}

func TestStoppingTaskCanRespondToAnAcceptedDatagram(t *testing.T) {
	dockertest.RequireIsolation(t)
	for serverIndex := range 2 {
		for _, target := range []*net.UDPAddr{{IP: net.IPv4(10, 64, 0, 1), Port: 80}, {IP: net.IPv4(127, 0, 0, 1), Port: 10001}} {
			t.Run(fmt.Sprint("worker ", serverIndex, " through ", target), func(t *testing.T) {
				routers, clientPath := openRouters(t, setService(nil, "red", 1)), "/proc/1/ns/net"
				if !target.IP.IsLoopback() {
					clientPath = startTask(t, routers[0], 1, getTaskAddress(0, 2), "red")
				}
				client, sources := listenUDP(t, clientPath), map[net.PacketConn]net.Addr{}
				var endpoints []*workerpb.DirectoryEndpoint
				for index := range 3 {
					address := getTaskAddress(serverIndex, 9+index)
					server := listenUDP(t, startTask(t, routers[serverIndex], uint64(address), address, "red"))
					endpoints = append(endpoints, &workerpb.DirectoryEndpoint{Address: address, IngressPorts: []*api.Port{{Protocol: "udp"}}})
					applyEndpoints(t, routers, endpoints...)
					sources[server] = transferDatagram(t, client, server, target)
					endpoints[index].IsFallback, endpoints[index].IsLeaving = true, true
				}
				requireResponses := func() {
					for server, source := range sources {
						require.Equal(t, target.String(), transferDatagram(t, server, client, source).String())
					}
				}
				requireResponses()
				// The ingress port of a large service has no stopping endpoints.
				applyEndpoints(t, routers, endpoints[2])
				requireResponses()
			})
		}
	}
}

// NET-121: the response to a query of a stop hold describes the flows too.
func TestEndpointIsInUseUntilItsFlowsAreDeleted(t *testing.T) {
	dockertest.RequireIsolation(t)
	first, second := &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 9)}, &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 10)}
	routers := openRouters(t, setService(nil, "red", 1, first))
	sender, address := routers[0], ConvertAddress(first.Address)
	client := listenUDP(t, startTask(t, sender, 1, getTaskAddress(0, 2), "red"))
	stopping := listenUDP(t, startTask(t, routers[1], uint64(first.Address), first.Address, "red"))
	replacement := listenUDP(t, startTask(t, routers[1], uint64(second.Address), second.Address, "red"))
	target := &net.UDPAddr{IP: net.IPv4(10, 64, 0, 1), Port: 80}
	transferDatagram(t, client, stopping, target)
	requireState := func(expected resolver.EndpointState) {
		t.Helper()
		require.NoError(t, sender.update(t.Context(), false))
		states := sender.site.getResolver().ReadEndpointStates(getSubnet(address).Addr())
		require.Equal(t, expected, states.GetState(address))
	}

	first.IsFallback, first.IsLeaving = true, true
	sender.ApplyView(getWorkerKey(0), setService(sender.view, "red", 1, first, second))
	requireState(resolver.EndpointInUse)
	transferDatagram(t, client, stopping, target)
	requireState(resolver.EndpointInUse)
	sender.path.flows.deleteRequestedFlows()
	requireState(resolver.EndpointLeaving)
	transferDatagram(t, client, replacement, target)
}

func TestStoppingTaskKeepsItsFlowsUntilItExits(t *testing.T) {
	dockertest.RequireIsolation(t)
	first, second := &workerpb.DirectoryEndpoint{Address: getTaskAddress(0, 9)}, &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 9)}
	other := &workerpb.DirectoryEndpoint{Address: getTaskAddress(0, 2)}
	routers := openRouters(t, setService(setService(nil, "red", 2, other), "red", 1, first))
	stoppingPath, otherPath := startTask(t, routers[0], uint64(first.Address), first.Address, "red"), startTask(t, routers[0], uint64(other.Address), other.Address, "red")
	stopping, server := listenUDP(t, stoppingPath), listenUDP(t, otherPath)
	target := &net.UDPAddr{IP: net.IPv4(10, 64, 0, 2), Port: 80}
	source := transferDatagram(t, stopping, server, target)
	transferDatagram(t, server, stopping, &net.UDPAddr{IP: net.IPv4(10, 64, 0, 1), Port: 80})

	first.IsFallback, first.IsLeaving = true, true
	applyEndpoints(t, routers, first, second)
	require.Equal(t, target.String(), transferDatagram(t, server, stopping, source).String())

	routers[0].RemoveTask(uint64(first.Address))
	applyEndpoints(t, routers, second)
	require.NoError(t, routers[0].site.router.Run(func() error {
		for _, flow := range lo.Must(netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)) {
			if address := ConvertAddress(first.Address); convertIP(flow.Forward.SrcIP) == address || convertIP(flow.Reverse.SrcIP) == address {
				return fmt.Errorf("the next task with the address could use the flow %v", flow)
			}
		}
		return nil
	}))
}
