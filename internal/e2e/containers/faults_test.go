package containers

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

// fetchTaskID returns "" if no task responds at address.
func fetchTaskID(namespace, address string, timeout time.Duration) string {
	connection, err := dialInNamespace(namespace, address, timeout)
	if err != nil {
		return ""
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(timeout))
	_, _ = io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n")
	response, _ := io.ReadAll(connection)
	_, body, _ := strings.Cut(string(response), "\r\n\r\n")
	return body
}

// waitForTaskCount waits until count tasks share many requests to address, of which none fails. It returns how long
// after its call the last request has failed.
func (f *fixture) waitForTaskCount(namespace, address string, count int) (failingTime time.Duration) {
	f.t.Helper()
	startedAt := time.Now()
	f.waitUntil(fmt.Sprint("responses of ", count, " tasks at ", address), func() bool {
		responders := map[string]bool{}
		for range 60 {
			sentAt := time.Now()
			taskID := fetchTaskID(namespace, address, 200*time.Millisecond)
			if taskID == "" {
				failingTime = sentAt.Sub(startedAt)
				return false
			}
			responders[taskID] = true
		}
		return len(responders) == count
	})
	return failingTime
}

func TestDeadTasksAndMachinesLoseTheirTrafficWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f, cluster, machines := startMachines(t, 3, testcluster.Options{})
	f.pushImage("web:1", "1")
	f.expectSuccess("service create --name web --network a --mode global --publish 8080:80 REGISTRY/web:1", "")
	caller := machines[0].createService("caller", "--network a")
	f.waitForConnection(caller, "web")
	expectTaskCount := func(event string, count int) {
		failingTime := f.waitForTaskCount(caller.namespace, caller.resolveName("web")[0]+":80", count)
		f.waitForTaskCount(outsideNamespace, machines[0].address+":8080", count)
		t.Logf("%s: requests failed for %v", event, failingTime)
	}
	expectTaskCount("start", 3)
	for _, manager := range cluster.Managers {
		manager.Stop()
	}
	link := filepath.Base(machines[2].namespace)
	runIP(t, "link set %s nomaster", link)
	expectTaskCount("a machine is cut off", 2)
	runIP(t, "link set %s master lan%s", link, strings.TrimPrefix(strings.Split(link, "-")[0], "machine"))
	expectTaskCount("it returns", 3)
	running := lo.Must(machines[1].engine.ContainerList(t.Context(), client.ContainerListOptions{})).Items
	lo.Must(machines[1].engine.ContainerKill(t.Context(), running[0].ID, client.ContainerKillOptions{}))
	expectTaskCount("a task is killed", 2)
}

func TestWorkerReportsWhatItCannotRepair(t *testing.T) {
	t.Parallel()
	f, _, machines := startMachines(t, 3, testcluster.Options{})
	f.pushImage("web:1", "1")
	broken := machines[2]
	addFilter := func(rule string) {
		f.expectScript(broken.namespace, "nft 'table ip other { chain filter { "+rule+"; }; }'")
	}
	addFilter("type filter hook input priority 0; udp dport 7406 drop")

	serveInNamespace(t, machines[0].namespace, ":8080", func(net.Conn) {})
	serveInNamespace(t, machines[1].namespace, "127.0.0.53:8080", func(net.Conn) {})
	machines[1].createService("public", "--publish 8080:80")
	f.waitForTaskCount(outsideNamespace, machines[1].address+":8080", 1)
	f.waitForOutput("node ls", `worker1 +ready .* not served here: 8080/tcp`)
	require.Empty(t, fetchTaskID(outsideNamespace, machines[0].address+":8080", time.Second))
	require.Empty(t, fetchTaskID(machines[1].namespace, "127.0.0.53:8080", time.Second))

	f.waitForOutput("node ls", `worker3 +impaired .* UDP port 7406`)
	f.expectSuccess("events --action worker.problem", "worker3 .* unreachable")
	f.expectSuccess("service create --name web --network a --replicas 4 REGISTRY/web:1", "")
	require.Empty(t, listContainerNetworks(broken.engine, "web"))
	broken.createService("plain", "")

	f.expectScript(broken.namespace, "nft delete table ip other")
	addFilter("type filter hook forward priority 0; policy drop")
	f.waitForOutput("node ls", `worker3 +impaired .* firewall .* quorate0`)
	f.expectScript(broken.namespace, "nft delete table ip other")
	f.waitForOutput("node ls", `worker3 +ready`)

	directory := filepath.Join(broken.nodes.GetPath(broken.name), "containers")
	require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=1m"))
	f.waitForOutput("node ls", `worker3 +impaired .* the disk of \S+ is full`)
	require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH))
	broken.killAgent()
	broken.address = "worker3.invalid"
	broken.startAgent()
	f.waitForOutput("node ls", `worker3 +impaired .* "worker3.invalid" does not resolve`)
}

// selectTunnel returns when each machine has only the device of tunnel.
func (f *fixture) selectTunnel(tunnel string, machines []*machine) {
	f.expectSuccess("network update --tunnel "+tunnel, "")
	f.waitForTunnel(tunnel, machines)
}

func (f *fixture) waitForTunnel(tunnel string, machines []*machine) {
	for _, m := range machines {
		f.waitUntil(tunnel+" on "+m.name, func() bool {
			links, _ := runScript(m.getRuntimePath(overlay.RouterFileName), "ip -brief link")
			return strings.Contains(links, "vxlan") == (tunnel == "vxlan") &&
				strings.Contains(links, "quorate") == (tunnel == "wireguard")
		})
	}
}

func TestLargeTransferNeedsNoFragmentsOnEitherTunnel(t *testing.T) {
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	n.mtu = 1350
	machines := n.addMachines(2, executablePath)
	n.pushImage("web:1", "1")
	server, caller := machines[0].createService(
		"server",
		"--network a --publish 8080:9000",
	), machines[1].createService(
		"caller",
		"--network a",
	)
	const length = 4 << 20
	serveInNamespace(
		t,
		server.namespace,
		":9000",
		func(connection net.Conn) { _, _ = connection.Write(make([]byte, length)) },
	)
	n.waitForConnection(caller, "server")
	n.waitUntil("the ingress port", func() bool { return canConnect(outsideNamespace, machines[1].address+":8080") })
	for _, tunnel := range []string{"wireguard", "vxlan"} {
		n.selectTunnel(tunnel, machines)
		for namespace, address := range map[string]string{caller.namespace: server.address + ":9000", outsideNamespace: machines[1].address + ":8080"} {
			connection := lo.Must(dialInNamespace(namespace, address, time.Minute))
			require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
			require.Len(t, lo.Must(io.ReadAll(connection)), length)
			require.NoError(t, connection.Close())
		}
	}
	for _, m := range machines {
		lines := strings.Split(n.expectScript(m.namespace, "cat /proc/net/snmp"), "\n")
		require.Equal(t, "0", strings.Fields(lines[1])[slices.Index(strings.Fields(lines[0]), "FragCreates")])
	}
}

func TestChangeToVXLANKeepsAStoppedAgentsTasksReachable(t *testing.T) {
	checkChangeOfTunnelWithAStoppedAgent(t, "wireguard", "vxlan")
}

func TestChangeToWireGuardKeepsAStoppedAgentsTasksReachable(t *testing.T) {
	checkChangeOfTunnelWithAStoppedAgent(t, "vxlan", "wireguard")
}

func checkChangeOfTunnelWithAStoppedAgent(t *testing.T, previous, next string) {
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	machines := n.addMachines(2, executablePath)
	n.pushImage("web:1", "1")
	client, server := machines[0].createService("client", "--network a"), machines[1].createService("server", "--network a")
	n.waitForConnection(client, "server")
	n.waitForConnection(server, "client")
	n.selectTunnel(previous, machines)
	n.waitForOutput("network show", "Tunnel: "+previous+`\n$`)
	machines[1].killAgent()
	n.expectSuccess("network update --tunnel "+next, "")
	// Without the peer's acknowledgment, the change would end after 10 s.
	for deadline := time.Now().Add(12 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		require.NotEmpty(t, fetchTaskID(client.namespace, server.address+":80", 5*time.Second))
		require.NotEmpty(t, fetchTaskID(server.namespace, client.address+":80", 5*time.Second))
	}
	n.waitForOutput("network show", `Pending on: worker2\b`)
	machines[1].startAgent()
	n.waitForOutput("network show", "Tunnel: "+next+`\n$`)
	n.waitForTunnel(next, machines)
	n.waitForConnection(client, "server")
}
