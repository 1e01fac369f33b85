package demo

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/wire/transport"
)

// cluster is four real managers and some workers in this process, on loopback.
type cluster struct {
	*inprocess.Cluster
	client *client.Client
	faulty *byzantine.Controller
}

// start calls onFailure when a manager or a worker stops with an error.
func (c *cluster) start(ctx context.Context, directory string, onFailure func(error)) (err error) {
	c.Cluster, err = inprocess.Create(inprocess.Config{
		Directory: directory, Version: "demo", OnFailure: onFailure,
		ConfigureManager: func(index int, config *manager.Config) {
			if index == faultyIndex {
				config.Network, config.Now = c.faulty.Network(), c.faulty.Now
			}
		},
	})
	if err != nil {
		return err
	}
	if c.faulty, err = byzantine.New(byzantine.Config{Network: transport.NewNetwork(nil), KeyDirectory: c.KeyDirectories[faultyIndex]}); err != nil {
		return err
	}
	if err := c.restartManagers(); err != nil {
		return err
	}
	if c.client, err = client.Dial(ctx, c.AdminConfig, client.WithReadyTimeout(stepTimeout)); err != nil {
		return err
	}
	for index := range workerCount {
		enrolled, err := c.EnrolWorker(ctx, c.client, inprocess.NewWorkerSpec(index, "local"))
		if err != nil {
			return err
		}
		if err := enrolled.Start(); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) stop() {
	if c.client != nil {
		c.client.Close()
	}
	if c.Cluster != nil {
		c.Close()
	}
}

// restartManagers stops all running managers together, which clears their suspicions, and starts all managers.
func (c *cluster) restartManagers() error {
	var group sync.WaitGroup
	for _, running := range c.Managers {
		group.Go(running.Stop)
	}
	group.Wait()
	for _, stopped := range c.Managers {
		if err := stopped.Start(); err != nil {
			return err
		}
	}
	return nil
}

// addLearner starts a manager that is not a member yet, and returns its identity.
func (c *cluster) addLearner() (*api.Manager, error) {
	learner, err := c.CreateLearner(c.Trust)
	if err != nil {
		return nil, err
	}
	return learner.Identity, learner.Start()
}

// waitUntilConnected waits until every manager is ready and has a stream to every worker.
func (c *cluster) waitUntilConnected(ctx context.Context) error {
	return wait.UntilNil(ctx, commandInterval, func() error {
		for _, report := range c.client.GetManagerStatuses(ctx) {
			if err := errors.Join(report.Err, c.Managers[report.Index].CheckReady()); err != nil {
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
	for _, running := range c.Workers {
		families, _ := running.Metrics.Gather() // The collector has no failure.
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
