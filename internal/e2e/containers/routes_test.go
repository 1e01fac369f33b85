package containers

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

// countPeers returns the number of workers to which the machine's router has a route.
func (m *machine) countPeers() int {
	// The table does not exist before its first route.
	output, _ := runScript(m.getRuntimePath("router"), "ip route show table 101")
	return strings.Count(output, "/22")
}

func requireResponse(t *testing.T, connection net.Conn, reader *bufio.Reader) {
	t.Helper()
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err := io.WriteString(connection, "line\n")
	require.NoError(t, err)
	_, err = reader.ReadString('\n')
	require.NoError(t, err)
}

func TestWorkersKeepOnlyTheRoutesThatTheirTrafficNeeds(t *testing.T) {
	t.Parallel()
	f, cluster, machines := startMachines(t, 3, testcluster.Options{})
	f.pushImage("web:1", "1")
	server, client, gateway := machines[0], machines[1], machines[2]
	web, caller := server.createService("web", "--network a --publish 8080:80"), client.createService("caller", "--network a")
	serveInNamespace(t, web.namespace, ":81", func(accepted net.Conn) { _, _ = io.Copy(accepted, accepted) })
	f.waitForConnection(caller, "web")
	connection, err := dialInNamespace(caller.namespace, web.address+":81", time.Minute)
	require.NoError(t, err)
	defer connection.Close()
	reader := bufio.NewReader(connection)

	f.expectSuccess("network update --routes on-demand", "")
	f.expectSuccess("network show", "Routes: on-demand")
	f.waitUntil("the removal of the unused routes", func() bool {
		requireResponse(t, connection, reader)
		return server.countPeers() == 1 && client.countPeers() == 1 && gateway.countPeers() == 1
	})

	// No endpoint leads the server to the gateway, and its firewall allows only the tunnel's port.
	f.expectScript(server.namespace, "nft 'table ip other { chain filter { type filter hook input priority 0; iifname eth0 udp dport != 7406 drop; }; }'")
	f.waitForTaskCount(outsideNamespace, gateway.address+":8080", 1)
	require.Equal(t, 2, server.countPeers())

	for _, manager := range cluster.Managers {
		manager.Stop()
	}
	for _, m := range machines {
		m.killAgent()
	}
	requireResponse(t, connection, reader)
	require.NotEmpty(t, fetchTaskID(outsideNamespace, gateway.address+":8080", time.Minute))

	// The restarted agent restores the routes that it has stored.
	f.expectScript(server.getRuntimePath("router"), "ip route flush table 101")
	server.startAgent()
	f.waitUntil("the repair of the routes", func() bool { return server.countPeers() == 2 })
	requireResponse(t, connection, reader)
	require.NotEmpty(t, fetchTaskID(outsideNamespace, gateway.address+":8080", time.Minute))
}
