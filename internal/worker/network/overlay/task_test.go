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

func TestFirstPacketOfANewTaskIsNotDropped(t *testing.T) {
	dockertest.RequireIsolation(t)
	router := openRouters(t, discovery.View{})[0]
	for index := range 100 {
		var droppedCount uint64
		require.NoError(t, dockertest.RunInNetworkNamespace(startTask(t, router, uint64(1+index), getTaskAddress(0, 2+index)), func() error {
			connection := lo.Must(net.Dial("udp4", "127.0.0.11:53"))
			lo.Must(connection.Write([]byte{0}))
			droppedCount = lo.Must(netlink.LinkByName(InterfaceName)).Attrs().Statistics.TxDropped
			return connection.Close()
		}))
		require.Zero(t, droppedCount, "task %d", index)
	}
}
