package containers

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

func TestWorkersOnOneEngineShareNetworksAndLeaveNothingBehind(t *testing.T) {
	f := newFixture(t, 2)
	f.pushImage("web:1", "1")
	create := func(name, worker, flags string) containerNetwork {
		f.expectSuccess(fmt.Sprintf("service create --name %s --constraint node.hostname==%s %s REGISTRY/web:1", name, worker, flags), "")
		return f.getContainerNetwork(name)
	}
	server, peer := create("server", "worker1", "--network a --publish 8181:80"), create("peer", "worker2", "--network a")
	for _, client := range []containerNetwork{server, peer} {
		f.waitUntil("a connection by name", func() bool {
			addresses := client.resolveName("server")
			return len(addresses) == 1 && canConnect(client.namespace, addresses[0]+":80")
		})
	}
	f.waitUntil("the ingress port on loopback", func() bool { return canConnect("/proc/1/ns/net", "127.0.0.1:8181") })
	for _, other := range []containerNetwork{create("local", "worker1", "--network b"), create("remote", "worker2", "--network b"), create("unattached", "worker1", "")} {
		if canConnect(other.namespace, server.address+":80") || canConnect(server.namespace, other.address+":80") || other.resolveName("server") != nil {
			t.Errorf("%s and %s share no network, and one reaches the other", other.address, server.address)
		}
	}

	require.NoError(t, f.Stop())
	for _, worker := range []string{"worker1", "worker2"} {
		owner := string(lo.Must(os.ReadFile(filepath.Join(f.directory, worker, "containers", "owner"))))
		if state := string(lo.Must(exec.Command("ls", "-l", overlay.RuntimeDirectory, "/run/wireguard").Output())); strings.Contains(state, owner[:8]) {
			t.Errorf("%s of %s remains in:\n%s", owner, worker, state)
		}
	}
}

func TestUDPFlowThroughAnIngressPortFollowsAnUpdate(t *testing.T) {
	f := newFixture(t, 1)
	f.pushImage("web:1", "1")
	client, buffer := lo.Must(net.ListenPacket("udp4", "127.0.0.1:0")), make([]byte, 1)
	defer client.Close()
	for _, command := range []string{"service create --name udp --publish 8182:53/udp REGISTRY/web:1", "service update --update-monitor 1s --force udp"} {
		f.expectSuccess(command, "")
		var server net.PacketConn
		require.NoError(t, dockertest.RunInNetworkNamespace(f.getContainerNetwork("udp").namespace, func() (err error) {
			server, err = net.ListenPacket("udp4", ":53")
			return err
		}))
		f.waitUntil("a datagram after "+command, func() bool {
			lo.Must(client.WriteTo(buffer, net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:8182"))))
			require.NoError(t, server.SetDeadline(time.Now().Add(100*time.Millisecond)))
			_, _, err := server.ReadFrom(buffer)
			return err == nil
		})
		require.NoError(t, server.Close())
	}
}

func TestNetworkThatBecomesLargeKeepsAddressesAndResolvesNewNames(t *testing.T) {
	f := newFixture(t, 1)
	f.pushImage("web:1", "reached")
	stack := "services:\n  target: {image: REGISTRY/web:1, healthcheck: {test: [CMD, /program, 'get=http://127.0.0.1']}}\n"
	stack += "  known: {image: REGISTRY/web:1}\n"
	f.writeFile("stack.yml", stack)
	f.expectSuccess("stack deploy -c stack.yml large", "")
	client := f.getContainerNetwork("large_target")
	cachedAddress := client.resolveName("known")[0] + ":80"
	f.waitUntil("the first connection", func() bool { return canConnect(client.namespace, cachedAddress) })
	for number := range directory.MaxSelectedNames / 2 {
		stack += fmt.Sprintf("  idle%d: {image: REGISTRY/web:1, deploy: {replicas: 0}}\n", number)
	}
	f.writeFile("stack.yml", stack)
	f.expectSuccess("stack deploy -c stack.yml large", "")
	f.waitUntil("a new name", func() bool {
		connection, err := dialInNamespace(client.namespace, cachedAddress, 10*time.Second)
		require.NoError(t, err)
		return connection.Close() == nil && client.resolveName("idle0") != nil
	})
	f.expectSuccess("service create --detach --name once --restart-condition none --network large_default REGISTRY/web:1 get=http://target", "")
	f.waitForOutput("service logs --raw once", `^reached \d+`)
}
