package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/buildinfo"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker"
	"github.com/quorate/quorate/internal/worker/driver/docker"
	"github.com/quorate/quorate/internal/worker/volumemove"
)

const (
	defaultWorkerDataDirectory = "/var/lib/quorate/worker"
	defaultWorkerRegion        = "default"
)

// workerOptions are the flags of `quorate worker`.
type workerOptions struct {
	dataDirectory, volumesDirectory, token, tokenPath, trustPath, secretsDirectory, driverName string
	gpuDevices                                                                                 []string
	// logging is nil without --log-driver and --log-opt.
	logging *api.Logging
	// spec is what the worker states when it joins.
	spec                                          *api.WorkerSpec
	allowCommands, stopTasksOnExit, replacesStore bool
	movePort                                      uint16
}

// NewWorkerCommand returns `quorate worker`.
func NewWorkerCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "worker",
		Short: "Run a worker",
		Long: "Run a worker. The first start needs a join token; the name and region are fixed then, and later starts may change the address and capacity.\n" +
			"Tasks keep running when the worker exits, and its next start adopts them.",
		Args: cobra.NoArgs,
	}
	options := &workerOptions{spec: &api.WorkerSpec{}}
	flags := command.Flags()
	flags.StringVar(&options.dataDirectory, "data-dir", defaultWorkerDataDirectory, "`directory` of the worker's key, task records and logs")
	flags.StringVar(&options.volumesDirectory, "volumes-dir", "", "`directory` of the volumes' data, outside the data directory (default: that of the last start; at first the data directory's path with the suffix -volumes)")
	flags.BoolVar(&options.replacesStore, "new-store", false, "continue without the volumes that the worker has had, if --volumes-dir no longer has them; pass it only once")
	flags.Uint16Var(&options.movePort, "move-port", volumemove.DefaultPort, "TCP `port` on which the worker listens while a volume moves to it")
	flags.StringVar(&options.token, "join", "", "join `token`; other users of this machine can read command lines, so prefer --join-file")
	flags.StringVar(&options.tokenPath, "join-file", "", "`file` that holds a join token, or - for standard input")
	flags.StringVar(&options.trustPath, "trust", "", "trust `file` of a restored cluster or a newer manager set, for an enrolled worker")
	command.MarkFlagsMutuallyExclusive("join", "join-file", "trust")
	flags.StringVar(&options.spec.Name, "name", "", "worker name (default: the host name)")
	flags.StringVar(&options.spec.Region, "region", defaultWorkerRegion, "region, unless the token fixes one")
	flags.StringVar(&options.spec.Address, "address", "", "`host` at which the tasks are reachable (default: the host name)")
	flagvalue.CPUs.Bind(flags, "cpus", "CPUs that tasks may reserve (default: all)", func(millis uint32) { options.spec.CpuMillis = millis })
	flagvalue.Memory.Bind(flags, "memory", "memory that tasks may reserve (default: all)", func(size uint32) { options.spec.MemoryMib = size })
	addDriverFlag(flags, &options.driverName, "docker, or process with --allow-commands")
	flags.BoolVar(&options.allowCommands, "allow-commands", false, "run the commands of specs, as this user and without isolation, instead of sleeping processes")
	flags.StringVar(&options.secretsDirectory, "secrets-dir", "", "`directory` in memory for the tasks' secrets (default /dev/shm)")
	flags.StringArrayVar(&options.gpuDevices, "gpu-device", nil, "device `file` of the next GPU index; repeat it for each (default: NVIDIA's devices by index)")
	getLogging := func() *api.Logging {
		options.logging = cmp.Or(options.logging, &api.Logging{})
		return options.logging
	}
	flagvalue.String.Bind(flags, "log-driver", "log driver of the tasks whose service states none (default: local, or json-file with --log-opt)",
		func(name string) { getLogging().Driver = name })
	flagvalue.Label.KeyedBy((*api.Label).GetKey).Bind(flags, "log-opt", "option of that log driver, KEY=VALUE",
		func(option *api.Label) {
			getLogging().Options = lists.Set(getLogging().Options, option, (*api.Label).GetKey)
		})
	flags.BoolVar(&options.stopTasksOnExit, "stop-tasks-on-exit", false, "stop all tasks when the worker exits")
	daemonOptions := addDaemonFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		d, err := openDaemon(a, daemonOptions)
		if err != nil {
			return err
		}
		defer d.close()
		return runWorker(command.Context(), a, d, options)
	}
	return command
}

func runWorker(ctx context.Context, a *app.App, d *daemon, options *workerOptions) (err error) {
	if err := cmp.Or(checkVolumesDirectory(options), spec.CheckLogging(options.logging)); err != nil {
		return err
	}
	_, loadErr := bootstrap.LoadWorker(options.dataDirectory)
	if options.tokenPath != "" {
		// An enrolled worker's token may have been deleted.
		token, err := a.ReadInput(options.tokenPath, maxTokenBytes)
		if err != nil && (loadErr != nil || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
		options.token = string(token)
	}
	if errors.Is(loadErr, fs.ErrNotExist) && options.token == "" {
		return fmt.Errorf("%s holds no enrolled worker; pass a token from `quorate join-token create` in --join or --join-file", options.dataDirectory)
	}
	// The driver locks the directory, so it opens before anything there changes.
	tasks, closeDriver, err := bootstrap.OpenDriver(ctx, options.dataDirectory, bootstrap.DriverOptions{
		Name: options.driverName, AllowCommands: options.allowCommands, SecretsDirectory: options.secretsDirectory,
		StopsTasksOnClose: options.stopTasksOnExit, GPUDevices: options.gpuDevices, DefaultLogging: options.logging, Logger: d.logger,
	})
	if errors.Is(err, docker.ErrEngineUnavailable) {
		return fmt.Errorf("%w; start the engine or set $DOCKER_HOST, or pass --driver process to run stand-ins instead of containers", err)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeDriver(context.WithoutCancel(ctx))) }()
	options.spec.Runtime = tasks.GetTraits().Runtime
	if options.driverName == "" && !options.allowCommands && options.spec.Runtime != api.Runtime_RUNTIME_CONTAINER {
		d.logger.Warn("this worker was enrolled for stand-ins, and runs no containers; to change that, drain it and start it with --driver docker")
	}
	identity, err := enrolWorker(ctx, a, options, d.logger)
	if err != nil {
		return err
	}
	logger := d.logger.With("worker", identity.Name)
	stated, err := getStatedSpec(options.spec, identity, logger)
	if err != nil {
		return err
	}
	agent, err := worker.NewService(worker.Config{
		CPUMillis: stated.CpuMillis, MemoryMiB: stated.MemoryMib, Address: stated.Address,
		Name: identity.Name, Key: identity.Key, Trust: identity.Trust, DataDirectory: options.dataDirectory, Driver: tasks,
		VolumesDirectory: options.volumesDirectory, ReplacesStore: options.replacesStore, MovePort: options.movePort,
		Network: transport.NewNetwork(nil), Logger: logger, Metrics: d.registry, Endpoints: bootstrap.GetEndpointConsumer(tasks),
	})
	if err != nil {
		return err
	}
	logger.Info("starting", "version", buildinfo.GetVersion(), "cluster", identity.Trust.ClusterID(), "allow_commands", options.allowCommands)
	if err = d.run(ctx, agent); errors.Is(err, worker.ErrRemoved) {
		err = errors.Join(err, bootstrap.RemoveNetworks(ctx, tasks))
	}
	if errors.Is(err, worker.ErrRemoved) || errors.Is(err, worker.ErrDuplicateAgent) {
		return &app.ExitError{Code: exitNotRestartable, Err: err}
	}
	return err
}

// checkVolumesDirectory refuses a store that the documented removal or copy of the data directory would include.
func checkVolumesDirectory(options *workerOptions) error {
	if options.volumesDirectory == "" {
		return nil
	}
	dataDirectory, dataErr := filepath.Abs(options.dataDirectory)
	volumesDirectory, volumesErr := filepath.Abs(options.volumesDirectory)
	if relativePath, err := filepath.Rel(dataDirectory, volumesDirectory); err == nil && filepath.IsLocal(relativePath) {
		return fmt.Errorf("--volumes-dir %s must be outside --data-dir %s, which may be deleted to enrol the worker again", volumesDirectory, dataDirectory)
	}
	return cmp.Or(dataErr, volumesErr)
}

// exitNotRestartable is EX_CONFIG of sysexits.h. It tells a service manager that a restart does not help.
const exitNotRestartable = 78

// getStatedSpec returns the capacity and address that replace those of the enrolled worker. A zero value replaces nothing.
func getStatedSpec(flags *api.WorkerSpec, identity worker.Identity, logger *slog.Logger) (*api.WorkerSpec, error) {
	if flags.Name != "" && flags.Name != identity.Name {
		logger.Warn("--name is ignored: an enrolled worker keeps its name", "name", flags.Name)
	}
	if identity.Region != "" && flags.Region != identity.Region && flags.Region != defaultWorkerRegion {
		logger.Warn("--region is ignored: an enrolled worker keeps its region", "region", flags.Region)
	}
	key, stated := identity.Key.Public(), flags.CloneVT()
	if err := setHostDefaults(stated); err != nil {
		return nil, err
	}
	stated.Name, stated.Key, stated.Address = identity.Name, key[:], flags.Address
	if !identity.DetectsCPU {
		stated.CpuMillis = flags.CpuMillis
	}
	if !identity.DetectsMemory {
		stated.MemoryMib = flags.MemoryMib
	}
	return spec.NormalizeWorker(stated)
}

func addDriverFlag(flags *pflag.FlagSet, name *string, initialDefault string) {
	const docker, process, memory = bootstrap.DockerDriver, bootstrap.ProcessDriver, bootstrap.MemoryDriver
	flagvalue.NewChoice(map[string]string{docker: docker, process: process, memory: memory}).Bind(flags, "driver",
		"docker runs containers on the engine at $DOCKER_HOST or the default socket; process runs stand-in processes; memory only records tasks "+
			"(default: the runtime of the last start; at first "+initialDefault+")", func(chosen string) { *name = chosen })
}

// enrolWorker applies --join and --trust, and returns the worker's identity.
func enrolWorker(ctx context.Context, a *app.App, options *workerOptions, logger *slog.Logger) (worker.Identity, error) {
	directory := options.dataDirectory
	if options.trustPath != "" {
		trust, err := bootstrap.LoadTrust(options.trustPath)
		if err == nil {
			err = bootstrap.PinWorkerTrust(directory, trust)
		}
		if errors.Is(err, worker.ErrClusterSucceeded) {
			logger.Warn("--trust is ignored; continuing with the existing enrolment", "error", err)
		} else if err != nil {
			return worker.Identity{}, err
		}
	}
	if options.token == "" {
		return bootstrap.LoadWorker(directory)
	}
	// Without an enrolment there is no name to keep.
	existing, _ := bootstrap.LoadWorker(directory)
	joining := options.spec.CloneVT()
	joining.Name = cmp.Or(joining.Name, existing.Name)
	enrolment := worker.Enrolment{Region: joining.Region, DetectsCPU: joining.CpuMillis == 0, DetectsMemory: joining.MemoryMib == 0}
	if err := setHostDefaults(joining); err != nil {
		return worker.Identity{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	err := bootstrap.JoinWorker(ctx, directory, options.token, joining, enrolment,
		client.WithSessionLifetime(client.OneShotSessionLifetime), client.WithLogger(logger))
	identity, loadErr := bootstrap.LoadWorker(directory)
	if err != nil && loadErr != nil {
		return worker.Identity{}, fmt.Errorf("join: %w", err)
	}
	if err != nil {
		// A service unit keeps its token. Neither an outage nor the token's expiry may stop an enrolled worker.
		logger.Warn("the join token was not used; continuing with the existing enrolment", "error", err)
	}
	return identity, loadErr
}

// setHostDefaults fills the fields of spec that no flag has set.
func setHostDefaults(spec *api.WorkerSpec) error {
	hostName, err := os.Hostname()
	if err != nil {
		return err
	}
	var system syscall.Sysinfo_t
	if err := syscall.Sysinfo(&system); err != nil {
		return fmt.Errorf("read the memory size: %w", err)
	}
	spec.Name, spec.Address = cmp.Or(spec.Name, hostName), cmp.Or(spec.Address, hostName)
	spec.CpuMillis = cmp.Or(spec.CpuMillis, uint32(runtime.NumCPU())*1000)
	spec.MemoryMib = cmp.Or(spec.MemoryMib, uint32(system.Totalram*uint64(system.Unit)/units.MiB))
	return nil
}
