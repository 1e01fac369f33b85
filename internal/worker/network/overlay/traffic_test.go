package overlay

import (
	"net"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

func TestTrafficEqualsTheCountersOfTheTasksInterface(t *testing.T) {
	dockertest.RequireIsolation(t)
	router := openRouters(t, discovery.View{})[0]
	sender := startTask(t, router, 1, getTaskAddress(0, 2))
	startTask(t, router, 2, getTaskAddress(0, 3))
	router.AddTask(3, &Attachment{Address: ConvertAddress(getTaskAddress(0, 4))})
	var counters *netlink.LinkStatistics
	require.NoError(t, dockertest.RunInNetworkNamespace(sender, func() error {
		// The router drops the datagram, because the tasks share no network.
		connection := lo.Must(net.Dial("udp4", ConvertAddress(getTaskAddress(0, 3)).String()+":9"))
		lo.Must(connection.Write(make([]byte, 1000)))
		counters = lo.Must(netlink.LinkByName(InterfaceName)).Attrs().Statistics
		return connection.Close()
	}))
	require.Greater(t, counters.TxBytes, uint64(1000))
	require.Equal(t, map[uint64]Traffic{1: {ReceivedBytes: counters.RxBytes, TransmittedBytes: counters.TxBytes}, 2: {}}, lo.Must(router.ReadTraffic()))
}
