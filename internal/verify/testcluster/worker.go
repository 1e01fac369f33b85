package testcluster

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/memory"
	"github.com/quorate/quorate/internal/worker/driver/process"
)

// Driver is what the memory and process drivers have in common.
type Driver interface {
	driver.Driver
	ListRunning() []uint64
	CrashTasks() []uint64
}

// Worker is a worker whose agent can be stopped and started again while its tasks keep running.
type Worker struct {
	// Agent is the instance of the newest start.
	*worker.Agent
	Spec          *api.WorkerSpec
	Driver        Driver
	DataDirectory string

	cluster *Cluster
	stop    func()
}

// AddWorker generates a key for spec, enrols the worker and starts it.
func (c *Cluster) AddWorker(spec *api.WorkerSpec) *Worker {
	c.t.Helper()
	key := certificate.GenerateKey()
	publicKey := key.Public()
	w := &Worker{Spec: spec.CloneVT(), DataDirectory: filepath.Join(c.directory, "workers", spec.Name), cluster: c}
	w.Spec.Key = publicKey[:]
	require.NoError(c.t, worker.SaveIdentity(w.DataDirectory, worker.Identity{Name: spec.Name, Key: key, Trust: c.Client.Trust()}))
	c.Apply(&api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: w.Spec}}})
	w.Driver = c.openDriver(w)
	c.Workers = append(c.Workers, w)
	c.t.Cleanup(w.Stop)
	w.Start()
	return w
}

func (c *Cluster) openDriver(w *Worker) Driver {
	c.t.Helper()
	if !c.options.ProcessDriver {
		return memory.New()
	}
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
	c := w.cluster
	c.t.Helper()
	w.Stop()
	identity, err := worker.LoadIdentity(w.DataDirectory)
	require.NoError(c.t, err)
	w.Agent, err = worker.New(worker.Config{
		Name:          identity.Name,
		Key:           identity.Key,
		Trust:         identity.Trust,
		DataDirectory: w.DataDirectory,
		Driver:        w.Driver,
		Network:       transport.NewNetwork(nil),
		Logger:        c.options.Logger.With("node", w.Spec.Name),
	})
	require.NoError(c.t, err)
	agent := w.Agent
	w.stop = c.runInBackground(w.Spec.Name, func(ctx context.Context) error {
		if err := agent.Run(ctx); !errors.Is(err, worker.ErrRemoved) {
			return err
		}
		return nil
	})
}

// Stop stops the agent and waits for it. Its tasks keep running.
func (w *Worker) Stop() {
	if w.stop != nil {
		w.stop()
	}
}
