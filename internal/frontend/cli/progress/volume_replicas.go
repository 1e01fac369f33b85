package progress

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

// ObserveReplicas returns one observer for each service in replicaNames, which are those of api.VolumeInstanceInfo.Tasks. It follows those
// replicas until they run.
func ObserveReplicas(conn *app.Connection, replicaNames []string) (observers []Observer) {
	slotsByService := map[string][]uint32{}
	for _, name := range replicaNames {
		separator := strings.LastIndex(name, ".")
		// A global task has the name of its worker in place of a slot.
		if slot, err := strconv.ParseUint(name[separator+1:], 10, 32); err == nil && separator > 0 {
			slotsByService[name[:separator]] = append(slotsByService[name[:separator]], uint32(slot))
		}
	}
	for _, service := range slices.Sorted(maps.Keys(slotsByService)) {
		slots := slices.Compact(slices.Sorted(slices.Values(slotsByService[service])))
		readNext := watchQuery(conn, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: service})
		observers = append(observers, func(ctx context.Context) (observation, error) {
			result, err := readNext(ctx)
			if err != nil && client.GetResultCode(err) != api.ResultCode_RESULT_CODE_NOT_FOUND {
				return observation{}, fmt.Errorf("the tasks of service %s cannot be read: %w", service, err)
			}
			return describeReplicas(service, slots, result.GetTasks())
		})
	}
	return observers
}

// describeReplicas leaves out each of slots that has completed or has been removed.
func describeReplicas(service string, slots []uint32, tasks []*api.TaskInfo) (observation, error) {
	current := observation{stabilityPeriod: stabilityPeriod}
	for _, slot := range slots {
		var next, ended *api.TaskInfo
		for _, task := range tasks {
			switch {
			case task.Slot != slot:
			case task.Assigned || task.State == api.TaskState_TASK_STATE_PENDING:
				if next == nil || task.State == api.TaskState_TASK_STATE_RUNNING {
					next = task
				}
			case task.Id > ended.GetId():
				ended = task
			}
		}
		switch {
		case next.GetState() == api.TaskState_TASK_STATE_RUNNING:
			current.total, current.completed = current.total+1, current.completed+1
		case next != nil:
			current.total, current.cause = current.total+1, cmp.Or(current.cause, next.Message)
			current.isBlocked = current.isBlocked || next.Id == 0 && next.Cause.GetKind() == api.CauseKind_CAUSE_KIND_TASK_EXIT
		case ended.GetState() == api.TaskState_TASK_STATE_FAILED:
			return observation{}, fmt.Errorf("the last task of %s.%d has failed on worker %s: %s", service, slot, ended.Worker, ended.Message)
		}
	}
	current.description = fmt.Sprintf("%s: %d/%d replicas of the volumes running", service, current.completed, current.total)
	current.remaining = uint64(current.total - current.completed)
	current.done = current.remaining == 0
	return current, nil
}
