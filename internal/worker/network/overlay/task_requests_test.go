package overlay

import (
	"context"
	"net"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

func TestPacketToAnUnknownTaskOfALargeNetworkSubscribesToItsOwner(t *testing.T) {
	dockertest.RequireIsolation(t)
	address, network := getTaskAddress(1, 9), directory.Selection{Scope: "red"}
	view := setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address})
	addNetwork(view, "red", directory.MaxSelectedNames)
	view[network].Seal(0)
	routers, target := openRouters(t, view), ConvertAddress(address).String()+":80"
	client := startTask(t, routers[0], 1, getTaskAddress(0, 2), "red")
	startServer(t, startTask(t, routers[1], uint64(address), address, "red"))

	ctx, cancel := context.WithTimeout(t.Context(), updateTimeout)
	defer cancel()
	// The kernel's record of a packet expires, so the client repeats it.
	require.NoError(t, wait.Until(ctx, checkInterval, func() bool {
		require.NoError(t, dockertest.RunInNetworkNamespace(client, func() error {
			connection := lo.Must(net.Dial("udp4", target))
			lo.Must(connection.Write([]byte{0}))
			return connection.Close()
		}))
		require.NoError(t, routers[0].update(ctx, true))
		return len(routers[0].site.getResolver().ListRequests()) > 0
	}))
	pointer := directory.Selection{Scope: "red", Name: resolver.FormatPointerName(ConvertAddress(address))}
	taskName := directory.Selection{Scope: "red", Name: resolver.FormatTaskName(uint64(address))}
	require.Contains(t, routers[0].ListSelections(), pointer)
	lo.Must(routers[0].site.getResolver().AddRequest(taskName))

	owner := directory.Selection{Scope: "red", Name: "service1"}
	routers[0].ApplyView(getWorkerKey(0), lo.Assign(view, discovery.View{owner: view[network].FindNested(owner.Name)}))
	require.Contains(t, routers[0].ListSelections(), owner)
	require.Equal(t, []directory.Selection{owner}, routers[0].site.getResolver().ListRequests())
	require.NoError(t, routers[0].update(t.Context(), false))
	require.NoError(t, sendRequest(client, "tcp4", target, 0))
}

func TestPacketToAnUnknownVirtualAddressOfALargeNetworkSubscribesToItsService(t *testing.T) {
	dockertest.RequireIsolation(t)
	network, owner := directory.Selection{Scope: "red"}, directory.Selection{Scope: "red", Name: "service1"}
	view := setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 9)})
	addNetwork(view, "red", directory.MaxSelectedNames)
	view[network].Seal(0)
	router := openRouters(t, view)[0]
	client := startTask(t, router, 1, getTaskAddress(0, 2), "red")
	ctx, cancel := context.WithTimeout(t.Context(), updateTimeout)
	defer cancel()
	require.NoError(t, wait.Until(ctx, checkInterval, func() bool {
		sendDatagram(t, client, directory.GetServiceAddress(testRange, 1), "")
		require.NoError(t, router.update(ctx, true))
		return len(router.site.getResolver().ListRequests()) > 0
	}))
	router.ApplyView(getWorkerKey(0), lo.Assign(view, discovery.View{owner: view[network].FindNested(owner.Name)}))
	require.Contains(t, router.ListSelections(), owner)
}
