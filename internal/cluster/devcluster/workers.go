package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/worker"
)

// enrolledFile marks a worker that the cluster has enrolled once, so that `node rm` outlasts a restart.
const enrolledFile = "enrolled"

var regions = []string{"east", "west"}

func (c *Cluster) getWorkerDirectory(index int) string {
	return filepath.Join(c.config.Directory, fmt.Sprintf("worker%d", index+1))
}

func (c *Cluster) countWorkerDirectories() (count int) {
	for pathExists(c.getWorkerDirectory(count)) {
		count++
	}
	return count
}

func pathExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// startWorkers enrols and starts the workers, and waits until they are connected.
func (c *Cluster) startWorkers(ctx context.Context) error {
	count := c.config.Workers
	if count < 0 {
		if count = c.countWorkerDirectories(); count == 0 {
			count = DefaultWorkers
		}
	}
	listed, _, err := c.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
	if err != nil {
		return err
	}
	for index := range count {
		directory := c.getWorkerDirectory(index)
		name, marker := filepath.Base(directory), filepath.Join(directory, enrolledFile)
		if !slices.ContainsFunc(listed.Workers, func(info *api.WorkerInfo) bool { return info.GetSpec().GetName() == name }) {
			if pathExists(marker) {
				continue
			}
			if err := c.enrolWorker(ctx, directory, regions[index%len(regions)]); err != nil {
				return fmt.Errorf("enrol %s: %w", name, err)
			}
		}
		if err := os.WriteFile(marker, nil, 0o600); err != nil {
			return err
		}
		flags := []string{
			"--stop-tasks-on-exit", fmt.Sprintf("--allow-commands=%t", c.config.AllowCommands), "--driver", bootstrap.SelectDriver(directory, c.config.Driver, true),
		}
		if err := c.startNode(name, func() error { return c.nodes.StartWorker(name, flags...) }); err != nil {
			return err
		}
		c.Workers++
	}
	if err := wait.Until(ctx, pollInterval, func() bool { return c.areWorkersConnected(ctx) }); err != nil {
		return fmt.Errorf("the workers in %s did not connect: %w", c.config.Directory, err)
	}
	return nil
}

func (c *Cluster) enrolWorker(ctx context.Context, directory, region string) error {
	identity, err := worker.LoadIdentity(directory)
	if errors.Is(err, fs.ErrNotExist) {
		identity = worker.Identity{Name: filepath.Base(directory), Key: certificate.GenerateKey(), Trust: c.Client.Trust()}
		err = worker.SaveIdentity(directory, identity)
	}
	if err != nil {
		return err
	}
	key, runtime := identity.Key.Public(), api.Runtime_RUNTIME_STAND_IN
	if bootstrap.SelectDriver(directory, c.config.Driver, true) == bootstrap.DockerDriver {
		runtime = api.Runtime_RUNTIME_CONTAINER
	}
	return c.Client.Execute(ctx, &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: &api.WorkerSpec{
		Name: identity.Name, Key: key[:], Region: region, Address: "127.0.0.1", CpuMillis: workerCPUMillis, MemoryMib: workerMemoryMiB,
		Runtime: runtime,
	}}}}).Err
}

func (c *Cluster) areWorkersConnected(ctx context.Context) bool {
	managerCount := 0
	for _, report := range c.Client.GetManagerStatuses(ctx) {
		if report.Status.GetConnectedWorkers() >= uint64(c.Workers) {
			managerCount++
		}
	}
	return managerCount >= certificate.Quorum
}

// stopLeftoverTasks stops the tasks of workers that were killed, and so could not stop them. It also removes the containers that hold
// volumes, which outlast their agents.
func (c *Cluster) stopLeftoverTasks() error {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	var group errgroup.Group
	for index := range c.countWorkerDirectories() {
		group.Go(func() error {
			directory := c.getWorkerDirectory(index)
			options := bootstrap.DriverOptions{Name: bootstrap.SelectDriver(directory, "", true), StopsTasksOnClose: true}
			tasks, closeDriver, err := bootstrap.OpenDriver(ctx, directory, options)
			if err != nil {
				return err
			}
			if volumes := tasks.GetTraits().Volumes; volumes != nil {
				err = volumes.HoldVolumes(ctx, "", nil)
			}
			return errors.Join(err, closeDriver(ctx))
		})
	}
	return group.Wait()
}
