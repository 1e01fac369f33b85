package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/jobs"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// jobError says that a command has applied, and that its job has not completed.
type jobError struct {
	// document is the body of the response.
	document apijson.Object
	cause    error
}

func (e *jobError) Error() string { return e.cause.Error() }

// jobWait is the applied command that has started the job name: a deploy or, with isRun, an api.RunJob.
type jobWait struct {
	name   string
	result *api.Result
	isRun  bool
	// startedAtMs is the start of the run, once followJob has read it. The job still lists the exits of earlier runs.
	startedAtMs int64
}

// waitForJob adds the member job to the document of an applied command. Only the caller bounds the run time of a job.
func (g *gateway) waitForJob(request *http.Request, wait jobWait, document apijson.Object) (any, error) {
	state, err := g.followJob(request.Context(), &wait)
	job := apijson.Object{"state": state}
	document["job"] = job
	if err == nil {
		return document, nil
	}
	if _, isRetrying := errors.AsType[*jobs.RetryError](err); isRetrying || state == jobs.StateFailed {
		if task := g.findFailedTask(request.Context(), wait.name); task != nil && task.UpdatedAtMs >= wait.startedAtMs {
			job["task_id"], job["exit_code"], job["cause"] = apijson.TaskID(task.Id), task.ExitCode, task.Message
		}
	}
	document["error"] = err.Error()
	return nil, &jobError{document: document, cause: err}
}

// followJob returns the job's last known state, and an error unless that is jobs.StateComplete.
func (g *gateway) followJob(ctx context.Context, wait *jobWait) (jobs.State, error) {
	name, result := wait.name, wait.result
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	updates := g.Client.Watch(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name, OmitTasks: true}, result.GetHeight())
	var tracker jobs.Tracker
	if wait.isRun {
		tracker.FollowRun(result)
	}
	var first *api.ServiceInfo
	var latest client.Update
	state, activeAt := jobs.StatePending, time.Now()
	for {
		select {
		case latest = <-updates:
		case <-time.After(jobEvaluationInterval):
		}
		if ctx.Err() != nil {
			return state, ctx.Err()
		}
		if len(latest.Result.GetServices()) != 1 {
			// The watch outlasts a short outage of the managers.
			_, isRejected := errors.AsType[*client.RejectedError](latest.Err)
			if isRejected || time.Since(activeAt) >= g.Timeout {
				return state, fmt.Errorf("the progress of job %s cannot be read: %w", name, cmp.Or(latest.Err, client.ErrRefused))
			}
			continue
		}
		job := latest.Result.Services[0]
		wait.startedAtMs = client.FindRun(job, result).GetStartedAtMs()
		if first == nil {
			first, _ = jobs.FindAppliedRevision(result, job)
			tracker.SetAppliedRevision(first)
		}
		switch job.RolloutState {
		case api.RolloutState_ROLLOUT_STATE_PAUSED, api.RolloutState_ROLLOUT_STATE_ROLLING_BACK,
			api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED, api.RolloutState_ROLLOUT_STATE_ROLLED_BACK:
			return jobs.StateFailed, fmt.Errorf("the rollout of job %s failed: %s", name, job.RolloutMessage)
		case api.RolloutState_ROLLOUT_STATE_PAUSED_BY_OPERATOR:
			return state, fmt.Errorf("an operator has paused the rollout of job %s: %s", name, job.RolloutMessage)
		}
		if !wait.isRun && !jobs.HasSameTasks(job, first) {
			return state, fmt.Errorf("another command has replaced revision %d of job %s", first.Revision, name)
		}
		var err error
		state, err = tracker.UpdateState(time.Now(), job)
		switch retryError := tracker.FindRetryError(time.Now()); {
		case err != nil || state == jobs.StateComplete:
			return state, err
		case retryError != nil && retryError.Duration >= g.Timeout:
			return state, retryError
		case state != jobs.StatePending && job.Spec.GetTask().IsContainer():
			activeAt = time.Now()
		case time.Since(activeAt) < g.Timeout:
		case state != jobs.StatePending:
			return state, fmt.Errorf("job %s has not ended in %v: %s", name, g.Timeout, jobs.SimulatedTaskCause)
		default:
			return state, fmt.Errorf("job %s has had no task for %v: %s", name, g.Timeout, cmp.Or(job.PendingReason, "no worker is available"))
		}
	}
}

// findFailedTask returns the task of a job that has failed last, or nil if that cannot be read.
func (g *gateway) findFailedTask(ctx context.Context, name string) (newest *api.TaskInfo) {
	ctx, cancel := context.WithTimeout(ctx, g.Timeout)
	defer cancel()
	// Without this read, the response still has the exit code in the text of its error.
	result, _, _ := g.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: name})
	for _, task := range result.GetTasks() {
		if task.State == api.TaskState_TASK_STATE_FAILED && task.UpdatedAtMs >= newest.GetUpdatedAtMs() {
			newest = task
		}
	}
	return newest
}

func describeJobSchema() apijson.Object {
	states := []jobs.State{jobs.StatePending, jobs.StateStarting, jobs.StateRunning, jobs.StateComplete, jobs.StateFailed}
	return describeObject(apijson.Object{
		"state":     apijson.Object{"type": "string", "enum": states},
		"task_id":   apijson.DescribeTaskID(),
		"exit_code": apijson.Object{"type": "integer"},
		"cause":     stringSchema,
	}, "state")
}
