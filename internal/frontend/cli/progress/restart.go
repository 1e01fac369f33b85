package progress

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// ObserveRestart follows the replacement of restarted, a task of service, which the last command of the connection has assigned.
func ObserveRestart(restarted *api.TaskInfo, service *api.ServiceSpec) ObserverConstructor {
	return func(conn *app.Connection, name string) Observer {
		query := &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: restarted.Service}
		readNext := watchQuery(conn, query)
		readFresh := func(ctx context.Context) (*api.QueryResult, error) { return conn.Read(ctx, query) }
		observeResult := func(ctx context.Context, readResult func(context.Context) (*api.QueryResult, error)) (observation, error) {
			result, err := readResult(ctx)
			if err != nil {
				return observation{}, fmt.Errorf("the tasks of service %s cannot be read: %w", restarted.Service, err)
			}
			current, err := describeRestart(name, restarted.Id, conn.Applied.Result.GetCommandId(), result.Tasks)
			current.stabilityPeriod, current.showsEveryExit = getStabilityPeriod(service), true
			return current, err
		}
		check := &stabilityCheck{
			conn: conn, serviceName: restarted.Service,
			observeWatch: func(ctx context.Context) (observation, error) { return observeResult(ctx, readNext) },
			observeFresh: func(ctx context.Context) (observation, error) { return observeResult(ctx, readFresh) },
		}
		return check.observeProgress
	}
}

func describeRestart(name string, restartedID uint64, commandID []byte, tasks []*api.TaskInfo) (observation, error) {
	index := slices.IndexFunc(tasks, func(task *api.TaskInfo) bool {
		return task.Id != 0 && task.Id != restartedID && bytes.Equal(task.Cause.GetCommandId(), commandID)
	})
	if index < 0 {
		return observation{}, fmt.Errorf("the replacement of task %s has been stopped or replaced; see `quorate task history`", name)
	}
	replacement := tasks[index]
	if !replacement.Assigned {
		return observation{}, fmt.Errorf("task %d, the replacement of %s, has ended with code %d: %s", replacement.Id, name, replacement.ExitCode, replacement.Message)
	}
	current := observation{
		description: fmt.Sprintf("%s: task %d is %s on %s", name, replacement.Id, apijson.FormatEnum(replacement.State), replacement.Worker),
		total:       1, completed: countTasks(tasks[index:index+1], api.TaskState_TASK_STATE_RUNNING), cause: replacement.Message,
	}
	current.remaining = uint64(1 - current.completed)
	if slices.ContainsFunc(tasks, func(task *api.TaskInfo) bool {
		return task.Id == restartedID && slices.Contains(liveTaskStates, task.State)
	}) {
		current.remaining++
		current.description += fmt.Sprintf(", and task %d has not exited", restartedID)
	}
	current.done = current.remaining == 0
	return current, nil
}
