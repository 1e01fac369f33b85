package containers

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestTasksOnTheIsolatedBridgeOfAnEngineWithoutAFirewallCannotReachEachOther(t *testing.T) {
	t.Parallel()
	checkBridgeIsolation(t, startMachineWithoutNetworks(t, "", "--iptables=false"))
}

func TestTasksCannotReachEachOtherAfterALiveRestoreWithoutAFirewall(t *testing.T) {
	t.Parallel()
	m := startMachineWithoutNetworks(t, "", "--live-restore")
	m.createService("earlier", "--update-monitor 100ms")
	m.restartEngineWithoutFirewall()
	checkBridgeIsolation(t, m)
}

func TestAgentThatCannotIsolateRunsTasksAfterALiveRestoreOnlyWithAFirewall(t *testing.T) {
	t.Parallel()
	m := startMachineWithoutNetworks(t, prerequisite.RequireProgram(t, "setpriv")+" --bounding-set -net_admin", "--live-restore")
	m.createService("earlier", "--update-monitor 100ms")
	require.NoError(t, m.engine.Stop())
	require.NoError(t, m.engine.Start())
	client := m.createService("filtered", "--update-monitor 100ms")
	address := lo.Values(m.listContainers("earlier")[0].NetworkSettings.Networks)[0].IPAddress.String() + ":80"
	require.True(t, canConnect(m.namespace, address), "from the machine")
	require.False(t, canConnect(client.namespace, address), "through the engine's firewall")
	m.restartEngineWithoutFirewall()
	m.expectSuccess("service create --detach --name unfiltered --restart-condition none REGISTRY/web:1", "")
	m.waitForOutput("service ps --no-trunc unfiltered", `may lack a firewall \(it runs with --iptables=false\).* service networks`)
}

// startMachineWithoutNetworks returns a worker whose PATH has no nft. wrapper precedes the agent's command line.
func startMachineWithoutNetworks(t *testing.T, wrapper string, engineArguments ...string) *machine {
	n, _ := startNetwork(t, testcluster.Options{})
	n.engineArguments = engineArguments
	executable := filepath.Join(t.TempDir(), "quorate")
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\nPATH=/nonexistent exec "+wrapper+" "+executablePath+` "$@"`), 0o700))
	m := n.addMachines(1, executable)[0]
	m.pushImage("web:1", "1")
	return m
}

func (m *machine) restartEngineWithoutFirewall() {
	require.NoError(m.t, m.engine.Stop())
	output, err := exec.Command("nsenter", "--net="+m.namespace, "sh", "-c", "iptables -F && iptables -P FORWARD ACCEPT").CombinedOutput()
	require.NoError(m.t, err, "%s", output)
	m.engine.Options.Arguments = append(m.engine.Options.Arguments, "--iptables=false")
	require.NoError(m.t, m.engine.Start())
}

func checkBridgeIsolation(t *testing.T, m *machine) {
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
