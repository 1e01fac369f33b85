package overlay

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/namespace"
	"github.com/quorate/quorate/internal/worker/network/nftables"
)

func getWorkerKey(workerIndex int) certificate.PublicKey {
	return certificate.PublicKey{1, byte(workerIndex)}
}

// openRouters returns two routers that WireGuard connects, with view. Nothing updates them, as with stopped agents.
func openRouters(t *testing.T, view discovery.View) [2]*Router {
	return openRoutersWithTunnel(t, view, api.TunnelKind_TUNNEL_KIND_WIREGUARD)
}

func openRoutersWithTunnel(t *testing.T, view discovery.View, tunnel api.TunnelKind, otherRoutes ...*workerpb.DirectoryRoute) (routers [2]*Router) {
	group := &workerpb.DirectoryRoutes{
		Settings: &api.NetworkSettings{AddressRange: testRange, Tunnel: tunnel}, Routes: otherRoutes,
	}
	for index := range routers {
		router, err := Open(Config{Owner: fmt.Sprint(index, "123456789ab"), Directory: t.TempDir(), Logger: slog.Default()})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, router.RemoveAll(context.Background())) })
		routers[index] = router
		key := getWorkerKey(index)
		group.Routes = append(group.Routes, &workerpb.DirectoryRoute{
			Subnet: getTaskAddress(index, 0), Address: "127.0.0.1", KeyPrefix: key[:directory.KeyPrefixLength],
			Tunnel: router.GetTunnel(),
		})
	}
	view[routesSelection] = (*directory.Node)(nil).Set(directory.EncodeID(0), api.Encode(group), nil)
	view[routesSelection].Seal(0)
	for index, router := range routers {
		router.ApplyView(getWorkerKey(index), view)
		require.NoError(t, router.update(t.Context(), true))
		// The routers share a host, whose ingress ports must lead to the first one.
		view = lo.OmitByKeys(view, []directory.Selection{ingressSelection})
	}
	return routers
}

// startTask connects a new network namespace to router, and returns its path.
func startTask(t *testing.T, router *Router, taskID uint64, address uint32, networks ...string) string {
	process := exec.Command("sleep", "1h")
	process.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	require.NoError(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	version := router.AddTask(taskID, &Attachment{Address: ConvertAddress(address), Networks: networks})
	require.NoError(t, router.ConnectTask(t.Context(), taskID, version, process.Process.Pid))
	return fmt.Sprintf("/proc/%d/ns/net", process.Process.Pid)
}

// startServer accepts TCP connections and echoes UDP datagrams on port 80 of the network namespace at path.
func startServer(t *testing.T, path string) {
	require.NoError(t, dockertest.RunInNetworkNamespace(path, func() error {
		listener, packets := lo.Must(net.Listen("tcp4", ":80")), lo.Must(net.ListenPacket("udp4", ":80"))
		t.Cleanup(func() { _, _ = listener.Close(), packets.Close() })
		go func() {
			for buffer := make([]byte, 1<<16); ; {
				length, sender, err := packets.ReadFrom(buffer)
				if err != nil {
					return
				}
				_, _ = packets.WriteTo(buffer[:length], sender)
			}
		}()
		return nil
	}))
}

// sendRequest connects from the network namespace at path. With UDP, it waits for the echo of byteCount bytes.
func sendRequest(path, protocol, address string, byteCount int) error {
	return dockertest.RunInNetworkNamespace(path, func() error {
		connection, err := net.DialTimeout(protocol, address, time.Minute)
		if err != nil {
			return err
		}
		defer connection.Close()
		if protocol == "udp4" {
			_ = connection.SetDeadline(time.Now().Add(time.Minute))
			if _, err = connection.Write([]byte(strings.Repeat("x", byteCount))); err == nil {
				_, err = connection.Read(make([]byte, byteCount))
			}
		}
		return err
	})
}

func TestOutdatedEndpointDoesNotLeadToAnotherTask(t *testing.T) {
	dockertest.RequireIsolation(t)
	for serverIndex, name := range []string{"same worker", "other worker"} {
		t.Run(name, func(t *testing.T) {
			// setService uses the address as the task's ID.
			address := getTaskAddress(serverIndex, 9)
			taskID := uint64(address)
			routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
			client := startTask(t, routers[0], 1, getTaskAddress(0, 2), "red")
			replaceServer := func(nextID uint64, network string) {
				routers[serverIndex].RemoveTask(taskID)
				taskID = nextID
				startServer(t, startTask(t, routers[serverIndex], taskID, address, network))
			}
			requireResult := func(expected error, datagramSizes ...int) {
				for _, target := range []string{"10.64.0.1:80", ConvertAddress(address).String() + ":80"} {
					require.ErrorIs(t, sendRequest(client, "tcp4", target, 0), expected, target)
					for _, byteCount := range datagramSizes {
						require.ErrorIs(t, sendRequest(client, "udp4", target, byteCount), expected, "%s, %d bytes", target, byteCount)
					}
				}
				require.ErrorIs(t, sendRequest("/proc/1/ns/net", "tcp4", "127.0.0.1:10001", 0), expected, "ingress port")
			}
			replaceServer(taskID, "red")
			requireResult(nil, 10, 5000)

			expectedTag, sameTTLID := computeTaskTag(taskID), uint64(2)
			for computeTaskTag(sameTTLID).ttl != expectedTag.ttl {
				sameTTLID++
			}
			replaceServer(sameTTLID, "blue")
			requireResult(syscall.ECONNREFUSED, 10)
			replaceServer(sameTTLID+1, "blue")
			requireResult(syscall.ECONNREFUSED, 5000)
		})
	}
}

func TestUntaggedPacketOpensNoFlow(t *testing.T) {
	dockertest.RequireIsolation(t)
	address := getTaskAddress(1, 9)
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	// Without this element, the sender writes no tag.
	routers[0].path.table.SetElement(nftables.Element{Set: "endpoint_ttls", Key: ConvertAddress(address).String()}, nil)
	client := startTask(t, routers[0], 1, getTaskAddress(0, 2), "red")
	startServer(t, startTask(t, routers[1], uint64(address), address, "red"))
	for _, ttl := range []int{64, computeTaskTag(uint64(address)).ttl + 1, 255} {
		require.NoError(t, dockertest.RunInNetworkNamespace(client, func() error {
			return namespace.SetSysctls(map[string]string{"ipv4/ip_default_ttl": fmt.Sprint(ttl)})
		}))
		require.ErrorIs(t, sendRequest(client, "tcp4", "10.64.0.1:80", 0), syscall.ECONNREFUSED, "TTL %d", ttl)
		require.ErrorIs(t, sendRequest(client, "udp4", "10.64.0.1:80", 5000), syscall.ECONNREFUSED, "TTL %d", ttl)
	}
}

func TestTagPreservesTheDSCP(t *testing.T) {
	dockertest.RequireIsolation(t)
	address := getTaskAddress(1, 9)
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	client, server := startTask(t, routers[0], 1, getTaskAddress(0, 2), "red"), startTask(t, routers[1], uint64(address), address, "red")
	startServer(t, server)
	for path, chain := range map[string]string{
		client: "type filter hook output priority 0; ip dscp set ef;",
		server: "type filter hook input priority 0; ip dscp != ef meta l4proto tcp reject with tcp reset;",
	} {
		require.NoError(t, dockertest.RunInNetworkNamespace(path, func() error {
			_, err := nftables.RunProgram(t.Context(), "table ip test { chain test { "+chain+" }; }", "nft", "-f", "-")
			return err
		}))
	}
	require.NoError(t, sendRequest(client, "tcp4", "10.64.0.1:80", 0))
}
