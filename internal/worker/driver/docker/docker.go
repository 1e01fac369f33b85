// Package docker is a driver that runs each task as a container of the Docker Engine on the worker's machine.
//
// The engine stores its tasks: record.go describes the labels, and state_files.go the files that add to them. prepare.go,
// image.go, files.go and container.go turn a spec into a container, and start.go and gate.go start it. supervise.go, health.go
// and exit.go follow it until its exit, outcome.go decides whether it has completed, and logs.go copies its output.
package docker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"github.com/moby/moby/client"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/semaphore"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/logstore"
	"github.com/quorate/quorate/internal/worker/network/gate"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

// Config configures a Driver.
type Config struct {
	// Directory identifies the worker's containers and holds copies of their output. It is created if necessary, and
	// one Driver at a time can use it.
	Directory string
	// Host is the engine's socket, such as unix:///run/docker.sock. Default: $DOCKER_HOST, or Docker's default.
	Host string
	// SecretsDirectory is where the tasks' secret directories are created. It must be on tmpfs. Default: /dev/shm.
	SecretsDirectory string
	// EngineTimeout is how long the engine may be unavailable before the driver stops waiting for it. Default: 30 s.
	EngineTimeout time.Duration
	// PullTimeout is how long a pull may report no progress. Default: 5 minutes.
	PullTimeout time.Duration
	// MaxDiskPercent is the use of the engine's disk above which a pull first removes unused images. Default: 85.
	MaxDiskPercent float64
	// GPUDevices holds the device file of each GPU index. If it is empty, an index is that of an NVIDIA device.
	GPUDevices []string
	// DefaultLogging is for the tasks whose spec has none. Default: the driver local.
	DefaultLogging *api.Logging
	// Logger is optional.
	Logger *slog.Logger

	// Tests set these two, to run against a fake engine without touching the machine's network. The default of
	// procDirectory is /proc.
	procDirectory string
	lacksRouter   bool
	// selinuxEnforcementPath has the default /sys/fs/selinux/enforce.
	selinuxEnforcementPath string
	// lacksGates is the initial value of Driver.lacksGates in a test.
	lacksGates bool
	// runtimeCheckTimeout, unless 0, replaces the constant in a test.
	runtimeCheckTimeout time.Duration
	// syncPath, unless nil, replaces the function in a test.
	syncPath func(path string, includesFileSystem bool) error
}

// Driver implements driver.Driver.
type Driver struct {
	config Config
	// engine is replaced when the engine's API version changes.
	engine atomic.Pointer[client.Client]
	lock   *flock.Flock
	logs   *logstore.Store
	router *overlay.Router

	imageAccess  *imageAccessStore
	pullWatchdog pullWatchdog
	clock        clockMonitor
	// exportedOrigins maps an image ID to its imageOrigin.
	exportedOrigins sync.Map

	// routerError, if set, is why no container can be attached. It is set if router is nil.
	routerError error
	// lacksFileAccess is set if Open has found an engineSetup.accessError.
	lacksFileAccess bool
	// gatesDirectory holds the gates of new containers.
	gatesDirectory string
	// owner is the value of ownerLabel on this worker's containers. The driver touches no others.
	owner  string
	bootID string
	// ctx ends at Close, and with it the goroutines that background counts.
	ctx                 context.Context
	cancel              context.CancelFunc
	background          sync.WaitGroup
	creations, removals *semaphore.Weighted
	// monitorEngine sets startHold after a third of Config.EngineTimeout, and ends engineContext after all of it.
	startHold     driver.StartHold
	engineContext atomic.Pointer[context.Context]
	problem       atomic.Pointer[api.WorkerProblem]
	// ungatedStartCount counts the pending and recent requests of startWithoutGate.
	ungatedStartCount atomic.Int32
	runtimeOutage     runtimeOutage
	// lacksGates is set if a container without an attachment cannot run a gate.
	lacksGates  atomic.Bool
	holderWatch holderWatch
	// volumeMutexes belongs to lockVolume.
	volumeMutexes [64]sync.Mutex

	// mutex guards the fields below and the mutable fields of the tasks. It is never held during a request to the engine.
	mutex sync.Mutex
	tasks map[uint64]*task
	// removedTasks holds the tasks whose container is being removed.
	removedTasks map[uint64]*task
	// pulls has a channel for each image that is being pulled, which is closed afterwards.
	pulls  map[string]chan struct{}
	report func(driver.Status)
}

// Open locks config.Directory and adopts the containers that an earlier Driver has started.
func Open(ctx context.Context, config Config) (_ *Driver, err error) {
	if err := checkGPUDevices(config.GPUDevices); err != nil {
		return nil, err
	}
	if config.Directory == "" {
		return nil, errors.New("docker.Config needs Directory")
	}
	config.SecretsDirectory = cmp.Or(config.SecretsDirectory, "/dev/shm")
	for _, path := range []*string{&config.Directory, &config.SecretsDirectory} {
		if *path, err = filepath.Abs(*path); err != nil {
			return nil, err
		}
	}
	config.procDirectory = cmp.Or(config.procDirectory, procfs.DefaultMountPoint)
	config.selinuxEnforcementPath = cmp.Or(config.selinuxEnforcementPath, "/sys/fs/selinux/enforce")
	config.MaxDiskPercent = cmp.Or(config.MaxDiskPercent, defaultMaxDiskPercent)
	config.EngineTimeout = cmp.Or(config.EngineTimeout, defaultEngineTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Host = cmp.Or(config.Host, os.Getenv(client.EnvOverrideHost), client.DefaultDockerHost)
	if !strings.HasPrefix(config.Host, "unix://") {
		return nil, fmt.Errorf("engine address %q is not a unix:// socket; the engine must share this machine's files and network", config.Host)
	}
	d := &Driver{
		config: config, lock: flock.New(filepath.Join(config.Directory, "lock")),
		creations: semaphore.NewWeighted(maxConcurrentRequests), removals: semaphore.NewWeighted(maxConcurrentRequests),
		tasks: map[uint64]*task{}, removedTasks: map[uint64]*task{}, pulls: map[string]chan struct{}{},
	}
	d.gatesDirectory = d.getOwnGatesDirectory()
	d.lacksGates.Store(config.lacksGates || !gate.IsSupported())
	d.pullWatchdog.timeout = cmp.Or(config.PullTimeout, defaultPullTimeout)
	if d.bootID, err = driver.ReadBootID(config.procDirectory); err != nil {
		return nil, err
	}
	if err := d.connectEngine(); err != nil {
		return nil, err
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	endEngineContext := d.renewEngineContext()
	if err = d.openDirectory(); err == nil {
		d.removeOrphanedOptions()
		d.openRouter()
		err = d.adoptContainers(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	if d.router != nil {
		// The router stays for the ingress ports and the adopted containers.
		d.routerError = d.checkNamespaces(ctx)
	}
	if d.restrictToAccessibleFiles(ctx); d.routerError == nil {
		d.gatesDirectory = d.router.GetGatesDirectory()
	} else if forbidsExecution(config.Directory) {
		d.disableGates("the worker has no router, and its data directory is mounted with noexec")
	}
	d.problem.Store(d.findProblem(engineSetup{}))
	d.killAbandonedProcesses()
	d.removeOrphanedVolumes(ctx)
	d.background.Go(func() { d.monitorEngine(endEngineContext) })
	d.background.Go(d.watchStopSignals)
	return d, nil
}

// HasBeenOpened reports whether a Driver with directory has ever reached its engine.
func HasBeenOpened(directory string) bool {
	_, err := os.Stat(getLogDirectory(directory))
	return err == nil
}

func getLogDirectory(directory string) string { return filepath.Join(directory, "logs") }

func (d *Driver) openDirectory() error {
	directory := d.config.Directory
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	isLocked, err := d.lock.TryLock()
	if !isLocked {
		return cmp.Or(err, fmt.Errorf("directory %s is in use by another worker", directory))
	}
	d.imageAccess, err = openImageAccessStore(directory)
	if err != nil {
		return err
	}
	return d.loadOwner()
}

// Close releases the directory. The containers keep running, and the next Open adopts them.
func (d *Driver) Close() error {
	ctx, cancel := context.WithTimeout(d.ctx, closeTimeout)
	defer cancel()
	// The next Open finishes a removal that takes longer, but a worker that has left its cluster has no next Open.
	_ = d.waitForRemovals(ctx)
	d.mutex.Lock()
	d.cancel()
	d.mutex.Unlock()
	d.background.Wait()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, t := range d.tasks {
		t.lockedFiles.Unlock()
	}
	if d.router != nil {
		d.router.Close()
	}
	return errors.Join(d.getEngine().Close(), d.lock.Close())
}

// runInBackground does nothing after Close. The caller holds the mutex.
func (d *Driver) runInBackground(work func()) {
	if d.ctx.Err() == nil {
		d.background.Go(work)
	}
}

// GetTraits implements driver.Driver.
func (d *Driver) GetTraits() driver.Traits {
	traits := driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER, LacksEngine: &d.startHold.LacksEngine, Problem: &d.problem}
	traits.Volumes = volumeEngine{d}
	traits.GetImageID, traits.WaitUntilLost = d.getImageID, d.waitUntilLost
	if d.router != nil {
		traits.Tunnel, traits.GetAppliedTunnel = d.router.GetTunnel(), d.router.GetAppliedTunnel
		traits.WaitUntilUnused = d.router.WaitUntilUnused
	}
	return traits
}

// Attach implements driver.Driver.
func (d *Driver) Attach(report func(driver.Status)) (records []driver.Record, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ctx.Err() != nil {
		return nil, errors.New("the docker driver is closed")
	}
	d.report = report
	for _, t := range d.tasks {
		if t.hasBeenStarted {
			records = append(records, driver.Record{
				Identity: t.getIdentity(), Status: t.status, GPUMask: t.GPUMask, Address: t.getAddress(), WasHealthy: t.WasHealthy,
				StopDelay: t.StopDelay, StopGracePeriod: t.StopGracePeriod, WritableSources: t.writableSources,
				WritesSharedVolume:     *cmp.Or(t.WritesSharedVolume, new(len(t.writableSources) > 0)),
				HasExtensibleStopDelay: *cmp.Or(t.HasExtensibleStopDelay, new(t.StopDelay == driver.DefaultStopDelay)),
			})
		} else {
			d.removeTask(t)
		}
	}
	return records, nil
}

// Detach implements driver.Driver.
func (d *Driver) Detach() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.report = nil
}

// StopAll stops every task, as a failure, and waits for the exits. Call it after the agent has returned.
func (d *Driver) StopAll(ctx context.Context) error {
	return d.waitForEach(ctx, d.tasks, func(t *task) <-chan struct{} {
		if !t.hasBeenStarted {
			d.removeTask(t)
			return t.removed
		}
		d.stopTask(t, "stopped because the worker shut down")
		return t.ctx.Done()
	})
}

// RemoveAll stops every task and removes its container, and then the worker's part of the overlay. Named volumes stay.
func (d *Driver) RemoveAll(ctx context.Context) error {
	if err := d.StopAll(ctx); err != nil {
		return err
	}
	d.mutex.Lock()
	for _, t := range d.tasks {
		d.removeTask(t)
	}
	for _, t := range d.removedTasks {
		t.endRetention()
	}
	d.mutex.Unlock()
	d.removeOwnerAlias()
	if err := d.waitForRemovals(ctx); err != nil || d.router == nil {
		return err
	}
	return d.router.RemoveAll(ctx)
}

// waitForRemovals skips the containers that retainVolumes keeps.
func (d *Driver) waitForRemovals(ctx context.Context) error {
	return d.waitForEach(ctx, d.removedTasks, func(t *task) <-chan struct{} {
		if t.retentionTimer != nil {
			return t.ctx.Done()
		}
		return t.removed
	})
}

// waitForEach calls begin for each of tasks, under the mutex, and waits until all the channels that it returns are
// closed.
func (d *Driver) waitForEach(ctx context.Context, tasks map[uint64]*task, begin func(*task) <-chan struct{}) error {
	var completions []<-chan struct{}
	d.mutex.Lock()
	for _, t := range tasks {
		completions = append(completions, begin(t))
	}
	d.mutex.Unlock()
	for _, completed := range completions {
		select {
		case <-completed:
		case <-ctx.Done():
			return fmt.Errorf("wait for the containers with the label %s=%s: %w", ownerLabel, d.owner, ctx.Err())
		}
	}
	return nil
}
