package inprocess

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/memory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// Driver is what the memory and process drivers have in common.
type Driver interface {
	driver.Driver
	ListRunning() []uint64
	CrashTasks() []uint64
}

// Worker is a worker whose agent can be stopped and started again while its tasks keep running.
type Worker struct {
	// Agent and Metrics are those of the newest start.
	*worker.Agent
	Metrics *prometheus.Registry
	Spec    *api.WorkerSpec
	// Driver is a memory driver, unless the caller replaces it before Start.
	Driver        Driver
	DataDirectory string
	// WrapDial, if set, wraps the function with which the next agent opens its connections.
	WrapDial func(transport.DialFunc) transport.DialFunc
	// Endpoints, if set, receives the next agent's copies of the directory.
	Endpoints discovery.Consumer
	// DirectorySlots is the next agent's worker.Config.DirectorySlots.
	DirectorySlots chan struct{}

	cluster *Cluster
	runner  runner
}

// NewWorkerSpec returns the spec of a worker on loopback, with the number index+1 in its name.
func NewWorkerSpec(index int, region string) *api.WorkerSpec {
	return &api.WorkerSpec{Name: fmt.Sprintf("worker%d", index+1), Region: region, Address: "127.0.0.1", CpuMillis: 16_000, MemoryMib: 65_536}
}

// EnrolWorker generates a key for spec, and adds the worker through admin. The caller starts it.
func (c *Cluster) EnrolWorker(ctx context.Context, admin *client.Client, spec *api.WorkerSpec) (*Worker, error) {
	key := certificate.GenerateKey()
	publicKey := key.Public()
	w := &Worker{Spec: spec.CloneVT(), Driver: memory.New(), DataDirectory: filepath.Join(c.config.Directory, "workers", spec.Name), cluster: c}
	w.Spec.Key = publicKey[:]
	if err := worker.SaveIdentity(w.DataDirectory, worker.Identity{Name: spec.Name, Key: key, Trust: admin.Trust()}); err != nil {
		return nil, err
	}
	if err := admin.Execute(ctx, &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: w.Spec}}}).Err; err != nil {
		return nil, fmt.Errorf("enrol %s: %w", spec.Name, err)
	}
	c.Workers = append(c.Workers, w)
	return w, nil
}

// Start starts a new agent, after stopping the current one if it runs.
func (w *Worker) Start() error {
	w.Stop()
	identity, err := worker.LoadIdentity(w.DataDirectory)
	if err != nil {
		return err
	}
	metrics, dial := prometheus.NewRegistry(), w.cluster.DialSocket
	if w.WrapDial != nil {
		dial = w.WrapDial(dial)
	}
	agent, err := worker.New(worker.Config{
		Name: identity.Name, Key: identity.Key, Trust: identity.Trust, DataDirectory: w.DataDirectory, Driver: w.Driver,
		Network: transport.NewNetwork(dial), Logger: w.cluster.config.Logger.With("node", w.Spec.Name), Metrics: metrics,
		Endpoints: w.Endpoints, DirectorySlots: w.DirectorySlots,
	})
	if err != nil {
		return err
	}
	w.Agent, w.Metrics = agent, metrics
	w.runner.start(w.Spec.Name, func(ctx context.Context) error {
		if err := agent.Run(ctx); !errors.Is(err, worker.ErrRemoved) {
			return err
		}
		return nil
	}, w.cluster.config.OnFailure)
	return nil
}

// Stop stops the agent and waits for it. Its tasks keep running.
func (w *Worker) Stop() { w.runner.stop() }
