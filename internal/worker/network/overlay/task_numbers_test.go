package overlay

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/nftables"
)

// datagramSizes holds both sides of the shortest datagram with room for a number, and one that is fragmented.
var datagramSizes = []int{1, 7, 8, 1000, 5000}

// findTaskWithSameTag returns another ID than taskID whose tag is equal in all bits.
func findTaskWithSameTag(taskID uint64) uint64 {
	tag, otherID := computeTaskTag(taskID), uint64(2)
	for computeTaskTag(otherID) != tag {
		otherID++
	}
	return otherID
}

// listenForDatagrams returns a socket on UDP port 80 of the network namespace at path.
func listenForDatagrams(t *testing.T, path string) (socket net.PacketConn) {
	require.NoError(t, dockertest.RunInNetworkNamespace(path, func() (err error) {
		socket, err = net.ListenPacket("udp4", ":80")
		return err
	}))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// sendDatagram sends text to port 80 of address from a new socket in the network namespace at path.
func sendDatagram(t *testing.T, path string, address uint32, text string) {
	require.NoError(t, dockertest.RunInNetworkNamespace(path, func() error {
		socket := lo.Must(net.ListenUDP("udp4", nil))
		defer socket.Close()
		_, err := socket.WriteToUDPAddrPort([]byte(text), netip.AddrPortFrom(ConvertAddress(address), 80))
		return err
	}))
}

func receiveDatagram(t *testing.T, socket net.PacketConn) string {
	buffer := make([]byte, 1<<16)
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	length, _, err := socket.ReadFrom(buffer)
	require.NoError(t, err)
	return string(buffer[:length])
}

func TestOutdatedEndpointDoesNotLeadToATaskWithTheSameTag(t *testing.T) {
	dockertest.RequireIsolation(t)
	for serverIndex, name := range []string{"same worker", "other worker"} {
		t.Run(name, func(t *testing.T) {
			// setService uses the address as the task's ID.
			address, controlAddress := getTaskAddress(serverIndex, 9), getTaskAddress(serverIndex, 10)
			view := setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address})
			routers := openRouters(t, setService(view, "red", 2, &workerpb.DirectoryEndpoint{Address: controlAddress}))
			client := startTask(t, routers[0], 1, getTaskAddress(0, 2), "red")
			control := listenForDatagrams(t, startTask(t, routers[serverIndex], uint64(controlAddress), controlAddress, "red"))
			former := listenForDatagrams(t, startTask(t, routers[serverIndex], uint64(address), address, "red"))
			sendDatagram(t, client, address, "to the former task")
			require.Equal(t, "to the former task", receiveDatagram(t, former))

			routers[serverIndex].RemoveTask(uint64(address))
			server := startTask(t, routers[serverIndex], findTaskWithSameTag(uint64(address)), address, "blue")
			socket := listenForDatagrams(t, server)
			require.NoError(t, dockertest.RunInNetworkNamespace(server, func() error {
				listener, err := net.Listen("tcp4", ":80")
				t.Cleanup(func() { _ = listener.Close() })
				return err
			}))
			for _, byteCount := range datagramSizes {
				sendDatagram(t, client, address, strings.Repeat("x", byteCount))
			}
			// The packets between two routers stay in order.
			sendDatagram(t, client, controlAddress, "last")
			require.Equal(t, "last", receiveDatagram(t, control))
			require.NoError(t, socket.SetDeadline(time.Now().Add(100*time.Millisecond)))
			_, _, err := socket.ReadFrom(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded, "a task on another network has received a datagram")
			for _, target := range []string{"10.64.0.1:80", ConvertAddress(address).String() + ":80"} {
				require.ErrorIs(t, sendRequest(client, "tcp4", target, 0), syscall.ECONNREFUSED, target)
			}
			require.ErrorIs(t, sendRequest("/proc/1/ns/net", "tcp4", "127.0.0.1:10001", 0), syscall.ECONNREFUSED, "ingress port")
		})
	}
}

func TestFirstDatagramOfEachSizeArrivesExactlyOnce(t *testing.T) {
	dockertest.RequireIsolation(t)
	address := getTaskAddress(1, 9)
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	socket := listenForDatagrams(t, startTask(t, routers[1], uint64(address), address, "red"))
	for index, byteCount := range append([]int{0}, datagramSizes...) {
		client, text := startTask(t, routers[0], uint64(1+index), getTaskAddress(0, 2+index), "red"), strings.Repeat("x", byteCount)
		sendDatagram(t, client, address, text)
		sendDatagram(t, client, address, "next")
		require.Equal(t, text, receiveDatagram(t, socket))
		require.Equal(t, "next", receiveDatagram(t, socket))
	}
}

func TestPeerWithoutTaskNumbersExchangesTraffic(t *testing.T) {
	dockertest.RequireIsolation(t)
	addresses := []uint32{getTaskAddress(0, 9), getTaskAddress(1, 9)}
	view := setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: addresses[0]}, &workerpb.DirectoryEndpoint{Address: addresses[1]})
	routers := openRouters(t, view)
	routers[0].path.table.SetElement(nftables.Element{Set: "numbering_subnets", Key: ConvertAddress(getTaskAddress(1, 0)).String()}, nil)
	current, earlier := startTask(t, routers[0], uint64(addresses[0]), addresses[0], "red"), startTask(t, routers[1], uint64(addresses[1]), addresses[1], "red")
	// These are the differences of release 0.4.0, which also forwards packets without a tag.
	runNFT(t, routers[1].site.router, `flush chain ip quorate send_announcements; flush chain ip quorate receive_announcements
		flush set ip quorate numbering_subnets; flush map ip quorate address_numbers
		insert rule ip quorate from_tunnel ip ttl 1 goto permit_task`)
	startServer(t, current)
	startServer(t, earlier)
	require.NoError(t, sendRequest(earlier, "tcp4", fmt.Sprint(ConvertAddress(addresses[0]), ":80"), 0))
	require.NoError(t, sendRequest(current, "tcp4", fmt.Sprint(ConvertAddress(addresses[1]), ":80"), 0))
	require.NoError(t, dockertest.RunInNetworkNamespace(current, func() error {
		connection := lo.Must(net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(ConvertAddress(addresses[1]), 80))))
		defer connection.Close()
		// With this option, which glibc's resolver sets, any ICMP error fails the next read.
		lo.Must0(lo.Must(connection.SyscallConn()).Control(func(descriptor uintptr) {
			lo.Must0(unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_RECVERR, 1))
		}))
		_, writeErr := connection.Write([]byte("12345678"))
		buffer, deadlineErr := make([]byte, 8), connection.SetDeadline(time.Now().Add(time.Minute))
		_, readErr := connection.Read(buffer)
		return errors.Join(writeErr, deadlineErr, readErr, lo.Validate(string(buffer) == "12345678", "the echo is %q", buffer))
	}))
	require.NoError(t, sendRequest(earlier, "udp4", fmt.Sprint(ConvertAddress(addresses[0]), ":80"), 5000))
}

func TestAddressIsAmbiguousWhileTwoCopiesDisagree(t *testing.T) {
	table := elementMap{}
	elements := newRouterElements(func(element nftables.Element, value *string) {
		if delete(table, element); value != nil {
			table[element] = *value
		}
	})
	address := ConvertAddress(getTaskAddress(1, 9))
	setEndpoint := func(network string, taskID uint64) {
		owned := elementMap{}
		addSentNumber(owned, taskID, address)
		elements.replace(directory.Selection{Scope: network}, owned)
	}
	marker := nftables.Element{Set: "ambiguous_addresses", Key: address.String()}
	setEndpoint("red", 1)
	setEndpoint("blue", 1)
	require.NotContains(t, table, marker)
	setEndpoint("blue", 2)
	require.Contains(t, table, marker)
	elements.replace(directory.Selection{Scope: "red"}, nil)
	require.Equal(t, elementMap{{Set: addressNumbersSet, Key: address.String()}: "2"}, table)
}
