package containers

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/moby/moby/client"
	"github.com/moby/moby/client/pkg/versions"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker/volumestore"
)

// formatLedgerStack returns a stack file with the server under serverName, a job that writes a file to its volume, and a service that
// reads that file. volume is the definition of the volume.
func formatLedgerStack(serverName, volume string) string {
	return fmt.Sprintf(`
services:
  %s:%s
  init:
    image: REGISTRY/postgres:1
    command: [/bin/sh, -c, "echo initialized >/data/init"]
    volumes: ["data:/data"]
    deploy: {mode: replicated-job}
  backup:
    image: REGISTRY/tool:1
    command: [wait]
    volumes: ["data:/data:ro"]
    deploy:
      update_config: {monitor: 1ms}
      restart_policy: {delay: 100ms}
volumes:
  data: %s
`, serverName, postgresService, volume)
}

// expectOneVolume waits until the server gets writes, and the backup service of stack has the same volume on its machine.
func (d *database) expectOneVolume(stack, step string) *machine {
	d.t.Helper()
	m := d.waitForWrites(step)
	d.waitUntil("the backup service after "+step, func() bool { return len(m.listContainers(stack+"_backup")) == 1 })
	getVolumeName := func(service string) string {
		for _, point := range m.listContainers(service)[0].Mounts {
			if point.Destination == "/data" {
				return point.Name
			}
		}
		return service
	}
	require.Equal(d.t, getVolumeName(d.service), getVolumeName(stack+"_backup"), step)
	return m
}

func (m *machine) getStoreDirectory() string {
	return volumestore.GetDefaultDirectory(m.nodes.GetPath(m.name))
}

// removeAllVolumes prunes the machine's engine, and removes the volumes that a prune keeps.
func (m *machine) removeAllVolumes() {
	m.waitUntil("the removal of all volumes", func() bool {
		// A prune fails while the agent removes a container.
		_, _ = m.engine.ContainerPrune(m.t.Context(), client.ContainerPruneOptions{})
		// Earlier engines prune named volumes by default, and reject the option.
		lo.Must(m.engine.VolumePrune(m.t.Context(), client.VolumePruneOptions{All: versions.GreaterThanOrEqualTo(m.engine.ClientVersion(), "1.42")}))
		volumes := lo.Must(m.engine.VolumeList(m.t.Context(), client.VolumeListOptions{})).Items
		for _, volume := range volumes {
			_, _ = m.engine.VolumeRemove(m.t.Context(), volume.Name, client.VolumeRemoveOptions{})
		}
		return len(volumes) == 0
	})
}

// getCopyID returns the ID of the copy that instance names.
func (d *database) getCopyID(instance string) string {
	volume, _, _ := strings.Cut(instance, "/")
	output, err := d.runCommand("volume ps " + volume)
	require.NoError(d.t, err, output)
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, instance+" ") {
			return copyIDPattern.FindString(line)
		}
	}
	return ""
}

// startLedger returns the database of formatLedgerStack at feature level 5, and the machine that has its data.
func startLedger(t *testing.T) (*database, *machine) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	d := startDatabase(t, n, executablePath, formatLedgerStack("db", "{}"))
	m := d.expectOneVolume("ledger", "the deploy")
	require.Len(t, lo.Must(filepath.Glob(m.getStoreDirectory()+"/*/data/init")), 1, "the file of the job")
	return d, m
}

func TestPostgresLosesNoAcknowledgedRowInRenamesScalingAndMoves(t *testing.T) {
	d, m := startLedger(t)
	copyID := d.getCopyID("ledger_data/1")

	d.writeFile("stack.yml", formatLedgerStack("postgres", "{}"))
	d.expectSuccess("grant add ledger_postgres host-network", "")
	d.expectFailure("stack deploy -c stack.yml ledger", "ledger_db")
	d.expectSuccess("stack deploy -c stack.yml --prune ledger", "")
	d.service = "ledger_postgres"
	d.expectOneVolume("ledger", "the rename of the service")

	// The second replica has an empty instance on the other machine, where the client's inserts fail.
	d.expectFailure("service scale ledger_postgres=2", "instance")
	d.expectSuccess("service update --mount-add src=ledger_data,dst=/data,ro,instance=1 ledger_backup", "")
	d.expectSuccess("service update --mount-add src=ledger_data,dst=/data,instance=1 --detach ledger_init", "")
	d.expectSuccess("service update --mount-add src=ledger_data,dst=/data,instance=slot --replicas 2 ledger_postgres", "")
	other := lo.Without(d.machines, m)[0]
	secondDirectory := filepath.Join(other.getStoreDirectory(), d.getCopyID("ledger_data/2"))
	require.FileExists(t, filepath.Join(secondDirectory, "data", "cluster", "PG_VERSION"))
	d.expectSuccess("service scale ledger_postgres=1", "")
	d.expectOneVolume("ledger", "scaling")
	d.waitForOutput("volume rm ledger_data/2", "^ledger_data/2")
	d.waitUntil("the deletion of the second copy", func() bool { return len(lo.Must(filepath.Glob(secondDirectory+"*"))) == 0 })

	d.expectSuccess("stack rm ledger", "")
	m.removeAllVolumes()
	d.writeFile("stack.yml", formatLedgerStack("db", "{x-quorate: {volume: ledger_data}}"))
	d.expectSuccess("grant add books_db host-network", "")
	d.expectSuccess("stack deploy -c stack.yml books", "")
	d.service = "books_db"
	d.expectOneVolume("books", "the prune and the rename of the stack")

	d.expectFailure("service move books_db.1", "--without-data")
	d.expectSuccess("volume move ledger_data/1 --without-data", "")
	d.waitUntil("an empty server on the other machine", func() bool {
		_, err := d.runStatement(other, "select id from entries")
		return err != nil && strings.Contains(err.Error(), `relation "entries" does not exist`)
	})
	d.expectSuccess("volume select ledger_data/1 --copy "+copyID, "")
	require.Equal(t, m, d.expectOneVolume("books", "the move and the return"))
	d.verifyRows()
}

func TestPostgresLosesNoAcknowledgedRowInFaultsOfItsWorker(t *testing.T) {
	d, m := startLedger(t)
	d.injectFaults(2)

	require.NoError(t, m.engine.Signal(syscall.SIGKILL))
	require.NoError(t, m.engine.Stop())
	require.NoError(t, m.engine.Start())
	d.expectOneVolume("ledger", "the crash of the engine")

	// The worker loses its identity while the server runs, and joins again with its store.
	m.killAgent()
	previousID := m.listContainers(d.service)[0].ID
	require.NoError(t, os.RemoveAll(m.nodes.GetPath(m.name)))
	d.expectSuccess("node rm --force "+m.name, "")
	d.waitForOutput("service ps ledger_db", "pending .*ledger_data")
	m.joinCluster()
	d.waitUntil("the replacement of the server", func() bool {
		running := m.listContainers(d.service)
		require.LessOrEqual(t, len(running), 1)
		return len(running) == 1 && running[0].ID != previousID
	})
	d.expectOneVolume("ledger", "the forced removal")

	// The machine restarts without the disk of its store.
	m.killAgent()
	require.NoError(t, m.engine.Stop())
	require.NoError(t, os.Rename(m.getStoreDirectory(), m.getStoreDirectory()+".disk"))
	require.NoError(t, os.Mkdir(m.getStoreDirectory(), 0o700))
	require.NoError(t, m.engine.Start())
	m.startAgent()
	d.waitForOutput("node ls", m.name+" .*--new-store")
	d.waitForOutput("service ls", "ledger_db .* 0/1 ")
	require.NoError(t, os.Remove(m.getStoreDirectory()), "the agent has written to the mount point")
	require.NoError(t, os.Rename(m.getStoreDirectory()+".disk", m.getStoreDirectory()))
	require.Equal(t, m, d.expectOneVolume("ledger", "the return of the disk"))
	d.verifyRows()
}

func TestPostgresKeepsRunningAndLosesNoAcknowledgedRowInTheRaiseToLevel5(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	n, previousExecutable := startLevel4Network(t)
	d := startDatabase(t, n, previousExecutable, formatLedgerStack("db", "{}"))
	m := d.expectOneVolume("ledger", "the deploy")
	listContainerIDs := func() []string {
		return []string{m.listContainers("ledger_db")[0].ID, m.listContainers("ledger_backup")[0].ID}
	}
	containerIDs := listContainerIDs()

	for _, upgraded := range d.machines {
		upgraded.killAgent()
		upgraded.executable = executablePath
		upgraded.startAgent()
	}
	d.expectSuccess("feature-level 5", "")
	d.waitForOutput("volume ps ledger_data", "ledger_data/1 +ready +"+m.name)
	markerPath := filepath.Join(m.getStoreDirectory(), d.getCopyID("ledger_data/1"), "marker")
	d.waitUntil("the marker", func() bool { return len(lo.Must(filepath.Glob(markerPath))) == 1 })
	d.expectSuccess("stack deploy -c stack.yml ledger", "")
	d.expectOneVolume("ledger", "the raise")
	require.Equal(t, containerIDs, listContainerIDs())

	d.expectSuccess("service update --env-add REVISION=2 ledger_db", "")
	require.Equal(t, m, d.expectOneVolume("ledger", "the first update"))

	// The data is still in the engine's volume.
	d.expectSuccess("volume move ledger_data/1", "")
	require.NotEqual(t, m, d.expectOneVolume("ledger", "the move"))
	d.verifyRows()
}

func TestMoveFromASilentWorkerStartsNoSecondServerOnTheSameDevice(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	// Both machines mount one directory, although the volume's scope is local.
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o777))
	d := startDatabase(t, n, executablePath, formatPostgresStack("{driver_opts: {type: none, o: bind, device: "+directory+"}}"))
	silent := d.waitForWrites("the deploy")
	other := lo.Without(d.machines, silent)[0]

	silent.killAgent()
	d.expectSuccess("volume move ledger_data/1 --without-data --detach --to "+other.name, "")
	d.waitForOutput("service ps ledger_db", "may still write its volumes on worker "+silent.name+"; if that machine is off")
	d.expectSuccess("node rm --force "+silent.name, "")
	d.waitForOutput("service ps ledger_db", "the removed worker "+silent.name+" may still write")
	require.Len(t, silent.listContainers(d.service), 1)
	require.Empty(t, other.listContainers(d.service))

	require.NoError(t, silent.engine.Stop())
	d.expectSuccess("node rm "+silent.name, "")
	require.Equal(t, other, d.waitForWrites("the confirmation"))
	d.verifyRows()
}
