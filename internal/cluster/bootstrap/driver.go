package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/docker"
	"github.com/quorate/quorate/internal/worker/driver/memory"
	"github.com/quorate/quorate/internal/worker/driver/process"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// The names of the drivers.
const (
	DockerDriver  = "docker"
	ProcessDriver = "process"
	MemoryDriver  = "memory"
)

// DriverOptions selects and configures a worker's driver.
type DriverOptions struct {
	// Name may be empty; see SelectDriver.
	Name string
	// AllowCommands concerns only the process driver.
	AllowCommands    bool
	SecretsDirectory string
	// GPUDevices and DefaultLogging concern only the docker driver.
	GPUDevices     []string
	DefaultLogging *api.Logging
	// StopsTasksOnClose makes closeDriver stop every task, and remove the containers.
	StopsTasksOnClose bool
	Logger            *slog.Logger
}

func getContainerDirectory(workerDirectory string) string {
	return filepath.Join(workerDirectory, "containers")
}

// SelectDriver returns name or, if it is empty, the default. A new worker runs containers unless it allows commands.
// An enrolled worker keeps its runtime, so that neither an upgrade nor a forgotten flag abandons its tasks.
func SelectDriver(workerDirectory, name string, allowsCommands bool) string {
	if name != "" {
		return name
	}
	if _, err := LoadWorker(workerDirectory); errors.Is(err, fs.ErrNotExist) && !allowsCommands {
		return DockerDriver
	}
	return findEarlierDriver(workerDirectory)
}

// findEarlierDriver returns the driver that may have left tasks of the worker in workerDirectory.
func findEarlierDriver(workerDirectory string) string {
	if docker.HasBeenOpened(getContainerDirectory(workerDirectory)) {
		return DockerDriver
	}
	return ProcessDriver
}

// OpenDriver opens the driver of the worker in workerDirectory. It refuses a change between containers and simulated tasks
// while tasks of the earlier driver run, because no agent would ever stop them.
func OpenDriver(ctx context.Context, workerDirectory string, options DriverOptions) (_ driver.Driver, closeDriver func(context.Context) error, err error) {
	options.Name = SelectDriver(workerDirectory, options.Name, options.AllowCommands)
	earlier := options
	earlier.Name, earlier.StopsTasksOnClose = findEarlierDriver(workerDirectory), false
	if (earlier.Name == DockerDriver) != (options.Name == DockerDriver) {
		if err := retireDriver(ctx, workerDirectory, earlier); err != nil {
			return nil, nil, fmt.Errorf("change from the %s driver to the %s driver: %w", earlier.Name, options.Name, err)
		}
	}
	opened, err := openNamedDriver(ctx, workerDirectory, options)
	if err != nil {
		return nil, nil, err
	}
	return opened.Driver, func(ctx context.Context) (err error) {
		if options.StopsTasksOnClose {
			err = opened.stopTasks(ctx)
		}
		return errors.Join(err, opened.close())
	}, nil
}

// GetEndpointConsumer returns the value of worker.Config.Endpoints for a driver. It is nil for simulated tasks.
func GetEndpointConsumer(tasks driver.Driver) discovery.Consumer {
	if containers, isDocker := tasks.(*docker.Driver); isDocker {
		return containers.GetEndpointConsumer()
	}
	return nil
}

// RemoveNetworks ends the routing of a worker that has left its cluster, and whose endpoints would never change again.
func RemoveNetworks(ctx context.Context, tasks driver.Driver) error {
	if containers, isDocker := tasks.(*docker.Driver); isDocker {
		return containers.RemoveAll(ctx)
	}
	return nil
}

// openedDriver is a driver with the operations that its owner has, and its agent lacks.
type openedDriver struct {
	driver.Driver
	stopTasks func(context.Context) error
	close     func() error
}

func openNamedDriver(ctx context.Context, workerDirectory string, options DriverOptions) (openedDriver, error) {
	switch options.Name {
	case DockerDriver:
		containers, err := docker.Open(ctx, docker.Config{
			Directory: getContainerDirectory(workerDirectory), SecretsDirectory: options.SecretsDirectory, Logger: options.Logger,
			GPUDevices: options.GPUDevices, DefaultLogging: options.DefaultLogging,
		})
		return openedDriver{containers, containers.RemoveAll, containers.Close}, err
	case ProcessDriver:
		processes, err := process.Open(process.Config{
			Directory: GetTaskDirectory(workerDirectory), AllowCommands: options.AllowCommands,
			SecretsDirectory: options.SecretsDirectory, Logger: options.Logger,
		})
		return openedDriver{processes, processes.StopAll, processes.Close}, err
	case MemoryDriver:
		return openedDriver{memory.New(), func(context.Context) error { return nil }, func() error { return nil }}, nil
	}
	return openedDriver{}, fmt.Errorf("driver %q is unknown", options.Name)
}

func retireDriver(ctx context.Context, workerDirectory string, options DriverOptions) (err error) {
	opened, err := openNamedDriver(ctx, workerDirectory, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.close()) }()
	records, err := opened.Attach(nil)
	if slices.ContainsFunc(records, func(record driver.Record) bool { return !record.Status.Exited }) {
		return fmt.Errorf("its tasks still run; start the worker with --driver %s and drain it first", options.Name)
	}
	if err = errors.Join(err, opened.stopTasks(ctx)); err == nil && options.Name == DockerDriver {
		err = os.RemoveAll(getContainerDirectory(workerDirectory))
	}
	return err
}
