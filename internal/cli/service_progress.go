package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

// observeDeploy follows a service after a change of its spec. before is the service as it was, or nil for a new one.
func (s *session) observeDeploy(name string, before *api.ServiceInfo) observer {
	// A change that replaces no task leaves the state of an earlier rollout in place.
	isEarlierRollback := before.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_ROLLED_BACK
	return s.observeService(name, func(service *api.ServiceInfo) bool {
		isRolledBack := service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLED_BACK
		isEarlierRollback = isEarlierRollback && isRolledBack && service.RolloutMessage == before.RolloutMessage
		return isRolloutPaused(service) || isRolledBack && !isEarlierRollback
	})
}

func (s *session) observeRollback(name string) observer {
	return s.observeService(name, isRolloutPaused)
}

// observeScale follows the replica count alone, whatever becomes of a rollout.
func (s *session) observeScale(name string) observer { return s.observeService(name, nil) }

func (s *session) observeRebalance(name string) observer {
	observe := s.observeScale(name)
	return func(ctx context.Context) (observation, error) {
		current, err := observe(ctx)
		current.stabilityPeriod = stabilityPeriod
		return current, err
	}
}

func isRolloutPaused(service *api.ServiceInfo) bool {
	return service.RolloutState == api.RolloutState_ROLLOUT_STATE_PAUSED || service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED
}

// observeService follows the tasks of a service and, unless hasRolloutFailed is nil, its rollout.
func (s *session) observeService(name string, hasRolloutFailed func(*api.ServiceInfo) bool) observer {
	return func(ctx context.Context) (observation, error) {
		service, err := s.getService(ctx, name)
		if err != nil {
			return observation{}, fmt.Errorf("the progress of service %s cannot be read: %w", name, err)
		}
		if hasRolloutFailed != nil && hasRolloutFailed(service) {
			return observation{}, fmt.Errorf("the rollout of service %s failed: %s", name, describeRollout(service))
		}
		completedCount, err := s.countCompletedSlots(ctx, service)
		return describeProgress(service, completedCount, hasRolloutFailed != nil), err
	}
}

// countCompletedSlots counts the replicas that have exited successfully and are not restarted.
func (s *session) countCompletedSlots(ctx context.Context, service *api.ServiceInfo) (uint32, error) {
	if service.Spec.GetRestart().GetCondition() == api.RestartCondition_RESTART_CONDITION_ANY || service.RunningTasks >= service.DesiredTasks {
		return 0, nil
	}
	result, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: service.Spec.Name})
	if err != nil {
		return 0, err
	}
	newestBySlot := map[uint32]*api.TaskInfo{}
	for _, task := range result.Tasks {
		if task.Id > newestBySlot[task.Slot].GetId() {
			newestBySlot[task.Slot] = task
		}
	}
	var count uint32
	for _, task := range newestBySlot {
		if task.State == api.TaskState_TASK_STATE_COMPLETE {
			count++
		}
	}
	return min(count, service.DesiredTasks-service.RunningTasks), nil
}

func describeProgress(service *api.ServiceInfo, completedCount uint32, followsRollout bool) observation {
	isRolling := followsRollout && (service.RolloutState == api.RolloutState_ROLLOUT_STATE_UPDATING ||
		service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK)
	desired, running := service.DesiredTasks, service.RunningTasks+completedCount
	current := observation{
		description: fmt.Sprintf("%s: %d/%d running", service.Spec.GetName(), service.RunningTasks, desired),
		completed:   running,
		total:       desired,
		hasDeadline: isRolling,
	}
	if followsRollout {
		current.completed = service.UpdatedTasks + completedCount
	}
	current.remaining = uint64(max(desired, running)) - uint64(min(current.completed, desired)) + uint64(service.StoppingTasks)
	current.done = current.remaining == 0 && !isRolling
	if len(service.Spec.GetTask().GetCommand()) > 0 && completedCount < desired {
		current.stabilityPeriod = stabilityPeriod
	}

	if completedCount > 0 {
		current.description += fmt.Sprintf(", %d complete", completedCount)
	}
	if isRolling {
		current.description += fmt.Sprintf(", %d updated (%s)", service.UpdatedTasks, formatEnum(service.RolloutState))
	}
	if service.StoppingTasks > 0 {
		current.description += fmt.Sprintf(", %d stopping", service.StoppingTasks)
	}
	switch {
	case service.StoppingTasks > 0:
		// A task that stops frees capacity, so nothing is blocked yet.
	case service.PendingTasks > 0:
		current.blocker = describePending(service)
	case !isRolling && running < desired && service.LastFailure != "":
		current.blocker = "the newest task failure is: " + service.LastFailure
	}
	return current
}

func (s *session) observeRemoval(name string) observer {
	var initialCount uint32
	return func(ctx context.Context) (observation, error) {
		result, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: name})
		if err != nil && client.GetResultCode(err) != api.ResultCode_RESULT_CODE_NOT_FOUND {
			return observation{}, fmt.Errorf("the tasks of service %s cannot be read: %w", name, err)
		}
		return describeStoppingTasks(name, countLiveTasks(result.GetTasks()), &initialCount), nil
	}
}

// describeStoppingTasks describes the progress of taskCount toward 0 from the highest count so far.
func describeStoppingTasks(name string, taskCount uint32, highestCount *uint32) observation {
	*highestCount = max(*highestCount, taskCount)
	return observation{
		description: fmt.Sprintf("%s: %d tasks remain", name, taskCount),
		completed:   *highestCount - taskCount,
		total:       *highestCount,
		remaining:   uint64(taskCount),
		done:        taskCount == 0,
	}
}

var liveTaskStates = []api.TaskState{
	api.TaskState_TASK_STATE_ASSIGNED, api.TaskState_TASK_STATE_STARTING, api.TaskState_TASK_STATE_RUNNING, api.TaskState_TASK_STATE_STOPPING,
}

// countLiveTasks counts the tasks that have, or may soon have, a process on a worker that is up.
func countLiveTasks(tasks []*api.TaskInfo) (count uint32) {
	for _, task := range tasks {
		if slices.Contains(liveTaskStates, task.State) {
			count++
		}
	}
	return count
}
