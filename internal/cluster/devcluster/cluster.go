// Package devcluster runs a development cluster on one machine: four manager processes and some worker processes,
// with all keys, data and logs under one directory.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/cluster/launcher"
)

// Config configures a development cluster.
type Config struct {
	// Directory is created, or resumed if it holds a cluster.
	Directory string
	// Executable is the quorate binary.
	Executable string
	// Workers is the worker count. If negative, it is that of the directory, or DefaultWorkers for a new one.
	Workers int
	// Driver is the name of the workers' driver. If it is empty, bootstrap.SelectDriver chooses.
	Driver string
	// AllowCommands lets the workers run the commands of specs.
	AllowCommands bool
	// Notify receives a sentence about each unexpected event, from any goroutine.
	Notify func(message string)
}

// Cluster is a running development cluster. Its methods are not safe for concurrent use.
type Cluster struct {
	*bootstrap.LocalCluster
	// Client acts as the administrator.
	Client *client.Client
	// Workers is the number of workers that were started.
	Workers int

	config     Config
	lock       *flock.Flock
	unregister func()
	nodes      *launcher.Launcher
	// nodeNames lists the nodes in the order of their first starts.
	nodeNames        []string
	managerExitCount atomic.Int32
	// pidFileMutex orders the removal of a PID file after its creation.
	pidFileMutex sync.Mutex
}

// Start returns when the cluster accepts commands and its workers are connected. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if config.Workers > MaxWorkers {
		return nil, fmt.Errorf("worker count is %d, limit %d", config.Workers, MaxWorkers)
	}
	var err error
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	c := &Cluster{config: config, lock: flock.New(filepath.Join(config.Directory, lockFile))}
	lockContext, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	if _, err := c.lock.TryLockContext(lockContext, pollInterval); errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("another development cluster is running in %s", config.Directory)
	} else if err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	c.nodes = c.createLauncher(abort)

	err := c.openOrCreate()
	if err != nil {
		return err
	}
	for _, name := range listManagerNames() {
		if err := c.startNode(name, func() error { return c.nodes.StartManager(name) }); err != nil {
			return err
		}
	}
	if c.Client, err = client.Dial(context.WithoutCancel(ctx), c.AdminConfig, client.WithReadyTimeout(startTimeout)); err != nil {
		return err
	}
	if err := c.Client.WaitUntilReady(ctx); err != nil {
		return fmt.Errorf("the managers in %s did not form a quorum: %w", c.config.Directory, errors.Join(context.Cause(ctx), err))
	}
	if err := c.startWorkers(ctx); err != nil {
		return err
	}
	if c.unregister, err = register(c.config.Directory); err != nil {
		c.config.Notify(fmt.Sprintf("Commands need --config %s, because the cluster could not be registered: %v", c.AdminConfigPath, err))
	}
	return nil
}

func (c *Cluster) openOrCreate() (err error) {
	directory := c.config.Directory
	if _, err := os.Stat(filepath.Join(directory, bootstrap.AdminConfigFile)); !errors.Is(err, fs.ErrNotExist) {
		if c.LocalCluster, err = bootstrap.OpenLocalCluster(directory); err != nil {
			return err
		}
		if _, err := os.Stat(c.KeyDirectories[0]); err != nil {
			return fmt.Errorf("%s does not hold a development cluster: %w", directory, err)
		}
		return nil
	}
	var addresses [certificate.ManagerCount]string
	for index := range addresses {
		var listener net.Listener
		if listener, err = bootstrap.ListenOnLoopback(); err != nil {
			return err
		}
		defer listener.Close()
		addresses[index] = listener.Addr().String()
	}
	c.LocalCluster, err = bootstrap.CreateLocalCluster(directory, addresses)
	return err
}

// Stop stops the managers, the workers and their tasks, and waits for them.
func (c *Cluster) Stop() error {
	if c.unregister != nil {
		c.unregister()
	}
	if c.Client != nil {
		c.Client.Close()
	}
	c.stopNodes()
	return errors.Join(c.stopLeftoverTasks(), c.lock.Close())
}
