package containers

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/moby/moby/client"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/cluster/launcher"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// machine is a network namespace with an engine and a worker. A bridge in the test's own namespace connects the machines.
type machine struct {
	*fixture
	name, address, namespace string
	engine                   *dockertest.Engine
	nodes                    *launcher.Launcher
}

// bridgeCount numbers the bridges, so that tests can run in parallel.
var bridgeCount atomic.Int32

func runIP(t testing.TB, format string, arguments ...any) {
	t.Helper()
	for line := range strings.SplitSeq(fmt.Sprintf(format, arguments...), ";") {
		if output, err := exec.Command("ip", strings.Fields(line)...).CombinedOutput(); err != nil {
			t.Fatalf("ip %s: %v: %s", line, err, output)
		}
	}
}

// startMachines starts managers in this process, and workerCount machines with a worker each.
func startMachines(t testing.TB, workerCount int, options testcluster.Options) (_ *fixture, _ *testcluster.Cluster, machines []*machine) {
	cluster := testcluster.Start(t, options)
	f := &fixture{t: t, registry: dockertest.StartRegistry(t), directory: t.TempDir(), configPath: cluster.AdminConfigPath}
	bridge := bridgeCount.Add(1)
	runIP(t, "link add lan%[1]d type bridge; address add 10.99.%[1]d.1/24 dev lan%[1]d; link set lan%[1]d up", bridge)
	for number := 1; number <= workerCount; number++ {
		name := fmt.Sprintf("machine%d-%d", bridge, number)
		m := &machine{fixture: f, name: fmt.Sprint("worker", number), address: fmt.Sprintf("10.99.%d.%d", bridge, number+1), namespace: "/run/netns/" + name}
		runIP(t, "netns add %[1]s; link add %[1]s master lan%[2]d up type veth peer eth0 netns %[1]s; -n %[1]s address add %[3]s/24 dev eth0;"+
			"-n %[1]s link set eth0 up; -n %[1]s link set lo up; -n %[1]s route add default via 10.99.%[2]d.1", name, bridge, m.address)
		require.NoError(t, f.registry.ListenInNamespace(m.namespace))
		for _, manager := range cluster.Managers {
			m.forwardPort(manager.Identity.Address)
		}
		m.engine = dockertest.StartEngine(t, dockertest.EngineOptions{NetworkNamespace: m.namespace})
		m.nodes = launcher.New(launcher.Config{Directory: f.directory, Environment: []string{client.EnvOverrideHost + "=" + m.engine.Host}})
		token := lo.Must(exec.Command(executablePath, "--config", f.configPath, "join-token", "create", m.name).Output())
		m.startAgent("--join", strings.TrimSpace(string(token)))
		t.Cleanup(func() {
			if m.killAgent(); t.Failed() {
				t.Logf("%s:\n%s", m.name, m.readLog())
			}
		})
		machines = append(machines, m)
	}
	for _, m := range machines {
		f.waitForOutput("node ls", m.name+` .* container`)
	}
	return f, cluster, machines
}

// forwardPort makes a loopback address of the test's namespace reachable on the machine.
func (m *machine) forwardPort(address string) {
	serveInNamespace(m.t, m.namespace, address, func(accepted net.Conn) {
		if dialed, err := net.Dial("tcp", address); err == nil {
			go func() {
				_, _ = io.Copy(dialed, accepted)
				_ = dialed.Close()
			}()
			_, _ = io.Copy(accepted, dialed)
		}
	})
}

// serveInNamespace calls handle for each connection to address in a network namespace, until the end of the test.
func serveInNamespace(t testing.TB, namespace, address string, handle func(net.Conn)) {
	var listener net.Listener
	require.NoError(t, dockertest.RunInNetworkNamespace(namespace, func() (err error) {
		listener, err = net.Listen("tcp4", address)
		return err
	}))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go func() {
				defer accepted.Close()
				handle(accepted)
			}()
		}
	}()
}

func (m *machine) readLog() string {
	return string(lo.Must(os.ReadFile(m.nodes.GetProcess(m.name).LogPath())))
}

func (m *machine) startAgent(arguments ...string) {
	require.NoError(m.t, m.nodes.StartProgram(m.name, "nsenter", append([]string{
		"--net=" + m.namespace, executablePath, "worker", "--driver", "docker", "--name", m.name, "--address", m.address,
		"--data-dir", m.nodes.GetPath(m.name),
	}, arguments...)...))
}

func (m *machine) killAgent() { child.Kill(m.nodes.GetProcess(m.name)) }

// containerNetwork is the network namespace and the address of a running container.
type containerNetwork struct{ namespace, address string }

func listContainerNetworks(engine *dockertest.Engine, service string) (networks []containerNetwork) {
	ctx, options := context.Background(), client.ContainerListOptions{Filters: client.Filters{}.Add("label", "quorate.service="+service)}
	for _, running := range lo.Must(engine.ContainerList(ctx, options)).Items {
		inspected := lo.Must(engine.ContainerInspect(ctx, running.ID, client.ContainerInspectOptions{})).Container
		// The label of either release has the address.
		var record struct{ Attachment struct{ Address string } }
		lo.Must(0, json.Unmarshal([]byte(running.Labels["quorate.record"]), &record))
		networks = append(networks, containerNetwork{fmt.Sprintf("/proc/%d/ns/net", inspected.State.Pid), record.Attachment.Address})
	}
	return networks
}

func dialInNamespace(namespace, address string, timeout time.Duration) (connection net.Conn, _ error) {
	err := dockertest.RunInNetworkNamespace(namespace, func() (err error) {
		connection, err = net.DialTimeout("tcp4", address, timeout)
		return err
	})
	return connection, err
}

func canConnect(namespace, address string) bool {
	connection, err := dialInNamespace(namespace, address, 500*time.Millisecond)
	return err == nil && connection.Close() == nil
}

// resolveName queries the DNS server in the container's resolv.conf.
func (c containerNetwork) resolveName(name string) (addresses []string) {
	lo.Must(0, dockertest.RunInNetworkNamespace(c.namespace, func() error {
		response, _, err := (&dns.Client{Timeout: 10 * time.Second}).Exchange(new(dns.Msg).SetQuestion(name+".", dns.TypeA), "127.0.0.11:53")
		for index := 0; err == nil && index < len(response.Answer); index++ {
			addresses = append(addresses, response.Answer[index].(*dns.A).A.String())
		}
		return err
	}))
	return addresses
}
