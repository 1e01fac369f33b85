// Package testcluster runs a cluster inside a test's process: four real managers and any number of workers, on
// loopback sockets and temporary directories.
package testcluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/wire/transport"
)

const (
	// Timeout bounds every wait of this package. It is long enough for a busy machine under the race detector.
	Timeout      = 60 * time.Second
	pollInterval = 20 * time.Millisecond
	// failureLogBytes is how much of the end of the cluster's log a failed test prints.
	failureLogBytes = 24 << 10
)

// Options configures a cluster. The zero value gives four managers and no worker.
type Options struct {
	// Workers is the number of workers to start.
	Workers int
	// ProcessDriver selects the process driver instead of the memory driver.
	ProcessDriver bool
	// AllowCommands lets the process driver run the commands of specs.
	AllowCommands bool
	// WrapNetwork, if set, wraps a manager's network at each of its starts.
	WrapNetwork func(index int, network transport.Network) transport.Network
	// ConfigureManager, if set, may change a manager's configuration at each of its starts.
	ConfigureManager func(index int, config *manager.Config)
	// Logger receives all logs. By default they go to a file whose end is printed if the test fails.
	Logger *slog.Logger
}

// Cluster is a running cluster, which stops when the test ends. Its methods fail the test on an error, so they must
// be called from the test's goroutine.
type Cluster struct {
	*bootstrap.LocalCluster
	// Client acts as the administrator.
	Client *client.Client
	// Managers holds the first four managers by index, then those of AddLearner.
	Managers []*Manager
	Workers  []*Worker

	t         testing.TB
	directory string
	options   Options
}

// Start returns once the four managers are ready and the workers are enrolled.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, directory: t.TempDir(), options: options}
	if options.Logger == nil {
		c.options.Logger = c.openLog()
	}
	var listeners [certificate.ManagerCount]net.Listener
	var addresses [certificate.ManagerCount]string
	for index := range listeners {
		listeners[index] = c.listen()
		addresses[index] = listeners[index].Addr().String()
	}
	var err error
	c.LocalCluster, err = bootstrap.CreateLocalCluster(c.directory, addresses)
	require.NoError(c.t, err)
	for index, listener := range listeners {
		c.addManager(c.Trust.Current().Set().Managers[index], c.KeyDirectories[index], c.DataDirectories[index], listener)
	}
	for _, member := range c.Managers {
		member.WaitUntilReady()
	}
	c.Client = c.Dial(c.AdminConfig)
	for index := range options.Workers {
		c.AddWorker(&api.WorkerSpec{
			Name:      fmt.Sprintf("worker%d", index+1),
			Region:    fmt.Sprintf("region%d", index%certificate.ManagerCount+1),
			Address:   "127.0.0.1",
			CpuMillis: 16_000,
			MemoryMib: 65_536,
		})
	}
	return c
}

func (c *Cluster) listen() net.Listener {
	c.t.Helper()
	listener, err := bootstrap.ListenOnLoopback()
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func (c *Cluster) openLog() *slog.Logger {
	file, err := os.Create(filepath.Join(c.directory, "cluster.log"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		_ = file.Close()
		if content, err := os.ReadFile(file.Name()); err == nil && c.t.Failed() {
			c.t.Logf("end of the cluster's log:\n%s", content[max(0, len(content)-failureLogBytes):])
		}
	})
	return slog.New(slog.NewTextHandler(file, nil))
}

// Dial returns a client that is connected to three ready managers. It is closed when the test ends.
func (c *Cluster) Dial(config client.Config, options ...client.Option) *client.Client {
	c.t.Helper()
	connected, err := client.Dial(context.Background(), config, append([]client.Option{client.WithReadyTimeout(Timeout)}, options...)...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connected.Close() })
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	require.NoError(c.t, connected.WaitUntilReady(ctx))
	return connected
}

// Apply executes one command as the administrator, and fails the test unless it applies.
func (c *Cluster) Apply(operations ...*api.Operation) client.Outcome {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	outcome := c.Client.Execute(ctx, operations...)
	require.NoError(c.t, outcome.Err)
	return outcome
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after Timeout.
func (c *Cluster) WaitUntil(check func(ctx context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*Timeout)
	defer cancel()
	deadline := time.Now().Add(Timeout)
	for err := check(ctx); err != nil; err = check(ctx) {
		if time.Now().After(deadline) {
			c.t.Fatalf("condition not met in %v: %v", Timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// WaitForService waits until service has exactly replicas running tasks, all of the current spec.
func (c *Cluster) WaitForService(service string, replicas uint32) {
	c.t.Helper()
	c.WaitUntil(func(ctx context.Context) error {
		result, _, err := c.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: service, OmitTasks: true})
		if err != nil {
			return err
		}
		info := result.Services[0]
		if info.RunningTasks != replicas || info.UpdatedTasks != replicas || info.StoppingTasks != 0 {
			return fmt.Errorf("service %s has %d running, %d updated and %d stopping tasks, expected %d running",
				service, info.RunningTasks, info.UpdatedTasks, info.StoppingTasks, replicas)
		}
		return nil
	})
}

// runInBackground starts run, and returns an idempotent function that cancels it and waits for it.
func (c *Cluster) runInBackground(name string, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := run(ctx); err != nil && ctx.Err() == nil {
			c.t.Errorf("%s failed: %v", name, err)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}
