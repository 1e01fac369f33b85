package workload

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/samber/lo"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// clearScreen also moves the cursor to the top left.
const clearScreen = "\x1b[H\x1b[2J"

func newServiceStatsCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "stats SERVICE",
		Short: "Show the CPU, memory and network use of a service's tasks",
		Long: "Show the CPU, memory and network use of a service's tasks, every 2 s. 100% is one CPU.\n" +
			"Workers sign the figures and encrypt them to this process, so no manager can read or forge them.",
		Args: cobra.ExactArgs(1),
	}
	printsOnce := command.Flags().Bool("no-stream", false, "print one table and exit")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		file, isFile := a.Stdout.(*os.File)
		redraws := !*printsOnce && !a.UseJSON && isFile && term.IsTerminal(int(file.Fd()))
		for stats, err := range conn.Client.WatchStats(ctx, names[0]) {
			if err != nil {
				return lo.Ternary(!*printsOnce && ctx.Err() != nil, nil, err)
			}
			if redraws {
				fmt.Fprint(a.Stdout, clearScreen)
			}
			if err := printStats(a, stats); err != nil {
				return err
			}
			if *printsOnce {
				return checkStatsComplete(a, stats)
			}
		}
		return nil
	})
	return command
}

func checkStatsComplete(a *app.App, stats []client.TaskStats) error {
	if failureCount := lo.CountBy(stats, func(task client.TaskStats) bool { return task.Err != nil }); failureCount > 0 {
		a.Printed = true
		return fmt.Errorf("%d of %d tasks have no statistics", failureCount, len(stats))
	}
	return nil
}

func printStats(a *app.App, stats []client.TaskStats) error {
	if a.UseJSON {
		return apijson.Write(a.Stdout, lists.Map(stats, describeStats), false)
	}
	table := output.NewTable("ID", "NAME", "NODE", "CPU %", "MEM USAGE / LIMIT", "NET I/O", "PIDS", "ERROR")
	for _, task := range stats {
		cpu, memory, traffic := task.FormatUsage()
		processes, failure := fmt.Sprint(task.Usage.GetProcessCount()), ""
		if task.Err != nil {
			processes, failure = "-", task.Err.Error()
		}
		table.AddRow(task.Task.Id, formatTaskName(task.Task.Service, task.Task.Slot), task.Task.Worker,
			cmp.Or(cpu, "-"), cmp.Or(memory, "-"), cmp.Or(traffic, "-"), processes, failure)
	}
	return table.Write(a.Stdout)
}

func describeStats(task client.TaskStats) any {
	document := output.Object{"service": task.Task.Service, "slot": task.Task.Slot, "task_id": task.Task.Id, "worker": task.Task.Worker}
	if task.Err != nil {
		document["error"] = task.Err.Error()
		return document
	}
	document["usage"] = task.Usage
	if task.CPUs != nil {
		document["cpus"] = *task.CPUs
	}
	return document
}
