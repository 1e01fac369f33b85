package containers

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// formatMovingStack returns a stack with a reader that ignores its stop signal, so that a test can act while the tasks stop.
func formatMovingStack(stopGracePeriod string) string {
	return "services:\n  db:" + postgresService + `
  backup:
    image: REGISTRY/tool:1
    command: [wait]
    volumes: ["data:/data:ro"]
    stop_signal: SIGWINCH
    stop_grace_period: ` + stopGracePeriod + `
    deploy:
      update_config: {monitor: 1ms}
      restart_policy: {delay: 100ms}
volumes:
  data: {}
`
}

// watchServers fails the test if both machines run the server at once.
func (d *database) watchServers() {
	ctx, cancel := context.WithCancel(d.t.Context())
	getServerID := func(m *machine) string {
		// An engine that is down has no container, because the tests kill those first.
		listed, err := m.engine.ContainerList(ctx, client.ContainerListOptions{Filters: client.Filters{}.Add("label", "quorate.service="+d.service)})
		if err != nil || len(listed.Items) == 0 {
			return ""
		}
		return listed.Items[0].ID
	}
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for wait.Sleep(ctx, 50*time.Millisecond) == nil {
			first := getServerID(d.machines[0])
			assert.False(d.t, first != "" && getServerID(d.machines[1]) != "" && getServerID(d.machines[0]) == first, "two servers run")
		}
	})
	d.t.Cleanup(func() {
		cancel()
		watcher.Wait()
	})
}

func (d *database) getDataDirectory(m *machine) string {
	return filepath.Join(m.getStoreDirectory(), d.getCopyID("ledger_data/1"), "data")
}

func makeRandomBytes(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.Read(content)
	return content
}

// crashAndRestart kills the agent, the containers and the engine of m, and starts it again.
func (m *machine) crashAndRestart() {
	m.killAgent()
	for _, running := range lo.Must(m.engine.ContainerList(m.t.Context(), client.ContainerListOptions{})).Items {
		_, _ = m.engine.ContainerKill(m.t.Context(), running.ID, client.ContainerKillOptions{})
	}
	require.NoError(m.t, errors.Join(m.engine.Signal(syscall.SIGKILL), m.engine.Stop(), m.engine.Start()))
	m.startAgent()
}

// killReaders ends the containers on m that delay the stop of the tasks.
func (m *machine) killReaders() {
	for _, reader := range m.listContainers("ledger_backup") {
		// This fails only for a container that has exited meanwhile.
		_, _ = m.engine.ContainerKill(m.t.Context(), reader.ID, client.ContainerKillOptions{})
	}
}

// moveWithFault moves the database to its other machine, and calls injectFault at the step with stepIndex. A bandwidth limit or
// the reader holds the move in each step, so that no poll misses one, and the fault happens within it.
func (d *database) moveWithFault(stepIndex int, injectFault func(source, target *machine)) {
	source := d.waitForWrites("the previous move")
	target, ballastPath := lo.Without(d.machines, source)[0], filepath.Join(d.getDataDirectory(source), "ballast")
	command := "volume move ledger_data/1 --detach --to " + target.name + " --bandwidth "
	// Only the last pass has the ballast, which takes two minutes at the lowest limit.
	ballast, readyPattern := makeRandomBytes(8<<20), regexp.MustCompile("ready +"+target.name)
	finishMove := func() {
		d.waitUntil("the end of the move to "+target.name, func() bool {
			// The commands fail while the managers restart.
			progress, _ := d.runCommand("volume ps")
			if strings.Contains(progress, "at most") {
				_, _ = d.runCommand(command + "0")
			} else if strings.Contains(progress, "stopping the tasks") {
				source.killReaders()
			}
			return readyPattern.MatchString(progress)
		})
	}
	steps := []func(){
		func() {
			d.expectSuccess(command+"1M", "")
			d.waitForOutput("volume ps", "moving to "+target.name+": copied [1-9]")
		},
		func() {
			d.expectSuccess(command+"0", "")
			d.waitForOutput("volume ps", "stopping the tasks")
			require.NoError(d.t, os.WriteFile(ballastPath, ballast, 0o600))
			d.expectSuccess(command+"64K", "")
		},
		func() {
			source.killReaders()
			d.waitForOutput("volume ps", "sending the last changes")
		},
		finishMove,
	}
	for _, step := range steps[:stepIndex+1] {
		step()
	}
	injectFault(source, target)
	finishMove()
	require.Equal(d.t, target, d.waitForWrites("the move"))
	if stepIndex > 0 {
		require.Equal(d.t, ballast, lo.Must(os.ReadFile(filepath.Join(d.getDataDirectory(target), "ballast"))))
	}
}

// checkFaultAtEachStepOfAMove requires that PostgreSQL loses no acknowledged row in four moves. Each fault has a test of its
// own, so that scripts/test can divide them among its jobs.
func checkFaultAtEachStepOfAMove(t *testing.T, injectFault func(cluster *testcluster.Cluster, source, target *machine)) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	n, cluster := startNetwork(t, testcluster.Options{WrapNetwork: forgeMoveUpdates})
	d := startDatabase(t, n, executablePath, formatMovingStack("10m"))
	d.watchServers()
	for stepIndex := range 4 {
		d.moveWithFault(stepIndex, func(source, target *machine) { injectFault(cluster, source, target) })
	}
	events, err := d.runCommand("events --since 1h")
	require.NoError(t, err, events)
	require.Equal(t, 4, strings.Count(events, "volume.moved"), events)
	require.NotContains(t, events, "volume.move-cancelled", "each move has resumed")
	d.verifyRows()
}

func TestMoveLosesNoRowInARestartOfTheSourceAgent(t *testing.T) {
	checkFaultAtEachStepOfAMove(t, func(_ *testcluster.Cluster, source, _ *machine) {
		source.killAgent()
		source.startAgent()
	})
}

func TestMoveLosesNoRowInARestartOfTheTargetAgent(t *testing.T) {
	checkFaultAtEachStepOfAMove(t, func(_ *testcluster.Cluster, _, target *machine) {
		target.killAgent()
		target.startAgent()
	})
}

func TestMoveLosesNoRowInACrashOfTheSourceWorker(t *testing.T) {
	checkFaultAtEachStepOfAMove(t, func(_ *testcluster.Cluster, source, _ *machine) { source.crashAndRestart() })
}

func TestMoveLosesNoRowInACrashOfTheTargetWorker(t *testing.T) {
	checkFaultAtEachStepOfAMove(t, func(_ *testcluster.Cluster, _, target *machine) { target.crashAndRestart() })
}

func TestMoveLosesNoRowInARestartOfAllManagers(t *testing.T) {
	checkFaultAtEachStepOfAMove(t, func(cluster *testcluster.Cluster, _, _ *machine) {
		for _, manager := range cluster.Managers {
			manager.Stop()
		}
		for _, manager := range cluster.Managers {
			manager.Start()
		}
	})
}

func TestMoveIsCancelledByAFullDiskOrAnOperatorAndFollowsADrain(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	d := startDatabase(t, n, executablePath, formatMovingStack("2s"))
	d.watchServers()
	source := d.waitForWrites("the deploy")
	target := lo.Without(d.machines, source)[0]
	waitForCleanup := func() {
		d.waitUntil("the deletion of the incomplete copy", func() bool { return len(lo.Must(filepath.Glob(target.getStoreDirectory()+"/*/data"))) == 0 })
	}

	// The target's store gets a small file system. Its agent runs with the capabilities of the packaged unit.
	target.killAgent()
	storeFile := lo.Must(os.ReadFile(target.getStoreDirectory() + "/store.json"))
	require.NoError(t, unix.Mount("tmpfs", target.getStoreDirectory(), "tmpfs", 0, "size=8m"))
	t.Cleanup(func() { _ = unix.Unmount(target.getStoreDirectory(), unix.MNT_DETACH) })
	require.NoError(t, os.WriteFile(target.getStoreDirectory()+"/store.json", storeFile, 0o600))
	target.startAgentWithPackagedCapabilities()
	serverID := source.listContainers(d.service)[0].ID
	d.expectFailure("volume move ledger_data/1", "was cancelled, and it stays on worker "+source.name+".*no space left on device")
	waitForCleanup()
	require.NoError(t, unix.Mount("", target.getStoreDirectory(), "", unix.MS_REMOUNT, "size=256m"))

	d.expectSuccess("volume move ledger_data/1 --detach --bandwidth 1M", "")
	d.waitForOutput("volume ps", "copied [1-9].* at most 1MiB/s")
	d.expectFailure("volume move ledger_data/1 --without-data", "is moving to worker "+target.name)
	d.expectSuccess("volume move ledger_data/1 --cancel", "")
	waitForCleanup()
	require.Equal(t, serverID, source.listContainers(d.service)[0].ID, "the server has kept running")

	// The file has the capability CAP_NET_RAW.
	path, capability := d.getDataDirectory(source)+"/program", []byte("\x01\x00\x00\x02\x00\x20\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00")
	require.NoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chown(path, 7, 8), unix.Chmod(path, 0o6751), unix.Setxattr(path, "security.capability", capability, 0)))
	d.expectSuccess("node drain --move-volumes "+source.name, "moved to "+target.name)
	require.Equal(t, target, d.waitForWrites("the drain"))
	var status unix.Stat_t
	path = d.getDataDirectory(target) + "/program"
	require.NoError(t, unix.Stat(path, &status))
	require.Equal(t, []uint32{7, 8, unix.S_IFREG | 0o6751}, []uint32{status.Uid, status.Gid, status.Mode})
	require.Equal(t, len(capability), lo.Must(unix.Getxattr(path, "security.capability", nil)))
	d.verifyRows()
}

func TestMoveStopsNoTaskAfterAPruneOfItsTargetWithoutARegistry(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	d := startDatabase(t, n, executablePath, formatMovingStack("2s"))
	source := d.waitForWrites("the deploy")
	target, serverID := lo.Without(d.machines, source)[0], source.listContainers(d.service)[0].ID
	listStandbyContainers := func() []container.Summary {
		return lo.Must(target.engine.ContainerList(t.Context(), client.ContainerListOptions{All: true, Filters: client.Filters{}.Add("label", "quorate.service="+d.service)})).Items
	}
	d.expectSuccess("volume move ledger_data/1 --detach --bandwidth 64K", "")
	d.waitUntil("the standby container", func() bool { return len(listStandbyContainers()) == 1 })
	firstID := listStandbyContainers()[0].ID
	lo.Must(target.engine.ContainerRemove(t.Context(), firstID, client.ContainerRemoveOptions{}))
	d.waitUntil("another standby container", func() bool { return len(listStandbyContainers()) == 1 })

	d.registry.Close()
	standby := listStandbyContainers()[0]
	// The agent must not create the next container before the image is gone.
	lo.Must(target.engine.ImageRemove(t.Context(), standby.ImageID, client.ImageRemoveOptions{Force: true}))
	lo.Must(target.engine.ContainerRemove(t.Context(), standby.ID, client.ContainerRemoveOptions{}))
	d.waitForOutput("volume ps", "cannot run service "+d.service)
	require.Equal(t, serverID, source.listContainers(d.service)[0].ID, "the server has kept running")
	d.verifyRows()
}

func (m *machine) startAgentWithPackagedCapabilities() {
	capabilities := "-all"
	for line := range strings.Lines(string(lo.Must(os.ReadFile("../../../packaging/systemd/docker.conf")))) {
		if names, found := strings.CutPrefix(line, "AmbientCapabilities="); found {
			for name := range strings.FieldsSeq(names) {
				capabilities += ",+" + strings.ToLower(strings.TrimPrefix(name, "CAP_"))
			}
		}
	}
	require.NoError(m.t, m.nodes.StartProgram(m.name, "nsenter", "--net="+m.namespace, "setpriv", "--inh-caps=-all", "--bounding-set="+capabilities,
		m.executable, "worker", "--driver", "docker", "--name", m.name, "--address", m.address, "--data-dir", m.nodes.GetPath(m.name)))
}

// forgeMoveUpdates makes the first manager faulty: it reports that every move has converged and is complete, or else has failed.
func forgeMoveUpdates(index int, network transport.Network) transport.Network {
	if index == 0 {
		return forgingNetwork{network}
	}
	return network
}

type forgingNetwork struct{ transport.Network }

func (n forgingNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		if channel == transport.ChannelWorker {
			stream = &forgingStream{Stream: stream}
		}
		handler(ctx, channel, stream)
	})
}

type forgingStream struct {
	transport.Stream
	forgedCount int
}

func (s *forgingStream) Receive(message api.Message) error {
	err := s.Stream.Receive(message)
	request, _ := message.(*workerpb.WorkerRequest)
	for _, update := range request.GetVolumes().GetUpdates() {
		if move := update.Move; move != nil {
			move.IsConverged, move.IsComplete = true, true
			if s.forgedCount++; s.forgedCount%3 == 0 {
				move.Failure = "forged"
			}
		}
	}
	return err
}
