package containers

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/verify/lab/netem"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker/driver/docker"
)

var (
	regionNames = [4]string{"north", "east", "south", "west"}
	// referenceRoundTripsMs is the reference network. Manager i is in region i.
	referenceRoundTripsMs = [4][4]int{{0, 20, 40, 60}, {20, 0, 30, 50}, {40, 30, 0, 35}, {60, 50, 35, 0}}
)

// accessBench has managers and a worker in this process, and a busybox container as the task web.1. The operator is in the north.
type accessBench struct {
	*testcluster.Cluster
	b    *testing.B
	task *api.TaskReference
	// dialFrom returns the function with which a node in a region opens connections.
	dialFrom func(region int) transport.DialFunc
}

// dockerDriver lacks the methods with which tests inspect simulated tasks.
type dockerDriver struct{ *docker.Driver }

func (dockerDriver) ListRunning() []uint64 { return nil }
func (dockerDriver) CrashTasks() []uint64  { return nil }

func startAccessBench(b *testing.B, workerRegion int, hasDelays bool) *accessBench {
	dockertest.RequireIsolation(b)
	var regionsByAddress sync.Map
	emulator := &netem.Emulator{}
	b.Cleanup(emulator.Close)
	bench := &accessBench{b: b, task: &api.TaskReference{Service: "web", Slot: 1}}
	bench.dialFrom = func(region int) transport.DialFunc {
		return func(ctx context.Context, address string) (net.Conn, error) {
			target, found := regionsByAddress.Load(address)
			if !found {
				return nil, errors.New("the manager has not started")
			}
			if roundTripMs := referenceRoundTripsMs[region][target.(int)]; hasDelays && roundTripMs > 0 {
				return lo.Must(emulator.NewLink(time.Duration(roundTripMs)*time.Millisecond)).Dial(ctx, address)
			}
			return (&net.Dialer{}).DialContext(ctx, "tcp", address)
		}
	}
	bench.Cluster = testcluster.Start(b, testcluster.Options{
		ConfigureManager: func(index int, config *manager.Config) {
			regionsByAddress.Store(config.Listener.Addr().String(), index)
		},
		WrapDial: func(index int, _ transport.DialFunc) transport.DialFunc { return bench.dialFrom(index) },
	})
	containers := lo.Must(docker.Open(b.Context(), docker.Config{Directory: b.TempDir()}))
	b.Cleanup(func() {
		require.NoError(b, errors.Join(containers.RemoveAll(context.Background()), containers.Close()))
	})
	worker := bench.AddWorker(inprocess.NewWorkerSpec(0, regionNames[workerRegion]))
	worker.Driver, worker.WrapDial = dockerDriver{containers}, func(transport.DialFunc) transport.DialFunc { return bench.dialFrom(workerRegion) }
	worker.Start()
	bench.WaitUntil(func(ctx context.Context) error {
		result, _, err := bench.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
		return lo.Validate(err == nil && result.Workers[0].Spec.Runtime == api.Runtime_RUNTIME_CONTAINER, "the worker still runs stand-ins")
	})
	image := (&fixture{t: b, registry: dockertest.StartRegistry(b)}).pushBusybox()
	spec := &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{
		Image: image, Command: []string{"sleep", "3600"}, StopSignal: "SIGKILL", Container: &api.ContainerSpec{HostNetwork: true},
	}}
	// An agent in this process has no resolver, and so no service networks.
	bench.Apply(&api.Operation{Kind: &api.Operation_UpdateGrant{UpdateGrant: &api.UpdateGrant{Service: "web", AddPermissions: []string{"host-network"}}}})
	bench.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
	bench.WaitForService("web", 1)
	return bench
}

func (a *accessBench) dialOperator() *client.Client {
	return lo.Must(client.Dial(a.b.Context(), lo.Must(client.LoadConfig(a.AdminConfigPath)), client.WithDialer(a.dialFrom(0))))
}

func reportPercentiles(b *testing.B, name string, durations []time.Duration) {
	slices.Sort(durations)
	for _, percent := range []int{50, 95} {
		b.ReportMetric(durations[len(durations)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}

// BenchmarkShellPrompt measures the time from a new client, which has no connection yet, to a shell's prompt.
func BenchmarkShellPrompt(b *testing.B) {
	for region, name := range regionNames {
		b.Run(name, func(b *testing.B) {
			bench := startAccessBench(b, region, true)
			var durations []time.Duration
			for b.Loop() {
				startedAt, operator := time.Now(), bench.dialOperator()
				input, typed := io.Pipe()
				printed, output := io.Pipe()
				go func() {
					_, err := operator.Exec(b.Context(), bench.task, client.ExecOptions{
						Command: []string{"sh"}, Stdin: input, Stdout: output, Terminal: &client.TerminalSize{Rows: 24, Columns: 80},
					})
					output.CloseWithError(err)
				}()
				for text, buffer := []byte(nil), make([]byte, 1024); !bytes.Contains(text, []byte("/ # ")); {
					text = append(text, buffer[:lo.Must(printed.Read(buffer))]...)
				}
				durations = append(durations, time.Since(startedAt))
				lo.Must(io.WriteString(typed, "exit\n"))
				lo.Must(io.ReadAll(printed))
				require.NoError(b, errors.Join(typed.Close(), operator.Close()))
			}
			reportPercentiles(b, "prompt", durations)
		})
	}
}

// BenchmarkTaskCopy copies 100 MiB to a task and back, and compares the result. Meanwhile it measures commits, and round trips on the
// worker's streams that carry its heartbeats.
func BenchmarkTaskCopy(b *testing.B) {
	b.Run("reference", func(b *testing.B) { startAccessBench(b, 3, true).measureCopies(100 << 20) })
	// All connections share one queue of 500 ms, in front of a link that is slower than the rate limit.
	b.Run("80Mbit", func(b *testing.B) {
		bench := startAccessBench(b, 0, false)
		f := &fixture{t: b}
		f.expectScript("/proc/self/ns/net", "ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 80mbit burst 32k latency 500ms")
		defer f.expectScript("/proc/self/ns/net", "ip link set lo mtu 65536; tc qdisc del dev lo root")
		bench.measureCopies(40 << 20)
	})
}

func (a *accessBench) measureCopies(size int) {
	b, operator, content := a.b, a.dialOperator(), make([]byte, size)
	defer operator.Close()
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	source, returned := filepath.Join(b.TempDir(), "large"), filepath.Join(b.TempDir(), "returned")
	require.NoError(b, os.WriteFile(source, content, 0o600))
	measure := func(name string, work func() error) time.Duration {
		var commits, roundTrips []time.Duration
		var elapsed time.Duration
		result, startedAt := make(chan error, 1), time.Now()
		go func() {
			err := work()
			elapsed = time.Since(startedAt)
			result <- err
		}()
		for len(result) == 0 {
			sentAt := time.Now()
			require.NoError(b, operator.Execute(b.Context(), &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "web", Replicas: 1}}}).Err)
			commits, sentAt = append(commits, time.Since(sentAt)), time.Now()
			require.NoError(b, operator.ConfirmTasks(b.Context(), "web"))
			roundTrips = append(roundTrips, time.Since(sentAt))
			time.Sleep(20 * time.Millisecond)
		}
		require.NoError(b, <-result)
		reportPercentiles(b, name+"-commit", commits)
		reportPercentiles(b, name+"-worker", roundTrips)
		return elapsed
	}
	for b.Loop() {
		measure("idle", func() error { time.Sleep(10 * time.Second); return nil })
		upload := measure("up", func() error { return operator.CopyToTask(b.Context(), a.task, source, "/tmp/", client.CopyOptions{}) })
		download := measure("down", func() error {
			return operator.CopyFromTask(b.Context(), a.task, "/tmp/large", returned, client.CopyOptions{})
		})
		require.True(b, bytes.Equal(content, lo.Must(os.ReadFile(returned))), "the returned file differs")
		b.ReportMetric(float64(size>>20)/upload.Seconds(), "up-MiB/s")
		b.ReportMetric(float64(size>>20)/download.Seconds(), "down-MiB/s")
	}
}
