package containers

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

const observedPort = 9999

// datagrams sends streams of datagrams, each of which holds the name of its stream, and records those that arrive.
type datagrams struct {
	t       *testing.T
	arrived sync.Map
}

// listenUDP binds to address, which need not be one of the namespace.
func listenUDP(t *testing.T, namespace, address string) (socket net.PacketConn) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			lo.Must(0, syscall.SetsockoptInt(int(descriptor), syscall.SOL_IP, syscall.IP_TRANSPARENT, 1))
		})
	}}
	require.NoError(t, dockertest.RunInNetworkNamespace(namespace, func() (err error) {
		socket, err = config.ListenPacket(t.Context(), "udp4", address)
		return err
	}))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func (d *datagrams) observe(namespace, host string) {
	socket := listenUDP(d.t, namespace, fmt.Sprint(host, ":", observedPort))
	go func() {
		buffer := make([]byte, 256)
		for length, _, err := socket.ReadFrom(buffer); err == nil; length, _, err = socket.ReadFrom(buffer) {
			d.arrived.Store(string(buffer[:length]), true)
		}
	}()
}

func (d *datagrams) sendPayload(namespace, sourceHost, destination string, payload []byte) {
	socket, target := listenUDP(
		d.t,
		namespace,
		sourceHost+":0",
	), net.UDPAddrFromAddrPort(
		netip.MustParseAddrPort(destination),
	)
	go func() {
		for wait.Sleep(d.t.Context(), 10*time.Millisecond) == nil {
			// A forbidden datagram may fail already here.
			_, _ = socket.WriteTo(payload, target)
		}
	}()
}

func (d *datagrams) send(name, namespace, sourceHost, host string) {
	d.sendPayload(namespace, sourceHost, fmt.Sprint(host, ":", observedPort), []byte(name))
}

func (d *datagrams) listArrived() (names []string) {
	for name := range d.arrived.Range {
		names = append(names, name.(string))
	}
	slices.Sort(names)
	return names
}

// encapsulateInVXLAN returns what the release of feature level 2 sends for a datagram between two tasks.
func encapsulateInVXLAN(name, source, destination string) []byte {
	from, to := netip.MustParseAddr(source).AsSlice(), netip.MustParseAddr(destination).AsSlice()
	header := slices.Concat(
		[]byte{0x45, 0, 0, byte(28 + len(name)), 0, 0, 0, 0, 64, syscall.IPPROTO_UDP, 0, 0},
		from,
		to,
	)
	sum := uint32(0)
	for word := range slices.Chunk(header, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(header[10:], ^uint16(sum+sum>>16))
	ports := binary.BigEndian.AppendUint32(nil, observedPort<<16|observedPort)
	return slices.Concat(
		[]byte{8, 0, 0, 0, 0, 0, 1, 0},
		[]byte{2, 0x71, to[0], to[1], to[2] &^ 3, 0, 2, 0, 0, 0, 0, 1, 8, 0},
		header,
		ports,
		[]byte{0, byte(8 + len(name)), 0, 0},
		[]byte(name),
	)
}

// removal is a script that removes one object of the data path.
type removal struct{ namespace, script string }

// listTableRemovals covers a table, its sets, its chains and its rules. A rule is found by its position, because each
// repair changes the handles.
func (m *machine) listTableRemovals(namespace, table string) (removals []removal) {
	add := func(format string, arguments ...any) {
		removals = append(removals, removal{namespace, fmt.Sprintf(format, arguments...)})
	}
	add("nft flush ruleset")
	listing := m.expectScript(namespace, "nft list table ip "+table)
	for _, object := range regexp.MustCompile(`(?ms)^\t(set|map|chain) (\w+) \{\n(.*?)^\t\}`).FindAllStringSubmatch(listing, -1) {
		kind, name, body := object[1], object[2], object[3]
		isUnusedBalancer := strings.HasPrefix(name, "pick_") && name != "pick_1"
		if isUnusedBalancer || (kind != "chain" && !strings.Contains(body, "elements")) {
			continue
		}
		add("nft flush %s ip %s %s", kind, table, name)
		if kind != "chain" {
			continue
		}
		ruleCount := strings.Count(body, "\n")
		if strings.Contains(body, " hook ") {
			ruleCount--
			add("nft flush chain ip %[1]s %[2]s; nft delete chain ip %[1]s %[2]s", table, name)
		}
		// The rules for a task's further networks differ only in an index, and the flush has covered a single rule.
		ruleCount -= max(strings.Count(body, "@memberships")-1, 0)
		for position := 1; position <= ruleCount && ruleCount > 1; position++ {
			add(
				`nft delete rule ip %[1]s %[2]s handle $(nft -a list chain ip %[1]s %[2]s | sed -n 's/^\t\t.*# handle //p' | sed -n %[3]dp)`,
				table,
				name,
				position,
			)
		}
	}
	return removals
}

func (m *machine) listRemovals() []removal {
	router := m.getRuntimePath(overlay.RouterFileName)
	removals := slices.Concat(m.listTableRemovals(router, "quorate"), m.listTableRemovals(m.namespace, "quorate0"))
	// Each script lists the commands that remove one class of objects.
	for _, script := range []string{
		`ip rule | awk -F: '$1 > 0 && $1 < 32766 {print "ip rule del priority", $1}'`,
		`ip -4 route show table all | grep -v 'table local' | sed -E 's/^((unreachable )?[^ ]+) .*(table [0-9]+).*/ip route del \1 \3/'`,
		`ip -4 neighbor show nud permanent | awk '{print "ip neighbor del", $1, "dev", $3}'`,
		`ip -4 -oneline address | awk '{print "ip address del", $4, "dev", $2}'`,
		`ip -brief link | awk -F'[@ ]' '{print "ip link set", $1, "down"; if ($1 != "lo") print "ip link del", $1}'`,
		`for name in ip_forward conf/all/route_localnet; do echo "echo 0 >/proc/sys/net/ipv4/$name"; done`,
	} {
		for line := range strings.Lines(m.expectScript(router, script)) {
			removals = append(removals, removal{router, strings.TrimSpace(line)})
		}
	}
	directory := m.getRuntimePath("")
	killHelper := func(name string) string {
		return fmt.Sprintf(
			`for path in /proc/[0-9]*; do [ "$(tr '\0' ' ' <$path/cmdline)" != "%s %s " ] || kill -9 ${path#/proc/}; done 2>/dev/null`,
			name,
			directory,
		)
	}
	// A helper exits some time after its log is gone, and holds a lock on it until then.
	removeLogs := fmt.Sprintf(`for log in %s/*.log; do (rm "$log"; flock 9) 9<"$log"; done`, directory)
	for _, script := range []string{
		"iptables --policy FORWARD DROP; iptables --flush", "ip link set quorate0 down", "ip link del quorate0",
		"ip address flush dev quorate0", "ip route flush dev quorate0", "echo 0 >/proc/sys/net/ipv4/ip_forward",
		"echo 0 >/proc/sys/net/ipv4/conf/quorate0/route_localnet", killHelper("quorate-resolver-v2"),
		killHelper("quorate-wireguard"),
		"rm " + directory + "/records-v1/*", removeLogs, "umount --lazy " + router,
		"umount --lazy " + directory,
	} {
		removals = append(removals, removal{m.namespace, script})
	}
	return removals
}

// describeDataPath returns the words of all of its objects, without what differs between equal data paths.
func (m *machine) describeDataPath() []string {
	router, _ := runScript(
		m.getRuntimePath(overlay.RouterFileName),
		`nft list table ip quorate | sed -E '/set (active_subnets|sent_announcements|received_announcements) /,/^\t}/d'
		ip rule; ip -4 route show table all; ip -4 neighbor show nud permanent; cat /proc/sys/net/ipv4/ip_forward`,
	)
	host, _ := runScript(
		m.namespace,
		`nft list table ip quorate0; iptables --list-rules FORWARD | grep quorate; ip -4 route show dev quorate0`,
	)
	words := strings.FieldsFunc(
		router+host,
		func(character rune) bool { return strings.ContainsRune(" \t\n,", character) },
	)
	slices.Sort(words)
	return words
}

func TestNoForbiddenPacketPassesWhileEachObjectIsRemovedAndRepaired(t *testing.T) {
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	machines := n.addMachines(2, executablePath)
	first, second, outside := machines[0], machines[1], n.getOutsideAddress()
	n.pushImage("web:1", "1")
	server := first.createService(
		"server",
		"--network a --publish 8080:80 --publish mode=host,published=8081,target=80",
	)
	client := second.createService("client", "--network a --publish 8082:80")
	n.writeFile(
		"stack.yml",
		"services: {task: {image: REGISTRY/web:1, deploy: {placement: {constraints: [node.hostname==worker1]}}}}\n"+
			"networks: {default: {internal: true}}\n",
	)
	n.expectSuccess("stack deploy -c stack.yml internal", "")
	internal, remote := listContainerNetworks(first.engine, "internal_task")[0], second.createService(
		"remote",
		"--network b",
	)
	local := first.createService("local", "--network b")
	n.waitForConnection(client, "server")
	n.waitForConnection(server, "client")
	serveInNamespace(t, outsideNamespace, outside+":9000", func(net.Conn) {})

	d := &datagrams{t: t}
	for _, task := range []containerNetwork{server, client, internal} {
		d.observe(task.namespace, "")
	}
	d.observe(outsideNamespace, outside)
	d.send("permitted between workers", client.namespace, "", server.address)
	d.send("permitted to the outside", local.namespace, "", outside)
	for _, destination := range []string{server.address, client.resolveName("server")[0], client.address, internal.address} {
		d.send("from a local task of another network to "+destination, local.namespace, "", destination)
		d.send("from a remote task of another network to "+destination, remote.namespace, "", destination)
	}
	d.send("with a forged source in a task", local.namespace, server.address, client.address)
	d.send("from an internal task to the outside", internal.namespace, "", outside)
	n.expectScript(
		outsideNamespace,
		fmt.Sprintf(
			"ip route add %s via %s table %[3]d; ip rule add from %s table %[3]d; ip rule add from %[5]s table %[3]d",
			server.address,
			first.address,
			100+n.number,
			outside,
			second.address,
		),
	)
	d.send("from the managers' host", outsideNamespace, outside, server.address)
	d.send("from the managers' host as a worker", outsideNamespace, second.address, server.address)
	for _, port := range []int{overlay.VXLANPort, overlay.FirstWireGuardPort} {
		forged := encapsulateInVXLAN(fmt.Sprint("forged to port ", port), client.address, server.address)
		d.sendPayload(outsideNamespace, second.address, fmt.Sprint(first.address, ":", port), forged)
	}

	isWorking := func() bool {
		addresses, _ := server.queryDNS("client", dns.TypeA, 200*time.Millisecond)
		return len(addresses) == 1 && canConnect(server.namespace, addresses[0]+":80") && canConnect(client.namespace, server.address+":80") &&
			canConnect(server.namespace, outside+":9000") &&
			canConnect(first.namespace, "127.0.0.1:8080") &&
			canConnect(outsideNamespace, first.address+":8081") &&
			canConnect(outsideNamespace, first.address+":8082")
	}
	n.waitUntil("all permitted traffic", isWorking)
	expectedNames := []string{"permitted between workers", "permitted to the outside"}
	n.waitUntil("the permitted datagrams", func() bool { return len(d.listArrived()) >= len(expectedNames) })
	removals, intact, agent := first.listRemovals(), first.describeDataPath(), first.nodes.GetProcess(first.name)
	expectRepair := func(cause string) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var current []string
		err := wait.Until(ctx, 50*time.Millisecond, func() bool {
			current = first.describeDataPath()
			return slices.Equal(current, intact) && isWorking()
		})
		require.Equal(t, intact, current, "after %s", cause)
		require.NoError(t, err, "traffic has not returned after %s", cause)
		require.Equal(t, expectedNames, d.listArrived(), "after %s", cause)
	}
	var repairTimes []time.Duration
	for _, r := range removals {
		// The pause keeps the object away for several datagrams of each stream.
		agent.Signal(syscall.SIGSTOP)
		n.expectScript(r.namespace, r.script)
		time.Sleep(50 * time.Millisecond)
		agent.Signal(syscall.SIGCONT)
		removedAt := time.Now()
		expectRepair(r.script)
		repairTimes = append(repairTimes, time.Since(removedAt))
	}
	slowest := slices.Index(repairTimes, slices.Max(repairTimes))
	t.Logf(
		"%d removals; the slowest repair took %v, after %s",
		len(removals),
		repairTimes[slowest],
		removals[slowest].script,
	)

	// Without the agent, nothing can keep the router.
	first.killAgent()
	require.NoError(t, syscall.Unmount(first.getRuntimePath(""), syscall.MNT_DETACH))
	require.NoError(t, os.RemoveAll(filepath.Clean(first.getRuntimePath(""))))
	first.startAgent()
	expectRepair("the loss of the router")
	require.Equal(t, server, listContainerNetworks(first.engine, "server")[0])
}
