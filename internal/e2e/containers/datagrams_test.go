package containers

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func listenUDPInNamespace(t *testing.T, namespace string, port int) (socket *net.UDPConn) {
	require.NoError(t, dockertest.RunInNetworkNamespace(namespace, func() (err error) {
		socket, err = net.ListenUDP("udp4", &net.UDPAddr{Port: port})
		return err
	}))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// The first datagrams of each pair need an announcement. None is sent again, so a lost or delivered announcement fails the test.
func TestFirstDatagramsBetweenMachinesArriveExactlyOnce(t *testing.T) {
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	machines := n.addMachines(2, executablePath)
	n.pushImage("web:1", "1")
	server := machines[0].createService("server", "--network a --publish 8080:53/udp --publish 8081:80")
	listener, buffer := listenUDPInNamespace(t, server.namespace, 53), make([]byte, 1<<16)
	// requireDatagrams sends totalBytes at once, which the kernel splits into datagrams of byteCount.
	requireDatagrams := func(namespace, address string, byteCount, totalBytes int) {
		client := listenUDPInNamespace(t, namespace, 0)
		if byteCount < totalBytes {
			lo.Must0(lo.Must(client.SyscallConn()).Control(func(descriptor uintptr) {
				lo.Must0(unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_SEGMENT, byteCount))
			}))
		}
		lo.Must(client.WriteToUDPAddrPort(make([]byte, totalBytes), netip.MustParseAddrPort(address)))
		for range totalBytes / byteCount {
			require.NoError(t, listener.SetDeadline(time.Now().Add(time.Minute)))
			length, sender, err := listener.ReadFromUDPAddrPort(buffer)
			require.NoError(t, err, "%d bytes to %s", totalBytes, address)
			require.Equal(t, make([]byte, byteCount), buffer[:length])
			lo.Must(listener.WriteToUDPAddrPort(buffer[:length], sender))
			require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
			require.Equal(t, byteCount, lo.Must(client.Read(buffer)), "the response from %s", address)
		}
	}
	for _, tunnel := range []string{"wireguard", "vxlan"} {
		n.selectTunnel(tunnel, machines)
		for name, sizes := range map[string][2]int{"fragmented": {5000, 5000}, "segmented": {1000, 4000}} {
			caller := machines[1].createService(tunnel+"-"+name, "--network a")
			n.waitForConnection(caller, "server")
			requireDatagrams(caller.namespace, server.address+":53", sizes[0], sizes[1])
		}
		n.waitUntil("the ingress port", func() bool { return canConnect(outsideNamespace, machines[1].address+":8081") })
		requireDatagrams(outsideNamespace, machines[1].address+":8080", 5000, 5000)
	}
	ruleset := n.expectScript(machines[0].getRuntimePath("router"), "nft list set ip quorate numbering_subnets")
	require.Contains(t, ruleset, "elements", "the receiver requires no task numbers")
}
