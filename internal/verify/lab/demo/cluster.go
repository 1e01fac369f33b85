package demo

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker"
	"github.com/quorate/quorate/internal/worker/driver/memory"
)

// cluster is four real managers and some workers in this process, on loopback.
type cluster struct {
	*bootstrap.LocalCluster
	directory string
	client    *client.Client
	faulty    *byzantine.Controller
	managers  []*member
	workers   []*agent
	// fail ends the demonstration when a manager or a worker stops by itself.
	fail context.CancelCauseFunc
}

type member struct {
	*manager.Manager
	config  manager.Config
	address string
	stop    func()
}

type agent struct {
	*worker.Agent
	driver  *memory.Driver
	metrics *prometheus.Registry
	stop    func()
}

func (c *cluster) start(ctx context.Context) error {
	var listeners [certificate.ManagerCount]net.Listener
	var addresses [certificate.ManagerCount]string
	for index := range listeners {
		listener, err := bootstrap.ListenOnLoopback()
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		listeners[index], addresses[index] = listener, listener.Addr().String()
	}
	var err error
	if c.LocalCluster, err = bootstrap.CreateLocalCluster(c.directory, addresses); err != nil {
		return err
	}
	if c.faulty, err = byzantine.New(byzantine.Config{Network: transport.NewNetwork(nil), KeyDirectory: c.KeyDirectories[faultyIndex]}); err != nil {
		return err
	}
	for index, listener := range listeners {
		if err := c.addManager(c.KeyDirectories[index], c.DataDirectories[index], listener); err != nil {
			return err
		}
	}
	if c.client, err = client.Dial(ctx, c.AdminConfig, client.WithReadyTimeout(stepTimeout)); err != nil {
		return err
	}
	for range workerCount {
		if err := c.addWorker(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) stop() {
	if c.client != nil {
		c.client.Close()
	}
	for _, running := range c.workers {
		running.stop()
	}
	for _, running := range c.managers {
		running.stop()
	}
}

// runInBackground starts run, and returns an idempotent function that cancels it and waits for it.
func (c *cluster) runInBackground(name string, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := run(ctx); err != nil && ctx.Err() == nil {
			c.fail(fmt.Errorf("%s failed: %w", name, err))
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (c *cluster) addManager(keyDirectory, dataDirectory string, listener net.Listener) error {
	added := &member{address: listener.Addr().String(), stop: func() {}, config: manager.Config{
		KeyDirectory: keyDirectory, DataDirectory: dataDirectory, Network: transport.NewNetwork(nil), Version: "demo",
	}}
	if len(c.managers) == faultyIndex {
		added.config.Network, added.config.Now = c.faulty.Network(), c.faulty.Now
	}
	c.managers = append(c.managers, added)
	return c.startManager(added, listener)
}

func (c *cluster) startManager(target *member, listener net.Listener) (err error) {
	target.config.Listener = listener
	if target.Manager, err = manager.New(target.config); err != nil {
		return errors.Join(err, listener.Close())
	}
	target.stop = c.runInBackground("the manager at "+target.address, target.Run)
	return nil
}

// restartManagers restarts all managers together, which clears their suspicions.
func (c *cluster) restartManagers() error {
	var group sync.WaitGroup
	for _, running := range c.managers {
		group.Go(running.stop)
	}
	group.Wait()
	for _, stopped := range c.managers {
		listener, err := net.Listen("tcp", stopped.address)
		if err != nil {
			return err
		}
		if err := c.startManager(stopped, listener); err != nil {
			return err
		}
	}
	return nil
}

// addLearner starts a manager that is not a member yet, and returns its identity.
func (c *cluster) addLearner() (*api.Manager, error) {
	name := bootstrap.GetLocalManagerName(len(c.managers))
	keyDirectory, dataDirectory := filepath.Join(c.directory, name, "keys"), filepath.Join(c.directory, name, "data")
	listener, err := bootstrap.ListenOnLoopback()
	if err != nil {
		return nil, err
	}
	identity, err := bootstrap.CreateManagerKeys(keyDirectory, name, listener.Addr().String())
	if err == nil {
		err = bootstrap.InitializeLearner(keyDirectory, dataDirectory, c.Trust)
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return identity, c.addManager(keyDirectory, dataDirectory, listener)
}

func (c *cluster) addWorker(ctx context.Context) error {
	name, key := fmt.Sprintf("worker%d", len(c.workers)+1), certificate.GenerateKey()
	publicKey := key.Public()
	spec := &api.WorkerSpec{Name: name, Key: publicKey[:], Region: "local", Address: "127.0.0.1", CpuMillis: 16_000, MemoryMib: 65_536}
	err := c.client.Execute(ctx, &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}}).Err
	if err != nil {
		return fmt.Errorf("enrol %s: %w", name, err)
	}
	added := &agent{driver: memory.New(), metrics: prometheus.NewRegistry()}
	if added.Agent, err = worker.New(worker.Config{
		Key: key, Trust: c.Trust, DataDirectory: filepath.Join(c.directory, name), Driver: added.driver,
		Network: transport.NewNetwork(nil), Logger: slog.New(slog.DiscardHandler), Metrics: added.metrics,
	}); err != nil {
		return err
	}
	added.stop = c.runInBackground(name, added.Run)
	c.workers = append(c.workers, added)
	return nil
}

// waitUntilConnected waits until every manager is ready and has a stream to every worker.
func (c *cluster) waitUntilConnected(ctx context.Context) error {
	return waitUntil(ctx, func() error {
		for _, report := range c.client.GetManagerStatuses(ctx) {
			if err := errors.Join(report.Err, c.managers[report.Index].CheckReady()); err != nil {
				return err
			}
			if count := report.Status.ConnectedWorkers; count != workerCount {
				return fmt.Errorf("%s has %d connected workers, expected %d", report.Manager.Name, count, workerCount)
			}
		}
		return nil
	})
}

// sumWorkerCounter returns the sum of the workers' Prometheus counter name.
func (c *cluster) sumWorkerCounter(name string) (sum int) {
	for _, running := range c.workers {
		families, _ := running.metrics.Gather() // The collector has no failure.
		for _, family := range families {
			for _, metric := range family.Metric {
				if family.GetName() == name {
					sum += int(metric.GetCounter().GetValue())
				}
			}
		}
	}
	return sum
}

// waitUntil polls check until it returns nil. When ctx ends it returns the last error of check.
func waitUntil(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if wait.Sleep(ctx, commandInterval) != nil {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}
