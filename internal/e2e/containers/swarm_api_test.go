package containers

import (
	"context"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker/network/swarmapi"
)

var (
	scrapedReplicaCount = flag.Int("scraped-replicas", 66, "replicas that Prometheus scrapes; the directory has at most 64 of them")

	libraryPattern    = regexp.MustCompile(`(/\S+) \(0x`)
	shellBlockPattern = regexp.MustCompile("(?ms)^```sh\n(.*?)\n```$")
)

// pushHostPrograms pushes an image with programs of this machine in /bin, and with their libraries. The first is the entrypoint.
func (f *fixture) pushHostPrograms(nameAndTag string, config v1.Config, files fstest.MapFS, programs ...string) {
	for _, program := range programs {
		files["bin/"+filepath.Base(program)] = &fstest.MapFile{Data: lo.Must(os.ReadFile(program)), Mode: 0o755}
		// ldd fails for a statically linked program.
		libraries, _ := exec.Command("ldd", program).Output()
		for _, match := range libraryPattern.FindAllStringSubmatch(string(libraries), -1) {
			files[match[1][1:]] = &fstest.MapFile{Data: lo.Must(os.ReadFile(match[1])), Mode: 0o755}
		}
	}
	config.Entrypoint = []string{"/bin/" + filepath.Base(programs[0])}
	_, err := f.registry.PushImage(nameAndTag, lo.Must(dockertest.BuildImage(files, config)))
	require.NoError(f.t, err)
}

// runGuide is runPage for a page whose images the caller has pushed, with replacements in its stack files. It returns the command
// of the page's shell block, which succeeds only after a while.
func (f *fixture) runGuide(name string, replacements ...string) string {
	page := string(lo.Must(os.ReadFile("../../../docs/" + name)))
	for _, block := range blockPattern.FindAllStringSubmatch(page, -1) {
		if block[1] == "console" {
			pageRunner{fixture: f}.runConsoleBlock(block[2])
			continue
		}
		comment, _, _ := strings.Cut(block[2], "\n")
		f.writeFile(strings.TrimPrefix(comment, "# "), strings.NewReplacer(append(replacements, "image: ", "image: REGISTRY/")...).Replace(block[2]))
	}
	return shellBlockPattern.FindStringSubmatch(page)[1]
}

// findTask returns the machine of the only task of service, and the path under which its file system is visible.
func findTask(machines []*machine, service string) (_ *machine, network containerNetwork, root string) {
	for _, m := range machines {
		if networks := listContainerNetworks(m.engine, service); len(networks) > 0 {
			return m, networks[0], strings.TrimSuffix(networks[0].namespace, "ns/net") + "root"
		}
	}
	panic("no machine runs " + service)
}

// readSwarmAPI returns a response from the socket of the container with root, and the age of its view.
func readSwarmAPI(t testing.TB, root, path string) (body string, age int) {
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", root+"/run/quorate/docker.sock")
	}}}
	response, err := httpClient.Get("http://docker" + path)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	return string(lo.Must(io.ReadAll(response.Body))), lo.Must(strconv.Atoi(response.Header.Get(swarmapi.AgeHeader)))
}

// loseQuorumAndRestartAgent returns once the new agent has written the router's table, and the view of the container with root is old.
func loseQuorumAndRestartAgent(cluster *testcluster.Cluster, m *machine, root string) {
	for _, manager := range cluster.Managers[:2] {
		manager.Stop()
	}
	m.killAgent()
	readSwarmAPI(m.t, root, "/tasks")
	router := m.getRuntimePath("router")
	m.expectScript(router, "nft flush set ip quorate peers")
	m.startAgent()
	m.waitUntil("the repair of the table", func() bool {
		return strings.Contains(m.expectScript(router, "nft list set ip quorate peers"), "elements")
	})
	m.waitUntil("an old view", func() bool {
		return lo.T2(readSwarmAPI(m.t, root, "/tasks")).B > 2*int(swarmapi.PollInterval.Seconds())
	})
}

// startMonitoredMachines is startMachines with the images of docs/monitoring.md.
func startMonitoredMachines(t *testing.T, count int) (*fixture, *testcluster.Cluster, []*machine) {
	programs := []string{prerequisite.RequireProgram(t, "prometheus"), prerequisite.RequireProgram(t, "promtool")}
	f, cluster, machines := startMachines(t, count, testcluster.Options{})
	f.pushHostPrograms("prom/prometheus:v2.42.0",
		v1.Config{User: "65534", Cmd: []string{"--config.file=/etc/prometheus/prometheus.yml", "--storage.tsdb.path=/prometheus"}},
		fstest.MapFS{"prometheus": {Mode: fs.ModeDir | 0o777}}, programs...)
	// Each task then exports its ID as this metric.
	f.pushImage("example/api:1", "task_id")
	return f, cluster, machines
}

func TestPrometheusHasOneTargetForAReplicaWithAHostPort(t *testing.T) {
	t.Parallel()
	f, _, _ := startMonitoredMachines(t, 1)
	f.runGuide("monitoring.md", "15s", "1s", "replicas: 3", "replicas: 1",
		"    deploy:", "    ports: [{mode: host, published: 8081, target: 80}]\n    deploy:")
	const query = "task exec monitoring_prometheus.1 -- promtool query instant http://localhost:9090 "
	// Once one target has three samples, every other has one.
	f.waitForOutput(query+"count_over_time(up[1m])>2", `service="shop_api"`)
	f.expectSuccess(query+"count(up)", `=> 1 @`)
}

func TestPrometheusScrapesEveryReplicaAlsoWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f, cluster, machines := startMonitoredMachines(t, 2)
	f.expectFailure("service create --name spy --network monitoring --swarm-api REGISTRY/example/api:1", "grant add spy swarm-api")
	command := f.runGuide("monitoring.md", "15s", "1s",
		"replicas: 3", fmt.Sprint("replicas: ", *scrapedReplicaCount),
		"    deploy:", "    environment: {PASSWORD: hunter2}\n    deploy:")
	f.waitUntil("a series for each replica", func() bool {
		output, _ := f.runCommand(strings.TrimPrefix(command, "quorate "))
		return len(regexp.MustCompile(`service="shop_api", slot="\d+", worker="worker\d"} => 1 `).FindAllString(output, -1)) == *scrapedReplicaCount
	})

	m, network, root := findTask(machines, "monitoring_prometheus")
	for _, path := range []string{"/services", "/tasks", "/networks", "/nodes"} {
		body, _ := readSwarmAPI(t, root, path)
		require.NotContains(t, body, "hunter2")
		require.NotContains(t, body, "scrape_configs")
	}
	loseQuorumAndRestartAgent(cluster, m, root)
	// Prometheus keeps its connections, so new ones show what the router permits.
	for _, other := range machines {
		for _, target := range listContainerNetworks(other.engine, "shop_api") {
			f.waitUntil("a connection to "+target.address, func() bool { return canConnect(network.namespace, target.address+":80") })
		}
	}
	query := fmt.Sprintf("promtool query instant http://127.0.0.1:9090 'count(timestamp(task_id) > %d)'", time.Now().Unix()+1)
	f.waitUntil("new samples of each replica", func() bool {
		return strings.Contains(f.expectScript(network.namespace, query), fmt.Sprintf("=> %d @", *scrapedReplicaCount))
	})
}
