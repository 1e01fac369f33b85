package testcluster

import (
	"context"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/worker/driver"
)

// AddContainerWorker adds a worker that reports the container runtime, and so has a store of volumes. Its tasks are records.
func (c *Cluster) AddContainerWorker(name string) *Worker {
	c.t.Helper()
	return c.AddContainerWorkerWithAddress(name, "")
}

// AddContainerWorkerWithAddress is AddContainerWorker for a worker with address, which the target of a move with data needs.
func (c *Cluster) AddContainerWorkerWithAddress(name, address string) *Worker {
	c.t.Helper()
	worker := c.addWorker(&api.WorkerSpec{Name: name, Address: address, Runtime: api.Runtime_RUNTIME_CONTAINER}, func(w *Worker) { w.Driver = containerDriver{w.Driver} })
	// It takes no volume until the managers have confirmed its store.
	c.WaitUntil(func(ctx context.Context) error {
		result, _, err := c.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Workers: []string{name}})
		if err == nil && result.Workers[0].VolumeStore == nil {
			return fmt.Errorf("worker %q has not reported its store", name)
		}
		return err
	})
	return worker
}

type containerDriver struct{ inprocess.Driver }

func (d containerDriver) GetTraits() driver.Traits {
	traits := d.Driver.GetTraits()
	// The agent reports a held task as prepared only after a call of Prepare.
	traits.Runtime, traits.IsImmediate = api.Runtime_RUNTIME_CONTAINER, false
	return traits
}
