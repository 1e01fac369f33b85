package containers

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/cluster/launcher"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/release"
)

// startPreviousNetwork runs managers of managerExecutable, from firstPort on, in a cluster that previousExecutable has created.
func startPreviousNetwork(t *testing.T, previousExecutable, managerExecutable string, firstPort int) (*network, *launcher.Launcher) {
	directory := t.TempDir()
	getPath := func(kind string, index int) string { return filepath.Join(directory, fmt.Sprint(kind, index)) }
	runPrevious := func(arguments ...string) []byte {
		return lo.Must(exec.Command(previousExecutable, arguments...).Output())
	}
	var addresses, identityPaths []string
	for index := range certificate.ManagerCount {
		addresses, identityPaths = append(
			addresses,
			fmt.Sprint("127.0.0.1:", firstPort+index),
		), append(
			identityPaths,
			getPath("identity", index),
		)
		identity := runPrevious(
			"manager",
			"keygen",
			"--name",
			fmt.Sprint("manager", index),
			"--address",
			addresses[index],
			"--key-dir",
			getPath("keys", index),
		)
		require.NoError(t, os.WriteFile(identityPaths[index], identity, 0o600))
	}
	clusterDirectory := getPath("cluster", 0)
	runPrevious("init", "--manager", strings.Join(identityPaths, ","), "--output-dir", clusterDirectory)
	managers := launcher.New(launcher.Config{Directory: directory})
	for index := range certificate.ManagerCount {
		name, flags := fmt.Sprint(
			"manager",
			index,
		), []string{
			"--key-dir",
			getPath("keys", index),
			"--data-dir",
			getPath("data", index),
		}
		runPrevious(append([]string{"manager", "init", filepath.Join(clusterDirectory, "cluster.trust")}, flags...)...)
		require.NoError(t, managers.StartProgram(name, managerExecutable, append([]string{"manager"}, flags...)...))
		t.Cleanup(func() { child.Kill(managers.GetProcess(name)) })
	}
	n := newNetwork(t, filepath.Join(clusterDirectory, "admin.yaml"), addresses)
	n.waitForOutput("feature-level", "Feature level: 4")
	return n, managers
}

func TestUpgradedWorkersKeepTheirContainersRunningAndReachable(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	previousExecutable := release.BuildProgram(t, release.ExtractCommit(t, release.Level4Commit), "./cmd/quorate")
	n, _ := startPreviousNetwork(t, previousExecutable, executablePath, 7500)
	machines, outside := n.addMachines(2, previousExecutable), n.getOutsideAddress()
	serveInNamespace(t, outsideNamespace, outside+":9000", func(net.Conn) {})
	n.pushImage("web:1", "1")
	tasks := map[string]containerNetwork{
		"server": machines[0].createService(
			"server",
			"--network a --publish 8080:80 --publish mode=host,published=8081,target=80 --health-tcp 80 --health-interval 1s",
		),
		"local":  machines[0].createService("local", "--network a"),
		"remote": machines[1].createService("remote", "--network a"),
	}
	other := machines[0].createService("other", "--network b")
	n.waitForConnection(tasks["remote"], "server")
	serveInNamespace(
		t,
		tasks["server"].namespace,
		":9001",
		func(connection net.Conn) { _, _ = io.Copy(connection, connection) },
	)
	open := lo.Must(
		dialInNamespace(tasks["remote"].namespace, tasks["remote"].resolveName("server")[0]+":9001", time.Minute),
	)
	defer open.Close()
	expectTraffic := func() {
		t.Helper()
		for _, task := range tasks {
			for name := range tasks {
				n.waitForConnection(task, name)
			}
			n.waitUntil(
				"a connection to the outside",
				func() bool { return canConnect(task.namespace, outside+":9000") },
			)
		}
		for _, address := range []string{machines[0].address + ":8080", machines[1].address + ":8080", machines[0].address + ":8081"} {
			n.waitUntil(
				"a response at "+address,
				func() bool { return fetchTaskID(outsideNamespace, address, time.Second) != "" },
			)
		}
		require.False(t, canConnect(other.namespace, tasks["server"].address+":80"))
		require.Equal(t, tasks["server"], listContainerNetworks(machines[0].engine, "server")[0])
		require.NoError(t, open.SetDeadline(time.Now().Add(time.Minute)))
		lo.Must(open.Write([]byte{1}))
		require.Equal(t, 1, lo.Must(open.Read(make([]byte, 1))))
	}
	expectTraffic()

	existing := []containerNetwork{tasks["local"], tasks["remote"]}
	for index, m := range machines {
		m.killAgent()
		m.executable = executablePath
		m.startAgent()
		n.waitUntil("the replacement of the resolver", func() bool {
			addresses, _ := existing[index].queryDNS("server.a", dns.TypeA, time.Second)
			return len(addresses) == 1
		})
		name := fmt.Sprint("new", index)
		tasks[name] = m.createService(name, "--network a")
		expectTraffic()
	}

	n.expectSuccess("feature-level 5", "")
	expectTraffic()
	n.expectSuccess("service update --force --update-monitor 1s remote", "")
	moved := listContainerNetworks(machines[1].engine, "remote")[0]
	n.waitForConnection(moved, "server")
	n.waitForConnection(tasks["server"], "remote")
}
