package containers

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestTasksOnTheIsolatedBridgeOfAnEngineWithoutAFirewallCannotReachEachOther(t *testing.T) {
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	n.engineArguments = []string{"--iptables=false"}
	// The worker lacks service networks, because its PATH has no nft.
	executable := filepath.Join(t.TempDir(), "quorate")
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\nPATH=/nonexistent exec "+executablePath+` "$@"`), 0o700))
	m := n.addMachines(1, executable)[0]
	m.pushImage("web:1", "1")
	client := m.createService("client", "--update-monitor 100ms")
	m.createService("server", "--update-monitor 100ms")
	endpoint := lo.Values(m.listContainers("server")[0].NetworkSettings.Networks)[0]
	require.Contains(t, lo.Keys(m.listContainers("server")[0].NetworkSettings.Networks)[0], "quorate-isolated-")
	address := endpoint.IPAddress.String() + ":80"
	m.waitUntil("a connection from the machine", func() bool { return canConnect(m.namespace, address) })
	require.False(t, canConnect(client.namespace, address), "over the bridge")

	// A task with CAP_NET_RAW can address its frames to the gateway.
	output, _ := exec.Command("nsenter", "--net="+m.namespace, "ip", "route", "get", endpoint.IPAddress.String(), "from",
		lo.Values(m.listContainers("client")[0].NetworkSettings.Networks)[0].IPAddress.String(), "iif", "br-"+endpoint.NetworkID[:12]).CombinedOutput()
	require.Contains(t, string(output), "Permission denied", "through the gateway")

	gatewayAddress := endpoint.Gateway.String() + ":9000"
	serveInNamespace(t, m.namespace, gatewayAddress, func(net.Conn) {})
	require.True(t, canConnect(client.namespace, gatewayAddress), "to the machine")
}
