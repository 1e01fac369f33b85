package progress

import (
	"context"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/jobs"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// statusWaitCause explains ServiceInfo.AwaitsStatus. Any other cause may be outdated, or end with the postponed work of another service.
const statusWaitCause = "the managers await the workers' status after an outage or a pause"

// serviceGoal is what a command asked of a service.
type serviceGoal int

const (
	goalDeploy serviceGoal = iota
	goalRollback
	// goalScale concerns the replica count alone, whatever becomes of a rollout.
	goalScale
	goalRebalance
)

func (g serviceGoal) followsRollout() bool { return g == goalDeploy || g == goalRollback }

func (g serviceGoal) isFailedBy(state api.RolloutState) bool {
	switch state {
	case api.RolloutState_ROLLOUT_STATE_PAUSED, api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED:
		return g.followsRollout()
	case api.RolloutState_ROLLOUT_STATE_ROLLED_BACK:
		// A deploy clears the outcome of an earlier rollout, so this one is its own.
		return g == goalDeploy
	default:
		return false
	}
}

// isSupersededBy reports whether current rolls out other tasks than first, the service as the command left it.
// The rollback of a deploy is followed to its end, which isFailedBy reports.
func (g serviceGoal) isSupersededBy(current, first *api.ServiceInfo) bool {
	isOwnRollback := g == goalDeploy && current.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK
	return g.followsRollout() && !isOwnRollback && !jobs.HasSameTasks(current, first)
}

// ObserveDeploy follows the rollout of the service name.
func ObserveDeploy(conn *app.Connection, name string) Observer {
	return observeService(conn, name, goalDeploy, false, 0)
}

// ObserveRollback follows the rollback of the service name.
func ObserveRollback(conn *app.Connection, name string) Observer {
	return observeService(conn, name, goalRollback, false, 0)
}

// ObserveScale follows the replica count of a service. replicasByName holds the counts that the command has set, if any.
func ObserveScale(replicasByName map[string]uint32) ObserverConstructor {
	return func(conn *app.Connection, name string) Observer {
		return observeService(conn, name, goalScale, false, replicasByName[name])
	}
}

// ObserveRebalance follows the rebalancing of the service name.
func ObserveRebalance(conn *app.Connection, name string) Observer {
	return observeService(conn, name, goalRebalance, false, 0)
}

func observeService(conn *app.Connection, name string, goal serviceGoal, isJob bool, requestedCount uint32) Observer {
	// A new revision has no earlier failure. For other goals, one that precedes the first observation proves nothing.
	var earlierFailure string
	var first *api.ServiceInfo
	var isOwnRevision bool
	var job jobs.Tracker
	job.SetRequestedCount(requestedCount)
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name, OmitTasks: true}
	readNext := watchQuery(conn, query)
	readFresh := func(ctx context.Context) (*api.QueryResult, error) { return conn.Read(ctx, query) }
	observeResult := func(ctx context.Context, readResult func(context.Context) (*api.QueryResult, error)) (observation, error) {
		var service *api.ServiceInfo
		result, err := readResult(ctx)
		if err == nil {
			service, err = app.GetOnlyItem(result.Services, "service", name)
		}
		if err != nil {
			return observation{}, fmt.Errorf("the progress of service %s cannot be read: %w", name, err)
		}
		if first == nil {
			if first = service; !goal.followsRollout() {
				earlierFailure = service.LastFailure
			} else if conn.Applied != nil {
				first, isOwnRevision = jobs.FindAppliedRevision(conn.Applied.Result, service)
				job.SetAppliedRevision(first)
			}
		}
		if service.Spec.GetSchedule() != nil && (first.Spec == nil || first.Spec.Schedule != nil) {
			return describeSchedule(service), nil
		}
		// A deploy that changes no task leaves an earlier rollback to finish.
		isEarlierRollback := isOwnRevision && service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLED_BACK &&
			service.Revision == first.Revision
		if goal.followsRollout() && service.RolloutState == api.RolloutState_ROLLOUT_STATE_PAUSED_BY_OPERATOR {
			return observation{}, fmt.Errorf("an operator has paused the rollout of service %s: %s", name, service.RolloutMessage)
		}
		if goal.isFailedBy(service.RolloutState) && !isEarlierRollback {
			return observation{}, fmt.Errorf("the rollout of service %s failed: %s", name, output.DescribeRollout(service))
		}
		if goal.isSupersededBy(service, first) {
			return observation{}, fmt.Errorf("another command has replaced revision %d of service %s by revision %d", first.Revision, name, service.Revision)
		}
		// A simulated task without a command has nothing to complete.
		if (isJob || service.Spec.GetJob()) && service.Spec.GetTask().RunsCode() && goal != goalRebalance {
			return describeJob(&job, service)
		}
		completedCount, err := countCompletedTasks(ctx, conn, service)
		if err != nil {
			return observation{}, err
		}
		current := describeProgress(service, goal, completedCount, earlierFailure)
		if current.done && service.Spec.GetGlobal() && service.DesiredTasks == 0 {
			return awaitFirstScan(ctx, conn, current)
		}
		return current, nil
	}
	check := &stabilityCheck{
		conn: conn, serviceName: name,
		observeWatch: func(ctx context.Context) (observation, error) { return observeResult(ctx, readNext) },
		observeFresh: func(ctx context.Context) (observation, error) { return observeResult(ctx, readFresh) },
	}
	return check.observeProgress
}

func describeProgress(service *api.ServiceInfo, goal serviceGoal, completedCount uint32, earlierFailure string) observation {
	isRolling := goal.followsRollout() && (service.RolloutState == api.RolloutState_ROLLOUT_STATE_UPDATING ||
		service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK)
	desired, running := service.DesiredTasks, service.RunningTasks+completedCount
	current := observation{
		description: fmt.Sprintf("%s: %d/%d running", service.Spec.GetName(), service.RunningTasks, desired),
		completed:   running,
		total:       desired,
		hasDeadline: isRolling,
	}
	if goal.followsRollout() && service.RolloutState == api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION {
		current.description += fmt.Sprintf(", %d updated (awaiting promotion)", service.UpdatedTasks)
		current.warning = fmt.Sprintf("only %d of %d replicas of service %s have revision %d and its secret versions: %s",
			service.UpdatedTasks, desired, service.Spec.GetName(), service.Revision, service.RolloutMessage)
		if service.UpdatedTasks >= desired {
			// UpdatedTasks compares task specs, so it includes the tasks that a change of the placement has yet to move.
			current.warning = fmt.Sprintf("the update of service %s to revision %d awaits its promotion: %s",
				service.Spec.GetName(), service.Revision, service.RolloutMessage)
		}
	} else if goal.followsRollout() {
		current.completed = service.UpdatedTasks + completedCount
	}
	current.remaining = uint64(max(desired+service.ExcessReplicas, running)) - uint64(min(current.completed, desired)) + uint64(service.StoppingTasks)
	if goal.followsRollout() && lacksOnlyEarlierReplicas(service) {
		// The exit of a canary ends this state, through the failure action.
		current.remaining, current.showsEveryExit = uint64(service.StoppingTasks), true
		current.warning += fmt.Sprintf("; %d replicas of the earlier revision have exited", service.RestartingTasks+service.FailedTasks)
	}
	awaitsEvictedWorkers := goal.followsRollout() && service.RolloutState != api.RolloutState_ROLLOUT_STATE_NONE &&
		service.Spec.GetGlobal() && desired == 0 && service.LostTasks > 0
	if awaitsEvictedWorkers {
		current.remaining++
	}
	isRebalancing := goal == goalRebalance && service.Rebalancing
	current.done = current.remaining == 0 && !isRolling && !isRebalancing
	if completedCount < desired {
		if current.stabilityPeriod = getStabilityPeriod(service.Spec); isOneShot(service.Spec) {
			current.warning = fmt.Sprintf("service %s is still running; with the mode replicated-job, the command waits for its exit code",
				service.Spec.GetName())
		}
	}

	if completedCount > 0 {
		current.hasCompletedTasks = true
		current.description += fmt.Sprintf(", %d complete", completedCount)
	}
	if isRolling {
		current.description += fmt.Sprintf(", %d updated (%s)", service.UpdatedTasks, apijson.FormatEnum(service.RolloutState))
	}
	if isRebalancing {
		current.description += ", rebalancing"
	}
	if service.StoppingTasks > 0 {
		current.description += fmt.Sprintf(", %d stopping", service.StoppingTasks)
	}
	if service.ExcessReplicas > 0 {
		current.description += fmt.Sprintf(", %d to remove", service.ExcessReplicas)
	}
	switch {
	case service.AwaitsStatus && !current.done:
		current.cause = statusWaitCause
	case service.StoppingTasks > 0:
		// A task that stops frees capacity, so nothing is blocked yet.
	case service.PendingTasks > 0:
		current.cause, current.isBlocked = output.DescribePending(service), !service.AwaitsStoppingTasks && !service.AwaitsPreemption
	case awaitsEvictedWorkers:
		current.cause, current.isBlocked = "its tasks are on down workers, and no other worker is eligible", true
	case service.Spec.GetGlobal() && desired == 0 && isRolling:
		current.cause, current.isBlocked = output.NoEligibleWorkerMessage, true
	case service.Spec.GetGlobal() && desired == 0:
		current.warning = fmt.Sprintf("service %s has no task, because %s", service.Spec.Name, output.NoEligibleWorkerMessage)
	case running < desired && service.LostTasks > 0 && service.RestartingTasks+service.FailedTasks == 0:
		current.cause = fmt.Sprintf("%d on down workers", service.LostTasks)
	case !isRolling && running < desired && service.LastFailure != "":
		current.cause, current.isBlocked = service.LastFailure, service.LastFailure != earlierFailure
	}
	current.warning = appendLostTaskWarning(current.warning, service.Spec.GetName(), service.LostTasks)
	return current
}

// lacksOnlyEarlierReplicas reports whether all canaries of service run and await their promotion, while other replicas have exited.
func lacksOnlyEarlierReplicas(service *api.ServiceInfo) bool {
	canaryCount := min(service.Spec.GetUpdate().GetCanaries(), max(service.DesiredTasks, 2)-1)
	return service.RolloutState == api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION && service.UpdatedTasks >= max(canaryCount, 1) &&
		service.PendingTasks == 0 && service.RestartingTasks+service.FailedTasks > 0
}

// appendLostTaskWarning extends warning, which may be empty, if lostCount tasks of the service or worker name are on down workers.
func appendLostTaskWarning(warning, name string, lostCount uint32) string {
	if lostCount == 0 {
		return warning
	}
	if warning != "" {
		warning += "; "
	}
	return fmt.Sprintf("%s%s: %d tasks are on down workers, and may run until those reconnect", warning, name, lostCount)
}

// ObserveRemoval follows the tasks of the removed service name until they have stopped.
func ObserveRemoval(conn *app.Connection, name string) Observer {
	var initialCount uint32
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: name}
	if conn.Applied != nil {
		// Below feature level 4 the result has no IDs, and the query selects by name.
		for _, removed := range conn.Applied.Result.GetRemovedServices() {
			if removed.Name == name {
				query.RemovedServiceId = removed.Id
			}
		}
	}
	readNext := watchQuery(conn, query)
	return func(ctx context.Context) (observation, error) {
		result, err := readNext(ctx)
		if err != nil && client.GetResultCode(err) != api.ResultCode_RESULT_CODE_NOT_FOUND {
			return observation{}, fmt.Errorf("the tasks of service %s cannot be read: %w", name, err)
		}
		return describeStoppingTasks(name, result.GetTasks(), &initialCount), nil
	}
}

// describeStoppingTasks describes the progress of the live ones among tasks toward 0 from the highest count so far.
func describeStoppingTasks(name string, tasks []*api.TaskInfo, highestCount *uint32) observation {
	return describeRemainingTasks(name, countTasks(tasks, liveTaskStates...), countTasks(tasks, api.TaskState_TASK_STATE_LOST), highestCount)
}

// describeRemainingTasks is describeStoppingTasks for taskCount live tasks and lostCount on down workers.
func describeRemainingTasks(name string, taskCount, lostCount uint32, highestCount *uint32) observation {
	*highestCount = max(*highestCount, taskCount)
	return observation{
		warning:     appendLostTaskWarning("", name, lostCount),
		description: fmt.Sprintf("%s: %d tasks remain", name, taskCount),
		completed:   *highestCount - taskCount,
		total:       *highestCount,
		remaining:   uint64(taskCount),
		done:        taskCount == 0,
	}
}

// liveTaskStates are those of the tasks that have, or may soon have, a process on a worker that is up.
var liveTaskStates = []api.TaskState{
	api.TaskState_TASK_STATE_ASSIGNED, api.TaskState_TASK_STATE_STARTING, api.TaskState_TASK_STATE_RUNNING, api.TaskState_TASK_STATE_STOPPING,
}

func countTasks(tasks []*api.TaskInfo, states ...api.TaskState) (count uint32) {
	for _, task := range tasks {
		if slices.Contains(states, task.State) {
			count++
		}
	}
	return count
}
