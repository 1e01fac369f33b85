package containers

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

// serveDNS responds to every query for an address on port 53 of host with result.
func serveDNS(t *testing.T, host, result string) {
	server := &dns.Server{
		PacketConn: listenUDP(t, outsideNamespace, host+":53"),
		Handler: dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			response := new(dns.Msg).SetReply(query)
			if name := query.Question[0].Name; strings.HasSuffix(name, ".test.") {
				response.Answer = append(response.Answer, lo.Must(dns.NewRR(name+" A "+result)))
			}
			_ = writer.WriteMsg(response)
		}),
	}
	go func() { _ = server.ActivateAndServe() }()
}

func TestNamesDependOnlyOnTheTasksOwnNetworks(t *testing.T) {
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	outside := n.getOutsideAddress()
	serveDNS(t, outside, "192.0.2.1")
	serveInNamespace(t, outsideNamespace, outside+":9000", func(net.Conn) {})
	n.engineArguments = []string{"--live-restore", "--dns", outside}
	machines := n.addMachines(2, executablePath)
	n.pushImage("web:1", "1")
	database := machines[0].createService("db", "--network shop --hostname db")
	client, other := machines[0].createService(
		"client",
		"--network shop",
	), machines[0].createService(
		"other",
		"--network blog --hostname db",
	)
	machines[0].createService("payments", "--network blog --hostname payments.test")
	n.expectSuccess("service create --detach --name queue --network shop --replicas 2 --replicas-max-per-node 1 "+
		"--hostname node-{{.Task.Slot}} --health-tcp 81 --health-start-period 1h REGISTRY/web:1", "")
	var unready []containerNetwork
	n.waitUntil("two unready tasks with interfaces", func() bool {
		unready = slices.Concat(
			listContainerNetworks(machines[0].engine, "queue"),
			listContainerNetworks(machines[1].engine, "queue"),
		)
		return len(unready) == 2 && canConnect(client.namespace, unready[0].address+":80") &&
			canConnect(client.namespace, unready[1].address+":80")
	})
	n.waitForConnection(unready[1], "db")
	n.waitUntil(
		"the host name of the other tenant",
		func() bool { return slices.Equal(other.resolveName("db"), []string{other.address}) },
	)

	expectNames := func() {
		for _, task := range []containerNetwork{client, unready[1]} {
			require.NotContains(t, []string{database.address, other.address}, task.resolveName("db")[0])
			require.Equal(t, []string{database.address}, task.resolveName("tasks.db"))
			require.Empty(t, task.resolveName("tasks.queue"))
			require.ElementsMatch(t, []string{unready[0].address, unready[1].address}, task.resolveName("peers.queue"))
			require.ElementsMatch(
				t,
				task.resolveName("peers.queue"),
				slices.Concat(task.resolveName("node-1"), task.resolveName("NODE-2")),
			)
			require.Equal(t, []string{"192.0.2.1"}, task.resolveName("payments.test"))
			hostname := lo.Must(task.queryDNS(lo.Must(dns.ReverseAddr(client.address)), dns.TypePTR, time.Minute))
			require.Equal(t, []string{client.address}, task.resolveName(hostname[0]))
		}
		require.Empty(t, other.resolveName("node-1"))
	}
	expectNames()
	require.True(
		t,
		netip.MustParseAddr(client.address).IsPrivate() && netip.MustParseAddr(client.resolveName("db")[0]).IsPrivate(),
	)

	// The stack that joins a network does not say that it is internal.
	for _, stack := range [][2]string{{"owner", "internal"}, {"guest", "external"}} {
		n.writeFile(
			"stack.yml",
			"services: {task: {image: REGISTRY/web:1, deploy: {placement: {constraints: [node.hostname==worker2]}}}}\n"+
				"networks: {default: {name: private, "+stack[1]+": true}}\n",
		)
		n.expectSuccess("stack deploy -c stack.yml "+stack[0], "")
	}
	guest := listContainerNetworks(machines[1].engine, "guest_task")[0]
	n.waitForConnection(guest, "owner_task")
	require.False(t, canConnect(guest.namespace, outside+":9000"))
	require.Empty(t, guest.resolveName("outside.test"))
	n.expectSuccess("stack rm owner", "")
	n.waitUntil("the end of the restriction", func() bool { return canConnect(guest.namespace, outside+":9000") })

	machines[0].killAgent()
	require.NoError(t, machines[0].engine.Stop())
	expectNames()
}

func TestGateLeavesTheTaskAsTheEngineWouldStartIt(t *testing.T) {
	f := newFixture(t, 1)
	f.pushImage("web:1", "1")
	f.expectSuccess(
		"service create --detach --name plain --user 1000 --read-only --env GOMEMLIMIT=1GiB "+
			"--hostname host.example --host db:192.0.2.7 --dns-search example.test REGISTRY/web:1 print-ids serve=80 "+
			"read=/etc/hostname read=/etc/hosts read=/etc/resolv.conf print=$GOMEMLIMIT wait",
		"",
	)
	f.waitForOutput(
		"service logs --raw plain",
		`(?s)^1000 0 1\nhost.example\n127.0.0.1\tlocalhost\n.*192.0.2.7\tdb\n10\.\S+\thost.example host\n`+
			`nameserver 127.0.0.11\nsearch example.test\noptions ndots:0\n1GiB\n$`,
	)
	f.expectSuccess("grant add tuned sysctl:net.ipv4.conf.eth0.arp_ignore", "")
	f.expectSuccess(
		"service create --detach --name tuned --restart-condition none --init --sysctl net.ipv4.conf.eth0.arp_ignore=2 "+
			"REGISTRY/web:1 read=/proc/sys/net/ipv4/conf/eth0/arp_ignore",
		"",
	)
	f.waitForOutput("service logs --raw tuned", `^2\n$`)
	f.expectSuccess(
		"service create --detach --name missing --restart-condition none --entrypoint absent REGISTRY/web:1",
		"",
	)
	f.waitForOutput("service ps missing", `cannot start: exec: "absent": executable file not found`)
}
