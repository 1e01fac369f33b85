// Package inprocess runs a cluster inside this process: real managers and workers on loopback sockets, with their
// files under one directory. The demonstration uses it directly, and tests use it through testcluster.
package inprocess

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/manager"
)

// Config configures a cluster.
type Config struct {
	Directory string
	// Version is the version that the managers report.
	Version string
	// Logger, if set, receives the logs of all nodes.
	Logger *slog.Logger
	// ConfigureManager, if set, may change a manager's configuration at each of its starts.
	ConfigureManager func(index int, config *manager.Config)
	// InMemory connects the nodes through pipes, so that the cluster can run on the virtual clock of testing/synctest.
	// Its clients need the option client.WithDialer(cluster.DialSocket).
	InMemory bool
	// OnFailure is called, from any goroutine, when a node stops with an error.
	OnFailure func(error)
}

// Cluster holds the nodes of one cluster. Its methods are not safe for concurrent use.
type Cluster struct {
	*bootstrap.LocalCluster
	// Managers holds the first four managers by index, then those of CreateLearner.
	Managers []*Manager
	Workers  []*Worker

	config  Config
	sockets sockets
}

// Create creates the keys and data of four managers. The caller starts each of them, and finally calls Close.
func Create(config Config) (_ *Cluster, err error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Cluster{config: config, sockets: loopbackSockets{}}
	if config.InMemory {
		c.sockets = &memorySockets{listeners: map[string]*memoryListener{}}
	}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	var addresses [certificate.ManagerCount]string
	for index := range addresses {
		var listener net.Listener
		if listener, err = c.sockets.listen(""); err != nil {
			return nil, err
		}
		addresses[index] = listener.Addr().String()
		c.Managers = append(c.Managers, &Manager{cluster: c, index: index, firstListener: listener})
	}
	if c.LocalCluster, err = bootstrap.CreateLocalCluster(config.Directory, addresses); err != nil {
		return nil, err
	}
	for index, m := range c.Managers {
		m.Identity, m.KeyDirectory, m.DataDirectory = c.Trust.Current().Set().Managers[index], c.KeyDirectories[index], c.DataDirectories[index]
	}
	return c, nil
}

// DialSocket opens a connection to the manager at address.
func (c *Cluster) DialSocket(ctx context.Context, address string) (net.Conn, error) {
	return c.sockets.dial(ctx, address)
}

// Close stops the workers and then the managers.
func (c *Cluster) Close() {
	for _, w := range c.Workers {
		w.Stop()
	}
	for _, m := range c.Managers {
		for _, owned := range m.Concentrators {
			owned.Stop()
		}
		if m.Stop(); m.firstListener != nil {
			_ = m.firstListener.Close()
		}
	}
}

// runner is the goroutine of a node. The zero value is stopped.
type runner struct {
	cancel context.CancelFunc
	group  sync.WaitGroup
}

func (r *runner) start(name string, run func(context.Context) error, onFailure func(error)) {
	ctx, cancel := context.WithCancel(context.Background())
	r.cancel = cancel
	r.group.Go(func() {
		if err := run(ctx); err != nil && ctx.Err() == nil {
			onFailure(fmt.Errorf("%s failed: %w", name, err))
		}
	})
}

func (r *runner) stop() {
	if r.cancel != nil {
		r.cancel()
		r.group.Wait()
	}
}
