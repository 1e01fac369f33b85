package overlay

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestFragmentedDatagramOfATaskWithALargerMTUThanTheTunnelArrives(t *testing.T) {
	dockertest.RequireIsolation(t)
	address := getTaskAddress(1, 9)
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	socket := listenForDatagrams(t, startTask(t, routers[1], uint64(address), address, "red"))
	routers[0].site.linkMTU.Add(100)
	client, text := startTask(t, routers[0], 1, getTaskAddress(0, 2), "red"), strings.Repeat("x", 3000)
	routers[0].path.checkedLinkMTU = routers[0].site.linkMTU.Load()
	// The check finds the link's real MTU.
	require.NoError(t, routers[0].update(t.Context(), true))
	sendDatagram(t, client, address, text)
	sendDatagram(t, client, address, "next")
	require.Equal(t, text, receiveDatagram(t, socket))
}
