package overlay

import (
	"maps"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestVirtualAddressLeadsToATaskOnTheNetworkOfTheClient(t *testing.T) {
	dockertest.RequireIsolation(t)
	redAddress, blueAddress := getTaskAddress(1, 8), getTaskAddress(1, 9)
	view := setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: redAddress})
	maps.Copy(view, setService(nil, "blue", 1, &workerpb.DirectoryEndpoint{Address: blueAddress, IsFallback: true}))
	maps.Copy(view, setService(nil, "green", 1, &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 10), IsFallback: true, IsUnready: true}))
	routers := openRouters(t, view)
	for network, address := range map[string]uint32{"red": redAddress, "blue": blueAddress} {
		startServer(t, startTask(t, routers[1], uint64(address), address, network))
	}
	for index, network := range []string{"red", "blue"} {
		client := startTask(t, routers[0], uint64(1+index), getTaskAddress(0, 2+index), network)
		for range 20 {
			require.NoError(t, sendRequest(client, "tcp4", "10.64.0.1:80", 0), network)
			require.NoError(t, sendRequest(client, "udp4", "10.64.0.1:80", 10), network)
		}
	}
	client := startTask(t, routers[0], 3, getTaskAddress(0, 4), "green")
	require.ErrorIs(t, sendRequest(client, "tcp4", "10.64.0.1:80", 0), syscall.ECONNREFUSED)
}
