package overlay

import (
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// makeRemoteRoute returns the route of a worker on another machine, which does not exist.
func makeRemoteRoute(workerIndex int) *workerpb.DirectoryRoute {
	key := getWorkerKey(workerIndex)
	return &workerpb.DirectoryRoute{
		Subnet: getTaskAddress(workerIndex, 0), Address: fmt.Sprint("192.0.2.", workerIndex), KeyPrefix: key[:directory.KeyPrefixLength],
	}
}

// encapsulateDatagram returns a VXLAN packet for the worker with route, which holds text for UDP port 80 of destination.
// It has the tag of task 1.
func encapsulateDatagram(route *workerpb.DirectoryRoute, sourceMAC net.HardwareAddr, source, destination uint32, text string) []byte {
	header := []byte{0x45, tagFlag << 2, 0, byte(28 + len(text)), 0, 0, 0, 0, byte(computeTaskTag(1).ttl), syscall.IPPROTO_UDP, 0, 0}
	header = slices.Concat(header, ConvertAddress(source).AsSlice(), ConvertAddress(destination).AsSlice())
	sum := uint32(0)
	for word := range slices.Chunk(header, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(header[10:], ^uint16(sum+sum>>16))
	id, mac := getVXLANIdentity(vxlanTransport, route)
	return slices.Concat(
		binary.BigEndian.AppendUint32([]byte{8, 0, 0, 0}, uint32(id)<<8), []byte(mac), []byte(sourceMAC), []byte{8, 0},
		header, []byte{0, 80, 0, 80, 0, byte(8 + len(text)), 0, 0}, []byte(text))
}

func TestVXLANAcceptsOnlyPeersWithoutTheHostsTable(t *testing.T) {
	dockertest.RequireIsolation(t)
	peerRoute, address := makeRemoteRoute(2), getTaskAddress(0, 2)
	router := openRoutersWithTunnel(t, discovery.View{}, api.TunnelKind_TUNNEL_KIND_VXLAN, peerRoute)[0]
	var receiver net.PacketConn
	require.NoError(t, dockertest.RunInNetworkNamespace(startTask(t, router, 1, address, "red"), func() (err error) {
		receiver, err = net.ListenPacket("udp4", ":80")
		return err
	}))
	defer receiver.Close()
	runNFT(t, router.site.host, "flush ruleset")

	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			lo.Must0(syscall.SetsockoptInt(int(descriptor), syscall.SOL_IP, syscall.IP_TRANSPARENT, 1))
		})
	}}
	sendPacket := func(host string, sourceMAC net.HardwareAddr, text string) {
		sender := lo.Must(config.ListenPacket(t.Context(), "udp4", host+":0"))
		defer sender.Close()
		packet := encapsulateDatagram(router.path.peers.own, sourceMAC, getTaskAddress(2, 2), address, text)
		lo.Must(sender.WriteTo(packet, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: VXLANPort}))
	}
	_, peerMAC := getVXLANIdentity(vxlanTransport, peerRoute)
	sendPacket("192.0.2.99", net.HardwareAddr{2, 0, 0, 0, 0, 1}, "another host")
	sendPacket("192.0.2.99", peerMAC, "another host with the peer's MAC address")
	sendPacket(peerRoute.Address, peerMAC, "the peer")

	buffer := make([]byte, 256)
	require.NoError(t, receiver.SetDeadline(time.Now().Add(time.Minute)))
	length, _, err := receiver.ReadFrom(buffer)
	require.NoError(t, err)
	require.Equal(t, "the peer", string(buffer[:length]))
}

func TestVXLANConnectsTwoWorkersOfOneMachine(t *testing.T) {
	dockertest.RequireIsolation(t)
	address := getTaskAddress(1, 9)
	routers := openRoutersWithTunnel(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}), api.TunnelKind_TUNNEL_KIND_VXLAN)
	client := startTask(t, routers[0], 1, getTaskAddress(0, 2), "red")
	startServer(t, startTask(t, routers[1], uint64(address), address, "red"))
	require.NoError(t, sendRequest(client, "tcp4", "10.64.0.1:80", 0))
}

func TestWorkersWithoutTunnelKeysUseTheTransportOfLevel2(t *testing.T) {
	dockertest.RequireIsolation(t)
	router := openRoutersWithTunnel(t, discovery.View{}, api.TunnelKind_TUNNEL_KIND_UNSPECIFIED, makeRemoteRoute(2))[0]
	routes := lo.Must(router.path.routes.listRoutes(peersTable))
	device := lo.Must(router.site.links.LinkByName(level2VXLANName))
	require.Equal(t, device.Attrs().Index, routes[getSubnet(ConvertAddress(getTaskAddress(2, 0)))].LinkIndex)
}

func TestVXLANSeparatesWorkersWhoseKeysStartWithTheSameBytes(t *testing.T) {
	dockertest.RequireIsolation(t)
	earlier, later, key := makeRemoteRoute(2), makeRemoteRoute(3), getWorkerKey(2)
	key[directory.MACPrefixLength]++
	later.KeyPrefix = directory.EncodeRouteID(key[:], 3, true)
	router := openRoutersWithTunnel(t, discovery.View{}, api.TunnelKind_TUNNEL_KIND_VXLAN, earlier, later)[0]
	machines := map[string]string{}
	for _, entry := range lo.Must(router.site.links.NeighList(router.path.tunnels.links[vxlanTransport].Attrs().Index, syscall.AF_BRIDGE)) {
		machines[entry.HardwareAddr.String()] = entry.IP.String()
	}
	require.Equal(t, map[string]string{
		makeMAC(macOfTunnel, earlier.KeyPrefix).String(): earlier.Address, "02:75:00:00:00:03": later.Address,
	}, machines)
}
