package driver_test

import (
	"net"
	"testing"

	"github.com/miekg/dns"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestDockerContainersOutsideTheRouterCannotReachEachOther(t *testing.T) {
	f := newParallelDockerFixture(t)
	server := f.createSpec("serve=80", "wait")
	server.HealthCheck = &api.HealthCheck{TcpPort: 80, IntervalMs: 100}
	server.Container = &api.ContainerSpec{Labels: []*api.Label{{Key: "test", Value: f.directory}}}
	f.launchTask(1, server)
	f.waitForHealth(1)
	endpoints := lo.Values(f.inspectLabelledContainer(f.directory).NetworkSettings.Networks)
	require.Len(t, endpoints, 1)
	f.launchTask(2, f.createSpec("get=http://"+endpoints[0].IPAddress.String()))
	f.expectExit(2, 1, "")
	// An isolated port passes no ARP request, and a firewall drops the packets.
	require.Regexp(t, "no route to host|Timeout", f.readOutput(2))
}

func TestDockerContainerOnTheIsolatedBridgeUsesItsDNSServers(t *testing.T) {
	f := newParallelDockerFixture(t)
	endpoints := lo.Values(f.launchLabelledContainer(1, &api.ContainerSpec{}).NetworkSettings.Networks)
	require.Len(t, endpoints, 1)
	gateway := endpoints[0].Gateway
	// The machine is in the test's own network namespace, and the bridge permits traffic to it.
	connection := lo.Must(net.ListenPacket("udp", net.JoinHostPort(gateway.String(), "53")))
	defer connection.Close()
	go dns.ActivateAndServe(nil, connection, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) { //nolint:errcheck // It ends with the connection.
		response := new(dns.Msg).SetReply(query)
		if question := query.Question[0]; question.Name == "server.test." && question.Qtype == dns.TypeA {
			response.Answer = []dns.RR{lo.Must(dns.NewRR("server.test. 1 IN A 127.0.0.9"))}
		}
		response.RecursionAvailable = true
		_ = writer.WriteMsg(response)
	}))
	f.launchContainer(2, &api.ContainerSpec{DnsServers: []string{gateway.String()}}, "serve=80", "get=http://server.test./")
	f.waitForExit(2)
	require.Equal(t, " 2\n", f.readOutput(2), "the response of the task's own server")
}
