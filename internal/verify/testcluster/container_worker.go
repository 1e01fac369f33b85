package testcluster

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/worker/driver"
)

// AddContainerWorker adds a worker that reports the container runtime, and so has a store of volumes. Its tasks are records.
func (c *Cluster) AddContainerWorker(name string) *Worker {
	c.t.Helper()
	return c.addWorker(&api.WorkerSpec{Name: name, Runtime: api.Runtime_RUNTIME_CONTAINER}, func(w *Worker) { w.Driver = containerDriver{w.Driver} })
}

type containerDriver struct{ inprocess.Driver }

func (d containerDriver) GetTraits() driver.Traits {
	traits := d.Driver.GetTraits()
	traits.Runtime = api.Runtime_RUNTIME_CONTAINER
	return traits
}
