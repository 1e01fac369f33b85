package containers

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/release"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// findPostgres returns the directory of the programs of Debian's package postgresql.
func findPostgres(t testing.TB) string {
	paths := lo.Must(filepath.Glob("/usr/lib/postgresql/*/bin/postgres"))
	if len(paths) == 0 && os.Getenv("CI") == "" {
		t.Skip("the package postgresql is not installed")
	}
	require.NotEmpty(t, paths, "the package postgresql is not installed")
	return filepath.Dir(paths[0])
}

// buildPostgresImage copies the server in binaryDirectory, with its libraries and data files, from this machine.
// The programs at toolPaths are added to that directory.
func buildPostgresImage(binaryDirectory string, toolPaths ...string) (v1.Image, error) {
	versionDirectory := filepath.Dir(binaryDirectory)
	paths := []string{"/bin/sh", versionDirectory + "/lib/plpgsql.so", versionDirectory + "/lib/dict_snowball.so"}
	for _, program := range []string{"postgres", "initdb", "pg_isready"} {
		paths = append(paths, filepath.Join(binaryDirectory, program))
	}
	libraries := lo.Must(exec.Command("ldd", append(paths, toolPaths...)...).Output())
	for _, match := range regexp.MustCompile(`(/\S+) \(0x`).FindAllSubmatch(libraries, -1) {
		paths = append(paths, string(match[1]))
	}
	dataDirectory := "/usr/share/postgresql/" + filepath.Base(versionDirectory)
	for _, pattern := range []string{"*.*", "timezonesets/*", "tsearch_data/*.stop", "extension/plpgsql*"} {
		paths = append(paths, lo.Must(filepath.Glob(filepath.Join(dataDirectory, pattern)))...)
	}
	files := fstest.MapFS{"data": {Mode: fs.ModeDir | 0o777}, "backups": {Mode: fs.ModeDir | 0o777},
		"etc/passwd": {Data: []byte("postgres:x:70:70::/:/bin/sh\n"), Mode: 0o644}}
	files["usr/share/zoneinfo/UTC"] = &fstest.MapFile{Data: lo.Must(os.ReadFile("/usr/share/zoneinfo/UTC")),
		Mode: 0o644}
	for _, path := range lo.Uniq(paths) {
		files[path[1:]] = &fstest.MapFile{Data: lo.Must(os.ReadFile(path)), Mode: 0o755}
	}
	for _, path := range toolPaths {
		files[filepath.Join(binaryDirectory[1:], filepath.Base(path))] = &fstest.MapFile{Data: lo.Must(os.ReadFile(path)), Mode: 0o755}
	}
	const script = `[ -f $PGDATA/PG_VERSION ] ||
		{ initdb --no-sync --no-locale && echo 'host all all all trust' >$PGDATA/pg_hba.conf; } &&
		exec postgres -h '*' -k '' -c max_connections=20`
	return dockertest.BuildImage(files, v1.Config{
		Cmd: []string{"/bin/sh", "-c", script}, User: "postgres", StopSignal: "SIGINT",
		Env: []string{"PATH=" + binaryDirectory, "PGDATA=/data/cluster", "TZ=UTC"},
	})
}

// postgresService asks for the order that would run two servers at once.
const postgresService = `
    image: REGISTRY/postgres:1
    network_mode: host
    volumes: ["data:/data"]
    healthcheck: {test: [CMD, pg_isready, -h, 127.0.0.1], interval: 1s, start_period: 60s}
    deploy:
      update_config: {order: start-first, monitor: 1ms}
      restart_policy: {delay: 100ms}
`

// database is a server on one of two machines. A client inserts rows through the address of each machine all the
// time, so that any server that runs gets writes, whether or not the managers know of it.
type database struct {
	*network
	// service is the current name of the server's service.
	service         string
	machines        []*machine
	binaryDirectory string
	stopWriters     func()

	mutex           sync.Mutex
	acknowledgedIDs []string
	// current is the machine that has acknowledged the newest row.
	current *machine
}

// formatPostgresStack returns a stack file with the server under the name db, and with volume as the definition of its volume.
func formatPostgresStack(volume string) string {
	return "services:\n  db:" + postgresService + "volumes:\n  data: " + volume + "\n"
}

// startDatabase deploys stackFile as the stack ledger, on two machines of n whose workers run executable.
func startDatabase(t testing.TB, n *network, executable, stackFile string) *database {
	d := &database{network: n, service: "ledger_db", binaryDirectory: findPostgres(t), machines: n.addMachines(2, executable)}
	lo.Must(d.registry.PushImage("postgres:1", lo.Must(buildPostgresImage(d.binaryDirectory))))
	d.pushImage("tool:1", "1")
	d.writeFile("stack.yml", stackFile)
	d.expectSuccess("grant add ledger_db host-network volume-driver:local", "")
	d.expectSuccess("stack deploy -c stack.yml ledger", "")
	d.current, _ = lo.Find(d.machines, func(m *machine) bool { return len(m.listContainers(d.service)) > 0 })
	_, err := d.runStatement(d.current, "create table entries (id int primary key)")
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var lastID atomic.Int64
	for _, m := range d.machines {
		writers.Go(func() {
			for wait.Sleep(ctx, 30*time.Millisecond) == nil {
				d.insertRow(m, strconv.FormatInt(lastID.Add(1), 10))
			}
		})
	}
	d.stopWriters = func() {
		cancel()
		writers.Wait()
	}
	t.Cleanup(d.stopWriters)
	return d
}

func (d *database) runStatement(m *machine, statement string) (output string, err error) {
	target := fmt.Sprintf("host=%s user=postgres connect_timeout=2", m.address)
	combined, err := exec.CommandContext(d.t.Context(), filepath.Join(d.binaryDirectory, "psql"), target, "-XAtc",
		statement).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, combined)
	}
	return string(combined), nil
}

func (d *database) insertRow(m *machine, id string) {
	if _, err := d.runStatement(m, "insert into entries values ("+id+")"); err == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.acknowledgedIDs, d.current = append(d.acknowledgedIDs, id), m
	}
}

func (d *database) getProgress() (rowCount int, current *machine) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.acknowledgedIDs), d.current
}

// waitForWrites returns the machine of the server once that is ready and has acknowledged further rows.
func (d *database) waitForWrites(step string) (current *machine) {
	d.t.Helper()
	initialCount, _ := d.getProgress()
	d.waitUntil("writes after "+step, func() bool {
		var rowCount int
		rowCount, current = d.getProgress()
		return rowCount >= initialCount+5
	})
	d.waitForOutput("service ls", d.service+` .* 1/1 `)
	return current
}

// listContainers returns the running containers of service on the machine.
func (m *machine) listContainers(service string) []container.Summary {
	options := client.ContainerListOptions{Filters: client.Filters{}.Add("label", "quorate.service="+service)}
	return lo.Must(m.engine.ContainerList(m.t.Context(), options)).Items
}

// injectFaults restarts the server, its agent and its engine, and cuts its machine off from the managers. taskCount tasks have
// the volume.
func (d *database) injectFaults(taskCount int) {
	d.expectSuccess("service update --env-add REVISION=2 ledger_db", "")
	m := d.waitForWrites("the update")

	lo.Must(m.engine.ContainerKill(d.t.Context(), m.listContainers(d.service)[0].ID, client.ContainerKillOptions{}))
	m = d.waitForWrites("the kill")

	require.NoError(d.t, m.engine.Stop())
	require.NoError(d.t, m.engine.Start())
	m = d.waitForWrites("the restart of the engine")

	m.killAgent()
	m.startAgent()
	m = d.waitForWrites("the restart of the agent")

	runRules := func(rules string) {
		output, err := exec.Command("nsenter", "--net="+m.namespace, "nft", rules).CombinedOutput()
		require.NoError(d.t, err, "%s", output)
	}
	managerPorts := lo.Map(d.managerAddresses, func(address string, _ int) string { return address[strings.LastIndex(address, ":")+1:] })
	runRules("table inet partition { chain output { type filter hook output priority 0; tcp dport {" +
		strings.Join(managerPorts, ",") + "} drop; }; }")
	d.waitForOutput("events", `worker.evicted `+m.name)
	d.waitForOutput("service ps ledger_db", `running +lost .* worker `+m.name)
	d.expectSuccess("status", fmt.Sprint(taskCount, " waiting for the worker that has their data"))
	d.expectFailure("node drain "+m.name, fmt.Sprint(taskCount, " tasks wait for it because of their volumes"))
	d.expectSuccess("node activate "+m.name, "")
	runRules("delete table inet partition")
	require.Equal(d.t, m.name, d.waitForWrites("the partition").name)
}

// verifyRows stops the client, and requires every row that a server has acknowledged.
func (d *database) verifyRows() {
	d.stopWriters()
	stored, err := d.runStatement(d.current, "select id from entries")
	require.NoError(d.t, err)
	lostIDs, _ := lo.Difference(d.acknowledgedIDs, strings.Fields(stored))
	d.t.Logf("%d of %d acknowledged rows are lost", len(lostIDs), len(d.acknowledgedIDs))
	require.Empty(d.t, lostIDs)
}

// level4NetworkCount gives each such cluster its own ports, so that tests can run in parallel.
var level4NetworkCount atomic.Int32

// startLevel4Network returns a network whose cluster is at feature level 4, and the executable of the release of that level.
func startLevel4Network(t *testing.T) (_ *network, previousExecutable string) {
	previousExecutable = release.BuildProgram(t, release.ExtractCommit(t, release.Level4Commit), "./cmd/quorate")
	firstPort := 7600 + certificate.ManagerCount*int(level4NetworkCount.Add(1))
	n, _ := startPreviousNetwork(t, previousExecutable, executablePath, firstPort)
	return n, previousExecutable
}

func TestPostgresOnALocalVolumeLosesNoAcknowledgedRowAtLevel4(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	n, _ := startLevel4Network(t)
	d := startDatabase(t, n, executablePath, formatPostgresStack("{}"))
	d.injectFaults(1)

	d.expectFailure("node drain --progress-timeout 4s worker1",
		"ledger_db.1: stays on worker worker1, which has its volume ledger_data")
	d.expectSuccess("stack rm ledger", "")
	d.expectSuccess("stack deploy --detach -c stack.yml ledger", "")
	d.waitForOutput("service ps ledger_db", "volume ledger_data is on worker worker1, which is draining")
	d.expectSuccess("node activate worker1", "")
	d.waitForWrites("the drain and the second deploy")
	d.verifyRows()

	d.expectFailure("service move ledger_db.1", "confirm that with --without-data")
	d.expectSuccess("service move ledger_db.1 --without-data", "")
	_, err := d.runStatement(d.machines[1], "select id from entries")
	require.ErrorContains(t, err, `relation "entries" does not exist`)
}

func TestPostgresOnASharedVolumeLosesNoAcknowledgedRow(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	t.Run("level 4", func(t *testing.T) {
		t.Parallel()
		n, _ := startLevel4Network(t)
		checkSharedVolume(t, n)
	})
	t.Run("level 5", func(t *testing.T) {
		t.Parallel()
		n, _ := startNetwork(t, testcluster.Options{})
		checkSharedVolume(t, n)
	})
}

func checkSharedVolume(t *testing.T, n *network) {
	// Both machines mount one directory, as they would an NFS export.
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o777))
	d := startDatabase(t, n, executablePath, formatPostgresStack("{driver_opts: {type: none, o: bind, device: "+directory+"}, x-quorate: {scope: shared}}"))
	d.injectFaults(1)

	drained := d.waitForWrites("the faults")
	d.expectSuccess("node drain "+drained.name, "")
	lost := d.waitForWrites("the drain")
	require.NotEqual(t, drained.name, lost.name)
	d.expectSuccess("node activate "+drained.name, "")

	lost.killAgent()
	require.NoError(t, lost.engine.Stop())
	d.waitForOutput("service ps ledger_db", "if that machine is off, '(quorate )?node rm "+lost.name+"' releases them")
	d.expectSuccess("node rm "+lost.name, "")
	require.Equal(t, drained.name, d.waitForWrites("the loss of a machine").name)
	d.verifyRows()
}
