package overlay

import (
	"io"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/peering"
)

func TestClosedConnectionCountsOnlyForTheSubnetOfItsClient(t *testing.T) {
	dockertest.RequireIsolation(t)
	address := getTaskAddress(1, 9)
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	client, server := connectSockets(t, hostNamespacePath, startTask(t, routers[1], uint64(address), address, "red"), "127.0.0.1:10001")
	listStates := func() []peering.Connections {
		bySubnet, err := routers[1].site.listConnections()
		require.NoError(t, err)
		getSubnetOf := func(index int) netip.Prefix { return getSubnet(ConvertAddress(getTaskAddress(index, 0))) }
		return []peering.Connections{bySubnet[getSubnetOf(0)], bySubnet[getSubnetOf(1)]}
	}
	require.Equal(t, []peering.Connections{peering.OpenConnections, peering.OpenConnections}, listStates())
	require.NoError(t, client.SetLinger(0))
	require.NoError(t, client.Close())
	_, err := io.ReadAll(server)
	require.Error(t, err, "the reset has not passed the router")
	require.Equal(t, []peering.Connections{peering.ClosedConnections, peering.NoConnections}, listStates())
}
