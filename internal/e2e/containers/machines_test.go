package containers

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/containerd/errdefs"
	"github.com/miekg/dns"
	"github.com/moby/moby/client"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/cluster/launcher"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

// machine is a network namespace with an engine and a worker. A bridge in the test's own namespace connects the machines.
type machine struct {
	*fixture
	name, address, namespace string
	// executable is the worker's.
	executable string
	engine     *dockertest.Engine
	nodes      *launcher.Launcher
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

// network is a bridge in the test's namespace, which stands for the managers' host and for the outside.
type network struct {
	*fixture
	number int32
	// managerAddresses are on the test's loopback.
	managerAddresses []string
	machineCount     int
	mtu              int
	engineArguments  []string
}

func newNetwork(t testing.TB, configPath string, managerAddresses []string) *network {
	f := &fixture{t: t, registry: dockertest.StartRegistry(t), directory: t.TempDir(), configPath: configPath}
	n := &network{fixture: f, number: bridgeCount.Add(1), managerAddresses: managerAddresses, mtu: 1500}
	runIP(t, "link add lan%[1]d type bridge; address add %[2]s/24 dev lan%[1]d; link set lan%[1]d up", n.number, n.getOutsideAddress())
	return n
}

// startNetwork starts managers in this process.
func startNetwork(t testing.TB, options testcluster.Options) (*network, *testcluster.Cluster) {
	dockertest.RequireIsolation(t)
	cluster := testcluster.Start(t, options)
	var addresses []string
	for _, manager := range cluster.Managers {
		addresses = append(addresses, manager.Identity.Address)
	}
	return newNetwork(t, cluster.AdminConfigPath, addresses), cluster
}

func (n *network) getOutsideAddress() string { return fmt.Sprintf("10.99.%d.1", n.number) }

// addMachines starts count machines, each with a worker of executable.
func (n *network) addMachines(count int, executable string) (machines []*machine) {
	for range count {
		machines = append(machines, n.addMachine(executable))
	}
	for _, m := range machines {
		n.waitForOutput("node ls", m.name+` .* container`)
	}
	return machines
}

func (n *network) addMachine(executable string) *machine {
	n.machineCount++
	t, name := n.t, fmt.Sprintf("machine%d-%d", n.number, n.machineCount)
	m := &machine{
		fixture: n.fixture, name: fmt.Sprint("worker", n.machineCount), executable: executable,
		address: fmt.Sprintf("10.99.%d.%d", n.number, n.machineCount+1), namespace: "/run/netns/" + name,
	}
	runIP(t, "netns add %[1]s; link add %[1]s mtu %[4]d master lan%[2]d up type veth peer eth0 mtu %[4]d netns %[1]s;"+
		"-n %[1]s address add %[3]s/24 dev eth0; -n %[1]s link set eth0 up; -n %[1]s link set lo up;"+
		"-n %[1]s route add default via 10.99.%[2]d.1", name, n.number, m.address, n.mtu)
	require.NoError(t, n.registry.ListenInNamespace(m.namespace))
	for _, address := range n.managerAddresses {
		m.forwardPort(address)
	}
	m.engine = dockertest.StartEngine(t, dockertest.EngineOptions{NetworkNamespace: m.namespace, Arguments: n.engineArguments})
	m.nodes = launcher.New(launcher.Config{Directory: n.directory, Environment: []string{client.EnvOverrideHost + "=" + m.engine.Host}})
	m.joinCluster()
	t.Cleanup(func() {
		m.killAgent()
		if t.Failed() {
			t.Logf("%s:\n%s", m.name, m.readLog())
		}
		// The helpers exit when their logs are gone.
		_ = syscall.Unmount(m.getRuntimePath(""), syscall.MNT_DETACH)
	})
	return m
}

// startMachines starts managers in this process, and workerCount machines with a worker each.
func startMachines(t testing.TB, workerCount int, options testcluster.Options) (*fixture, *testcluster.Cluster, []*machine) {
	n, cluster := startNetwork(t, options)
	return n.fixture, cluster, n.addMachines(workerCount, executablePath)
}

// getRuntimePath returns a path in the directory of the worker's router.
func (m *machine) getRuntimePath(name string) string {
	owner, _ := os.ReadFile(filepath.Join(m.nodes.GetPath(m.name), "containers", "owner"))
	return filepath.Join(overlay.RuntimeDirectory, cmp.Or(string(owner), "unknown"), name)
}

// createService starts a service of one task on the machine, whose HTTP server is on port 80.
func (m *machine) createService(name, flags string) containerNetwork {
	m.t.Helper()
	m.expectSuccess(fmt.Sprintf("service create --name %s --constraint node.hostname==%s %s REGISTRY/web:1", name, m.name, flags), "")
	return listContainerNetworks(m.engine, name)[0]
}

// runScript returns the output of a shell script in a network namespace.
func runScript(namespace, script string) (string, error) {
	output, err := exec.Command("nsenter", "--net="+namespace, "sh", "-ec", script).CombinedOutput()
	return string(output), err
}

func (f *fixture) expectScript(namespace, script string) string {
	f.t.Helper()
	output, err := runScript(namespace, script)
	require.NoError(f.t, err, "%s: %s", script, output)
	return output
}

// waitForConnection waits until client reaches port 80 of the service with name.
func (f *fixture) waitForConnection(client containerNetwork, name string) {
	f.t.Helper()
	f.waitUntil("a connection from "+client.address+" to "+name, func() bool {
		addresses := client.resolveName(name)
		return len(addresses) == 1 && canConnect(client.namespace, addresses[0]+":80")
	})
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
		"--net=" + m.namespace, m.executable, "worker", "--driver", "docker", "--name", m.name, "--address", m.address,
		"--data-dir", m.nodes.GetPath(m.name),
	}, arguments...)...))
}

// joinCluster starts the agent with a new join token.
func (m *machine) joinCluster() {
	token := lo.Must(exec.Command(executablePath, "--config", m.configPath, "join-token", "create").Output())
	m.startAgent("--join", strings.TrimSpace(string(token)))
}

func (m *machine) killAgent() { child.Kill(m.nodes.GetProcess(m.name)) }

// outsideNamespace is the test's own.
const outsideNamespace = "/proc/1/ns/net"

// containerNetwork is the network namespace and the address of a running container.
type containerNetwork struct{ namespace, address string }

// getContainerNetwork returns a container of this test's service on the shared engine, where other tests use the same names.
func (f *fixture) getContainerNetwork(service string) containerNetwork {
	return listContainerNetworks(engine, service, "test="+f.directory)[0]
}

// listContainerNetworks returns the running containers of service that have all of labels.
func listContainerNetworks(engine *dockertest.Engine, service string, labels ...string) (networks []containerNetwork) {
	ctx, options := context.Background(), client.ContainerListOptions{Filters: client.Filters{}.Add("label", "quorate.service="+service).Add("label", labels...)}
	for _, running := range lo.Must(engine.ContainerList(ctx, options)).Items {
		inspected, err := engine.ContainerInspect(ctx, running.ID, client.ContainerInspectOptions{})
		// The container may have exited since the listing, and the agent may have removed it.
		if errdefs.IsNotFound(err) || !lo.Must(inspected, err).Container.State.Running {
			continue
		}
		// The label of either release has the address.
		var record struct{ Attachment struct{ Address string } }
		lo.Must(0, json.Unmarshal([]byte(running.Labels["quorate.record"]), &record))
		networks = append(networks, containerNetwork{fmt.Sprintf("/proc/%d/ns/net", inspected.Container.State.Pid), record.Attachment.Address})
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

// queryDNS returns the data of the records that the container's DNS server has for name.
func (c containerNetwork) queryDNS(name string, kind uint16, timeout time.Duration) (values []string, _ error) {
	err := dockertest.RunInNetworkNamespace(c.namespace, func() error {
		response, _, err := (&dns.Client{Timeout: timeout}).Exchange(new(dns.Msg).SetQuestion(dns.Fqdn(name), kind), "127.0.0.11:53")
		for index := 0; err == nil && index < len(response.Answer); index++ {
			values = append(values, dns.Field(response.Answer[index], 1))
		}
		return err
	})
	return values, err
}

func (c containerNetwork) resolveName(name string) []string {
	return lo.Must(c.queryDNS(name, dns.TypeA, 10*time.Second))
}
