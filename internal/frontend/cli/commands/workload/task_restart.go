package workload

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
)

func newTaskRestartCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use: "restart TASK", Short: "Replace one task by another of the same revision",
		Long: "Replace one task by another of the same revision. TASK is SERVICE.SLOT or a task ID.\n" +
			"As in a drain, the replacement starts first if the service allows that and a worker has room.",
	}
	wait := progress.AddFlags(command)
	var reference *api.TaskReference
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) (err error) {
		reference, err = parseTaskArgument(arguments[0])
		return err
	})
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
		result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: reference.Service})
		if err != nil {
			return err
		}
		task, err := selectAssignedTask(result.Tasks, reference, arguments[0])
		if err != nil {
			return err
		}
		service, err := conn.GetService(ctx, task.Service)
		if err != nil {
			return err
		}
		operation := &api.Operation{Kind: &api.Operation_RestartTask{RestartTask: &api.RestartTask{Service: task.Service, TaskId: task.Id}}}
		return controlRollout(ctx, conn, wait, arguments[0], operation, progress.ObserveRestart(task, service.Spec))
	})
	return command
}

// selectAssignedTask returns the one of tasks that reference names. The command carries its ID, so that a delayed command
// cannot restart a later task of the slot.
func selectAssignedTask(tasks []*api.TaskInfo, reference *api.TaskReference, name string) (*api.TaskInfo, error) {
	for _, task := range tasks {
		switch {
		case !task.Assigned:
		case task.Id == reference.Id, reference.Slot != 0 && task.Slot == reference.Slot:
			return task, nil
		case reference.Id == 0 && task.Slot == 0:
			return nil, app.NewUsageError("service %q is global, so name the task by the ID that `quorate service ps` shows", task.Service)
		}
	}
	return nil, &client.RejectedError{
		Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: fmt.Sprintf("task %q does not exist, or has ended; `quorate service ps` lists the tasks", name),
	}
}
