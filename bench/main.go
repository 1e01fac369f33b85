// Command quorate-bench measures Quorate, SwarmKit, CometBFT and etcd one after the other on this machine,
// and prints the results as Markdown. The executables quorate-lab and etcd must be in its directory.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/sirupsen/logrus"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/bench/internal/cometbft"
	"github.com/quorate/quorate/bench/internal/etcd"
	"github.com/quorate/quorate/bench/internal/load"
	"github.com/quorate/quorate/bench/internal/process"
	"github.com/quorate/quorate/bench/internal/quorate"
	"github.com/quorate/quorate/bench/internal/swarmkit"
	"github.com/quorate/quorate/bench/internal/workload"
)

// roles holds the main functions of the child processes, which run until they are killed.
var roles = map[string]func(context.Context, string) error{
	swarmkit.ManagerRole:   process.NewRole(swarmkit.RunManager),
	swarmkit.AgentsRole:    process.NewRole(swarmkit.RunAgents),
	cometbft.ValidatorRole: process.NewRole(cometbft.RunValidator),
}

func main() {
	log.SetFlags(log.Ltime)
	// SwarmKit logs through logrus, and redirects the log of gRPC to it.
	logrus.SetLevel(logrus.ErrorLevel)
	if err := runCommand(os.Args[1:]); err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "quorate-bench:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) == 2 && roles[arguments[0]] != nil {
		return roles[arguments[0]](context.Background(), arguments[1])
	}
	o, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	return compareSystems(ctx, o)
}

// compareSystems prints the tables even if some systems fail, and then names those in its error.
func compareSystems(ctx context.Context, o options) error {
	executable, executableError := os.Executable()
	layout, layoutError := process.GetLayout()
	if err := errors.Join(executableError, layoutError, layout.Others.PinProcess()); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(o.dataDirectory, "quorate-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	lab := quorate.Lab{Executable: filepath.Join(filepath.Dir(executable), "quorate-lab"), Cores: layout.All, Directory: directory}
	trace, err := lab.GenerateTrace(ctx, fmt.Sprint("--seed=", o.seed), fmt.Sprint("--rate=", o.Rate), fmt.Sprint("--duration=", o.Duration),
		fmt.Sprint("--workers=", o.workerCount), fmt.Sprint("--tasks=", o.workerCount*tasksPerWorker))
	if err != nil {
		return err
	}

	orchestrators, orderers := newOrchestratorTable(o), newOrderingTable(o)
	formatTrace := func(result workload.Result, err error) ([]string, error) { return formatOrchestratorCells(result), err }
	formatPlan := func(result load.Result, err error) ([]string, error) { return formatOrderingCells(result), err }
	var failedNames []string
	for _, system := range []struct {
		name, title string
		table       *table
		measure     func() ([]string, error)
	}{
		{"quorate", "Quorate, 4 managers", orchestrators, func() ([]string, error) {
			return formatTrace(lab.RunTrace(ctx, o.setupTimeout+o.Duration+o.drainTimeout))
		}},
		{"swarmkit", "SwarmKit v2.1.3, 3 managers", orchestrators, func() ([]string, error) {
			return formatTrace(swarmkit.RunTrace(ctx, trace, swarmkit.Options{
				Directory: directory, Layout: layout, Duration: o.Duration,
				SetupTimeout: o.setupTimeout, DrainTimeout: o.drainTimeout, Concurrency: o.swarmkitConcurrency,
			}))
		}},
		{"quorate-core", "Quorate core, 4 replicas", orderers, func() ([]string, error) { return formatPlan(lab.MeasureCore(ctx, o.Plan)) }},
		{"cometbft", "CometBFT v1.0.1, 4 validators", orderers, func() ([]string, error) {
			return formatPlan(cometbft.Measure(ctx, directory, layout, o.Plan))
		}},
		{"etcd", "etcd v3.7.4, 3 members", orderers, func() ([]string, error) {
			return formatPlan(etcd.Measure(ctx, filepath.Join(filepath.Dir(executable), "etcd"), directory, layout, o.Plan))
		}},
	} {
		if !slices.Contains(o.systems, system.name) || ctx.Err() != nil {
			continue
		}
		log.Print(system.title)
		cells, err := system.measure()
		if err != nil {
			log.Printf("  failed: %v", err)
			failedNames = append(failedNames, system.name)
		}
		system.table.addColumn(system.title, cells, err)
	}
	fmt.Printf("\nOne run on %d cores, %d for each server, over loopback.\n%v%v", len(layout.All), len(layout.Servers[0]), orchestrators, orderers)
	if len(failedNames) > 0 {
		return fmt.Errorf("these systems failed: %v", failedNames)
	}
	return context.Cause(ctx)
}
