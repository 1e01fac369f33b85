package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/cluster/devcluster"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/commands/workload"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// NewDevCommand returns `quorate dev`.
func NewDevCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a development cluster on this machine",
		Long: "Run four manager processes and some worker processes on loopback, until SIGINT, SIGTERM or SIGHUP stops them and their tasks.\n" +
			"An existing directory is resumed. A process that exits stays down, so that failures can be tried; SIGUSR1 restarts it.\n" +
			"Other commands find this cluster without any flag.",
		Args: cobra.NoArgs,
	}
	config := devcluster.Config{Workers: -1}
	flags := command.Flags()
	flags.StringVar(&config.Directory, "data-dir", "", "`directory` of all keys, data and logs (default ~/.local/state/quorate/dev)")
	flagvalue.Count.Bind(flags, "workers", fmt.Sprintf("number of workers (default: as before, or %d)", devcluster.DefaultWorkers),
		func(count uint32) { config.Workers = int(count) })
	addDriverFlag(flags, &config.Driver, "process")
	flags.BoolVar(&config.AllowCommands, "allow-commands", false, "run the commands of specs instead of sleeping processes")
	withSample := flags.Bool("sample", false, fmt.Sprintf("create a service named %s with %d replicas", workload.SampleServiceName, workload.SampleServiceReplicas))
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.Executable, err = os.Executable(); err != nil {
			return err
		}
		if config.Directory == "" {
			if config.Directory, err = devcluster.GetDefaultDirectory(); err != nil {
				return err
			}
		}
		return runDevCluster(command.Context(), a, config, *withSample)
	}
	return command
}

func runDevCluster(ctx context.Context, a *app.App, config devcluster.Config, withSample bool) (err error) {
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
	defer stop()
	restartRequests := make(chan os.Signal, 1)
	signal.Notify(restartRequests, syscall.SIGUSR1)
	defer signal.Stop(restartRequests)
	// Without a handler, a write to a closed pipe would end this process before it has stopped the others.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	var outputMutex sync.Mutex
	config.Notify = func(message string) {
		outputMutex.Lock()
		defer outputMutex.Unlock()
		output.PrintLine(a.Stderr, "%s", message)
	}
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	if withSample {
		if err := workload.CreateSampleService(ctx, a, cluster); err != nil {
			return err
		}
	}
	if err := printDevCluster(a, cluster); err != nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			config.Notify("Stopping the managers, the workers and their tasks")
			return nil
		case <-restartRequests:
			names, err := cluster.RestartExited()
			if len(names) > 0 {
				config.Notify("Restarted " + strings.Join(names, ", "))
			}
			if err != nil {
				config.Notify(err.Error())
			}
		}
	}
}

func printDevCluster(a *app.App, cluster *devcluster.Cluster) error {
	if a.UseJSON {
		a.Printed = true
		return apijson.Write(a.Stdout, output.Object{
			"status": "ready", "cluster_id": cluster.Trust.ClusterID(), "config": cluster.AdminConfigPath, "workers": cluster.Workers, "pid": os.Getpid(),
		}, false)
	}
	return a.PrintLines(nil,
		fmt.Sprintf("Cluster ready: 4 managers and %d workers; the administrator's configuration is %s", cluster.Workers, cluster.AdminConfigPath),
		"In another terminal, try:",
		"  quorate service create --name web --image nginx --replicas 20",
		"  quorate service ls",
		"  quorate status",
		fmt.Sprintf("Ctrl-C stops everything. `kill -USR1 %d` restarts managers and workers that have exited.", os.Getpid()))
}
