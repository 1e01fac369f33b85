// Package testcluster runs an inprocess cluster for the duration of a test: four real managers and any number of
// workers, on loopback sockets and temporary directories.
package testcluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/inprocess"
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
	// Concentrators is the number of concentrators of each of the first four managers.
	Concentrators int
	// WrapConcentrated, if set, is the inprocess.Concentrator.WrapConnection of the first concentrator of the first manager.
	WrapConcentrated func(connection net.Conn, isTrunk bool) net.Conn
	// WrapTrunks, if set, replaces WrapConcentrated, and wraps the trunk of every concentrator.
	WrapTrunks func(managerIndex int, connection net.Conn) net.Conn
	// ProcessDriver selects the process driver instead of the memory driver.
	ProcessDriver bool
	// AllowCommands lets the process driver run the commands of specs.
	AllowCommands bool
	// WrapNetwork, if set, wraps a manager's network at each of its starts.
	WrapNetwork func(index int, network transport.Network) transport.Network
	// WrapDial may wrap the function with which a manager opens its connections.
	WrapDial func(index int, dial transport.DialFunc) transport.DialFunc
	// ConfigureManager, if set, may change a manager's configuration at each of its starts.
	ConfigureManager func(index int, config *manager.Config)
	// Logger receives all logs. By default they go to a file whose end is printed if the test fails.
	Logger *slog.Logger

	// inMemory is inprocess.Config.InMemory.
	inMemory bool
}

func (c *Cluster) configureManager(index int, config *manager.Config) {
	o := c.options
	if o.WrapDial != nil {
		config.Network = transport.NewNetwork(o.WrapDial(index, c.nodes.DialSocket))
	}
	if o.WrapNetwork != nil {
		config.Network = o.WrapNetwork(index, config.Network)
	}
	if o.ConfigureManager != nil {
		o.ConfigureManager(index, config)
	}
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
	nodes     *inprocess.Cluster
}

// Start returns once the four managers are ready and the workers are enrolled. The cluster runs on wall time, so a test
// that needs no socket and no process should use RunOnVirtualTime.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, directory: t.TempDir(), options: options}
	if options.Logger == nil {
		c.options.Logger = c.openLog()
	}
	var err error
	c.nodes, err = inprocess.Create(inprocess.Config{
		Directory: c.directory, Version: "test", Logger: c.options.Logger, ConfigureManager: c.configureManager,
		InMemory: options.inMemory, OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	t.Cleanup(c.nodes.Close)
	c.LocalCluster = c.nodes.LocalCluster
	for index, created := range c.nodes.Managers {
		for range options.Concentrators {
			owned, err := created.CreateConcentrator()
			require.NoError(t, err)
			if options.WrapTrunks != nil {
				owned.WrapConnection = func(connection net.Conn, isTrunk bool) net.Conn {
					if isTrunk {
						return options.WrapTrunks(index, connection)
					}
					return connection
				}
			} else if owned == c.nodes.Managers[0].Concentrators[0] {
				owned.WrapConnection = options.WrapConcentrated
			}
			require.NoError(t, owned.Start())
		}
		c.startManager(created)
	}
	for _, member := range c.Managers {
		member.WaitUntilReady()
	}
	c.Client = c.Dial(c.AdminConfig)
	for index := range options.Workers {
		c.AddWorker(inprocess.NewWorkerSpec(index, fmt.Sprintf("region%d", index%certificate.ManagerCount+1)))
	}
	return c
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
	if c.options.inMemory {
		options = append([]client.Option{client.WithDialer(c.nodes.DialSocket)}, options...)
	}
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
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	require.NoError(t, wait.UntilNil(ctx, pollInterval, check), "condition not met in %v", Timeout)
}

// WaitUntil calls the function WaitUntil, and gives check a context that outlasts the last poll.
func (c *Cluster) WaitUntil(check func(ctx context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*Timeout)
	defer cancel()
	WaitUntil(c.t, func() error { return check(ctx) })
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

// NewNetwork returns a network that reaches the managers, also on virtual time.
func (c *Cluster) NewNetwork() transport.Network { return transport.NewNetwork(c.nodes.DialSocket) }
