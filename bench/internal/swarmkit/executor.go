package swarmkit

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"github.com/moby/swarmkit/v2/agent/exec"
	"github.com/moby/swarmkit/v2/api"

	"github.com/quorate/quorate/bench/internal/workload"
)

// executor runs tasks that do nothing. It prints "DELTA SERVICE" on the standard output for each start and stop.
type executor struct {
	hostname string
	worker   workload.Worker
}

func (e executor) Describe(context.Context) (*api.NodeDescription, error) {
	labels := map[string]string{"region": e.worker.Region}
	maps.Copy(labels, e.worker.Labels)
	return &api.NodeDescription{
		Hostname: e.hostname, Engine: &api.EngineDescription{Labels: labels}, Resources: convertResources(e.worker.CPUMillis, e.worker.MemoryMiB),
	}, nil
}

func (executor) Configure(context.Context, *api.Node) error         { return nil }
func (executor) SetNetworkBootstrapKeys([]*api.EncryptionKey) error { return nil }

func (executor) Controller(task *api.Task) (exec.Controller, error) {
	return &controller{service: task.ServiceAnnotations.Name, stopped: make(chan struct{})}, nil
}

type controller struct {
	service string
	stopped chan struct{}

	mutex                sync.Mutex
	isStarted, isStopped bool
}

// Start does nothing after Remove, which the agent may call while a start is in progress.
func (c *controller) Start(context.Context) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isStarted && !c.isStopped {
		c.isStarted = true
		_, err = fmt.Println(1, c.service)
	}
	return err
}

func (c *controller) Wait(ctx context.Context) error {
	select {
	case <-c.stopped:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *controller) Shutdown(context.Context) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return nil
	}
	c.isStopped = true
	close(c.stopped)
	if c.isStarted {
		_, err = fmt.Println(-1, c.service)
	}
	return err
}

func (c *controller) Terminate(ctx context.Context) error   { return c.Shutdown(ctx) }
func (c *controller) Remove(ctx context.Context) error      { return c.Shutdown(ctx) }
func (*controller) Update(context.Context, *api.Task) error { return nil }
func (*controller) Prepare(context.Context) error           { return nil }
func (*controller) Close() error                            { return nil }
