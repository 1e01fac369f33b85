package testcluster

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/worker/driver/process"
)

// Worker is an inprocess.Worker whose methods fail the test on an error.
type Worker struct {
	*inprocess.Worker
	cluster *Cluster
}

// AddWorker generates a key for spec, enrols the worker and starts it.
func (c *Cluster) AddWorker(spec *api.WorkerSpec) *Worker {
	c.t.Helper()
	return c.addWorker(spec, func(w *Worker) {
		if c.options.ProcessDriver {
			w.Driver = c.openProcessDriver(w)
		}
	})
}

func (c *Cluster) addWorker(spec *api.WorkerSpec, setDriver func(*Worker)) *Worker {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	enrolled, err := c.nodes.EnrolWorker(ctx, c.Client, spec)
	require.NoError(c.t, err)
	w := &Worker{Worker: enrolled, cluster: c}
	setDriver(w)
	c.Workers = append(c.Workers, w)
	c.t.Cleanup(w.Stop)
	w.Start()
	return w
}

func (c *Cluster) openProcessDriver(w *Worker) inprocess.Driver {
	c.t.Helper()
	processes, err := process.Open(process.Config{
		Directory:     bootstrap.GetTaskDirectory(w.DataDirectory),
		AllowCommands: c.options.AllowCommands,
		Logger:        c.options.Logger.With("node", w.Spec.Name),
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), Timeout)
		defer cancel()
		require.NoError(c.t, processes.StopAll(ctx))
		require.NoError(c.t, processes.Close())
	})
	return processes
}

// Start starts a new agent, after stopping the current one if it runs.
func (w *Worker) Start() {
	w.cluster.t.Helper()
	require.NoError(w.cluster.t, w.Worker.Start())
}
