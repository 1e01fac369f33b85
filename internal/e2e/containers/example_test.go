package containers

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/moby/client"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// redisProgram is in Debian's package redis-tools. Under the name redis-server, it is the server.
const redisProgram = "redis-check-rdb"

func (f *fixture) deployExample() {
	executable := lo.Must(dockertest.BuildExecutable("github.com/quorate/quorate/examples/counter"))
	counter := fstest.MapFS{"counter": {Data: executable, Mode: 0o755}}
	lo.Must(f.registry.PushImage("counter:1", lo.Must(dockertest.BuildImage(counter, v1.Config{Entrypoint: []string{"/counter"}}))))
	path := lo.Must(exec.LookPath(redisProgram))
	redis := fstest.MapFS{"bin/redis-server": {Data: lo.Must(os.ReadFile(path)), Mode: 0o755}, "data": {Mode: fs.ModeDir | 0o755}}
	for _, library := range regexp.MustCompile(`/\S+`).FindAllString(string(lo.Must(exec.Command("ldd", path).Output())), -1) {
		redis[library[1:]] = &fstest.MapFile{Data: lo.Must(os.ReadFile(library)), Mode: 0o755}
	}
	lo.Must(f.registry.PushImage("redis:7", lo.Must(dockertest.BuildImage(redis, v1.Config{}))))
	require.NoError(f.t, os.CopyFS(f.directory, os.DirFS("../../../examples/counter")))
	f.writeFile("redis_auth", "requirepass example\n")
	f.expectSuccess("secret create redis_auth redis_auth", "")
	f.expectSuccess("node update --label-add database=true worker1", "")
	f.expectSuccess("stack deploy -c stack.yml counter", "")
}

// steadyLoad sends requests to the ingress port of every machine, without retries. Each failure fails the test.
type steadyLoad struct {
	successCount, failureCount atomic.Int64
	// taskIDs holds the API tasks that have responded, and visits the counts in their responses.
	taskIDs, visits sync.Map
	stop            func()
}

var pagePattern = regexp.MustCompile(`visit (\d+), counted by task (\d+)`)

func fetchPage(address string) (match []string, _ error) {
	response, err := (&http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + address + ":8080")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if match = pagePattern.FindStringSubmatch(string(body)); match == nil {
		return nil, fmt.Errorf("%s: %s", response.Status, body)
	}
	return match, err
}

func startLoad(t *testing.T, machines []*machine) *steadyLoad {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	load := &steadyLoad{stop: func() { cancel(); clients.Wait() }}
	t.Cleanup(load.stop)
	for _, m := range machines {
		clients.Go(func() {
			for load.failureCount.Load() < 10 && wait.Sleep(ctx, 10*time.Millisecond) == nil {
				match, err := fetchPage(m.address)
				if err != nil {
					t.Errorf("failure %d, through %s after %d requests: %v", load.failureCount.Add(1), m.name, load.successCount.Load(), err)
					continue
				}
				if _, isRepeated := load.visits.Swap(match[1], true); isRepeated {
					t.Errorf("failure %d: visit %s was counted twice", load.failureCount.Add(1), match[1])
				}
				load.taskIDs.Store(match[2], true)
				load.successCount.Add(1)
			}
		})
	}
	return load
}

func (l *steadyLoad) countTasks() (count int) {
	for range l.taskIDs.Range {
		count++
	}
	return count
}

// faultyNetwork makes a manager, while isFaulty is set, forge, replay and withhold directory updates in turn.
type faultyNetwork struct {
	transport.Network
	isFaulty *atomic.Bool
}

func (n faultyNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		if channel == transport.ChannelWorker {
			stream = &faultyStream{Stream: stream, isFaulty: n.isFaulty}
		}
		handler(ctx, channel, stream)
	})
}

type faultyStream struct {
	transport.Stream
	isFaulty                  *atomic.Bool
	lastHonest                *workerpb.WorkerResponse
	receivedCount, faultCount int
}

// Receive makes the manager respond to every directory request, with proofs that need no base.
func (s *faultyStream) Receive(message api.Message) error {
	var request workerpb.WorkerRequest
	// The first message is the greeting.
	if s.receivedCount++; s.receivedCount == 1 {
		return s.Stream.Receive(message)
	} else if err := s.Stream.Receive(&request); err != nil {
		return err
	}
	for _, query := range request.Directory.GetQueries() {
		query.Digest, query.BaseHeight = nil, 0
	}
	return message.UnmarshalVT(api.Encode(&request))
}

func (s *faultyStream) Send(message api.Message) {
	if response, _ := message.(*workerpb.WorkerResponse); response.GetDirectory() != nil && !s.isFaulty.Load() {
		s.lastHonest = response
	} else if response.GetDirectory() != nil {
		switch s.faultCount++; s.faultCount % 3 {
		case 0:
			return
		case 1:
			for _, proof := range response.Directory.Proofs {
				redirectAddresses(proof.Nodes)
			}
		case 2:
			message = s.lastHonest
		}
	}
	s.Stream.Send(message)
}

// redirectAddresses changes every encoded fixed32 field 1 that holds the address of a task or a subnet.
func redirectAddresses(nodes []byte) {
	for index := 0; index+4 < len(nodes); index++ {
		if nodes[index] == 1<<3|5 && nodes[index+4] == 10 {
			nodes[index+1]++
		}
	}
}

func TestExampleStackFailsNoRequestThroughUpdatesAndFaults(t *testing.T) {
	dockertest.RequireIsolation(t)
	prerequisite.RequireProgram(t, redisProgram)
	t.Parallel()
	var isFaulty atomic.Bool
	f, cluster, machines := startMachines(t, 3, testcluster.Options{WrapNetwork: func(index int, network transport.Network) transport.Network {
		if index == 0 {
			return faultyNetwork{network, &isFaulty}
		}
		return network
	}})
	listContainers := func(service string) (all []containerNetwork) {
		for _, m := range machines {
			all = append(all, listContainerNetworks(m.engine, "counter_"+service)...)
		}
		return all
	}
	f.deployExample()
	for _, dependency := range []struct {
		client, name string
		taskCount    int
	}{{"web", "api", 3}, {"web", "web", 2}, {"api", "web", 2}, {"api", "DataBase", 1}} {
		for _, client := range listContainers(dependency.client) {
			f.waitUntil("the endpoints of "+dependency.name, func() bool { return len(client.resolveName("tasks."+dependency.name)) == dependency.taskCount })
		}
	}
	load := startLoad(t, machines)
	runPhase := func(name string, run func()) {
		run()
		target := load.successCount.Load() + 200
		f.waitUntil("further requests", func() bool { return load.successCount.Load() >= target || t.Failed() })
		if t.Logf("%s: %d requests so far, %d API tasks", name, load.successCount.Load(), load.countTasks()); t.Failed() {
			t.FailNow()
		}
	}
	updateAPI := func() {
		expectedCount := load.countTasks() + 3
		f.expectSuccess("service update --force counter_api", "")
		f.waitUntil("responses of the new tasks", func() bool { return load.countTasks() >= expectedCount || t.Failed() })
	}
	restartAgents := func() {
		runPhase("no agents", func() {
			for _, m := range machines {
				m.killAgent()
			}
		})
		for _, m := range machines {
			startCount := strings.Count(m.readLog(), "starting")
			m.startAgent()
			f.waitUntil("the agent's start", func() bool { return strings.Count(m.readLog(), "starting") > startCount })
		}
	}

	runPhase("isolation", func() {
		database, apis := listContainers("redis")[0], listContainers("api")
		for _, address := range []string{database.address + ":6379", apis[0].resolveName("counter_redis")[0] + ":6379"} {
			for _, client := range slices.Concat(apis, listContainers("web")) {
				if expected := slices.Contains(apis, client); canConnect(client.namespace, address) != expected || (client.resolveName("database") != nil) != expected {
					t.Errorf("the reachability of the database at %s from %s is not %t", address, client.address, expected)
				}
			}
		}
		// The bridge's address stands for the Internet. Only the database is on no other network than an internal one.
		outside := strings.TrimSuffix(machines[0].address, "2") + "1:9000"
		serveInNamespace(t, "/proc/1/ns/net", outside, func(net.Conn) {})
		if !canConnect(apis[0].namespace, outside) || canConnect(database.namespace, outside) {
			t.Errorf("expected that only the API reaches %s", outside)
		}
		runIP(t, "route add %s via %s", database.address, machines[0].address)
		t.Cleanup(func() { runIP(t, "route del %s", database.address) })
		if canConnect("/proc/1/ns/net", database.address+":6379") {
			t.Error("a machine that is no worker reaches the database")
		}
	})
	runPhase("moved tag and start-first updates", func() {
		f.pushImage("counter:1", "moved")
		updateAPI()
		f.expectSuccess("service update --force counter_web", "")
	})
	runPhase("drain", func() {
		f.expectSuccess("node update --availability drain worker3", "")
		f.waitUntil("the drain", func() bool {
			return len(lo.Must(machines[2].engine.ContainerList(t.Context(), client.ContainerListOptions{})).Items) == 0
		})
	})
	runPhase("restarted agents", restartAgents)
	runPhase("update with a faulty manager", func() {
		f.expectSuccess("node update --availability active worker3", "")
		f.expectSuccess("service update --force counter_web", "")
		isFaulty.Store(true)
		updateAPI()
		for _, m := range machines {
			f.waitUntil("the refusal of a forged update", func() bool { return strings.Contains(m.readLog(), "the directory proof") })
		}
	})
	runPhase("no managers", func() {
		for _, manager := range cluster.Managers {
			manager.Stop()
		}
		f.waitUntil("the loss of the lease", func() bool { return strings.Contains(machines[0].readLog(), "lost the lease") })
	})
	runPhase("restarted agents without managers", restartAgents)
}
