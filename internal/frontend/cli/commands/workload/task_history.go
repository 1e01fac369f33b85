package workload

import (
	"context"
	"encoding/hex"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

var taskHistoryListing = listing.Definition[*api.TaskInfo]{
	Headers: []any{"ID", "NAME", "NODE", "STARTED", "ENDED", "CAUSE", "REPLACEMENT", "MESSAGE", "COMMAND"},
	GetRow: func(task *api.TaskInfo) []any {
		return []any{
			task.Id, formatTaskName(task.Service, task.Slot), task.Worker, formatTaskTime(task.GetEnd().GetStartedAtMs()), formatTaskTime(task.UpdatedAtMs),
			task.FormatEndCause(), formatReplacement(task), task.Message, hex.EncodeToString(task.GetCause().GetCommandId()),
		}
	},
}

func formatTaskTime(unixMilliseconds int64) string {
	if unixMilliseconds == 0 {
		return "never"
	}
	return time.UnixMilli(unixMilliseconds).Format(time.RFC3339)
}

// NewTaskCommand returns `quorate task`.
func NewTaskCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "history [TASK_ID]",
		Short: "Show when and why tasks ended, and where their replacements went",
		Long: "Show when and why tasks ended, and where their replacements went, newest first.\n" +
			"TASK_ID selects that task and the task that it replaced. Removed services and workers keep their history.",
		Args: cobra.MaximumNArgs(1),
	}
	query, flags := &api.Query{Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY}, command.Flags()
	printer := taskHistoryListing.AddFlags(a, command)
	flags.StringVar(&query.Service, "service", "", "only the tasks of this service")
	flags.Uint32Var(&query.Slot, "slot", 0, "with --service: only the tasks of this slot, the number after the dot in a task's name")
	flags.StringVar(&query.Worker, "node", "", "only the tasks of this worker")
	flags.Uint32VarP(&query.Limit, "limit", "n", api.DefaultPastTaskCount, "largest number of tasks to show")
	timeValue := flagvalue.Type[time.Time]{Name: "time", Parse: func(text string) (time.Time, error) { return flagvalue.ParseSince(text, time.Now()) }}
	timeValue.Bind(flags, "since", "only the tasks that ended at or after a time, or within a duration", func(value time.Time) { query.SinceMs = value.UnixMilli() })
	timeValue.Bind(flags, "until", "only what happened before a time, or more than a duration ago", func(value time.Time) { query.UntilMs = max(1, value.UnixMilli()) })
	command.PreRunE = func(_ *cobra.Command, arguments []string) (err error) {
		if flags.Changed("slot") && (query.Service == "" || query.Slot == 0) {
			return app.NewUsageError("--slot needs --service, and a number from 1; select a task of a global service with --node")
		}
		if query.Limit == 0 {
			return app.NewUsageError("--limit is 0, expected a positive number")
		}
		for _, argument := range arguments {
			if query.TaskId, err = strconv.ParseUint(argument, 10, 64); err != nil || query.TaskId == 0 {
				return app.NewUsageError("%q is not a task ID; select the tasks of a name such as web.3 with --service web --slot 3", argument)
			}
		}
		return nil
	}
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		result, err := conn.Read(ctx, query)
		if client.GetResultCode(err) == api.ResultCode_RESULT_CODE_INVALID {
			return fmt.Errorf("the task history needs feature level 2: %w", err)
		} else if err != nil {
			return err
		}
		if len(result.Tasks) == 0 && query.TaskId != 0 {
			output.PrintLine(a.Stderr, "Warning: the retained history has neither the end of task %d nor a task that it replaced", query.TaskId)
		} else if len(result.Tasks) == 0 {
			output.PrintLine(a.Stderr, "Warning: no task in the retained history matches")
		}
		if err := readStatesOfRemovedTasks(ctx, conn, result.Tasks); err != nil {
			return err
		}
		return printer.PrintItems(result.Tasks)
	})
	return app.NewGroup("task", "Enter and restart tasks, and explain what happened to them",
		command, newTaskExecCommand(a), newTaskCopyCommand(a), newTaskForwardCommand(a), newTaskRestartCommand(a))
}
