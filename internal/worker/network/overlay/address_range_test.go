package overlay

import (
	"context"
	"maps"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// changeAddressRange gives router a view with a new address range.
func changeAddressRange(t *testing.T, router *Router) {
	view, group := maps.Clone(router.view), &workerpb.DirectoryRoutes{}
	require.NoError(t, group.UnmarshalVT(view[routesSelection].Value))
	group.Settings.HasPreviousAddressRange, group.Settings.PreviousAddressRange = true, testRange
	group.Settings.AddressRange = &api.AddressRange{Address: 10 << 24, PrefixLength: 12}
	for index, route := range group.Routes {
		route.Subnet, route.PreviousSubnet = directory.GetSubnet(group.Settings.AddressRange, uint32(index), 0), route.Subnet
	}
	view[routesSelection] = view[routesSelection].Set(directory.EncodeID(0), api.Encode(group), nil)
	view[routesSelection].Seal(0)
	router.ApplyView(router.pending.workerKey, view)
	require.NoError(t, router.update(t.Context(), true))
}

func TestIngressReachesAWorkerThatKnowsOnlyThePreviousRange(t *testing.T) {
	dockertest.RequireIsolation(t)
	address := getTaskAddress(1, 9)
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	startServer(t, startTask(t, routers[1], uint64(address), address, "red"))

	changeAddressRange(t, routers[0])
	require.NoError(t, sendRequest("/proc/1/ns/net", "tcp4", "127.0.0.1:10001", 0))
}

func TestNewTaskReachesAWorkerThatKnowsOnlyThePreviousRange(t *testing.T) {
	dockertest.RequireIsolation(t)
	address := getTaskAddress(1, 9)
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	server := listenUDP(t, startTask(t, routers[1], uint64(address), address, "red"))
	changeAddressRange(t, routers[0])
	// requireSource starts a client at clientAddress, whose request must arrive from expected and get a response.
	requireSource := func(clientAddress, expected uint32) {
		client := listenUDP(t, startTask(t, routers[0], uint64(clientAddress), clientAddress, "red"))
		source := transferDatagram(t, client, server, &net.UDPAddr{IP: net.IPv4(10, 0, 0, 1), Port: 80})
		require.Equal(t, ConvertAddress(expected), convertIP(source.(*net.UDPAddr).IP))
		transferDatagram(t, server, client, source)
	}
	ctx, cancel := context.WithTimeout(t.Context(), updateTimeout)
	defer cancel()
	probeUntil := func(isDone func() bool) {
		require.NoError(t, wait.Until(ctx, checkInterval, func() bool { return routers[0].update(ctx, true) == nil && isDone() }))
	}
	own, p := routers[0].path.peers.own, routers[0].path.peers.ordered[0]
	probeUntil(func() bool { return !p.reportedAt.IsZero() })
	requireSource(own.PreviousSubnet+2, own.PreviousSubnet+2)
	requireSource(own.Subnet+3, own.PreviousSubnet+1)

	changeAddressRange(t, routers[1])
	probeUntil(func() bool { return !p.mayLackCurrentRange() })
	requireSource(own.Subnet+4, own.Subnet+4)
}
