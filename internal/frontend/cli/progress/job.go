package progress

import (
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/jobs"
)

// ObserveJob is ObserveDeploy for a service that is known to be a job, which feature level 2 does not store.
func ObserveJob(conn *app.Connection, name string) Observer {
	return observeService(conn, name, goalDeploy, true, 0)
}

// describeJob returns the progress of a job toward the completion of all its replicas, or its failure.
func describeJob(tracker *jobs.Tracker, job *api.ServiceInfo) (observation, error) {
	state, err := tracker.UpdateState(time.Now(), job)
	current := observation{
		description: fmt.Sprintf("%s: %d/%d complete", job.Spec.GetName(), job.CompletedTasks, job.DesiredTasks),
		completed:   job.CompletedTasks,
		total:       job.DesiredTasks,
		remaining:   uint64(job.DesiredTasks - min(job.CompletedTasks, job.DesiredTasks)),
		done:        state == jobs.StateComplete,
		warning:     appendLostTaskWarning("", job.Spec.GetName(), job.LostTasks),
		isJobActive: state == jobs.StateRunning && job.Spec.GetTask().IsContainer(),
		retryError:  tracker.FindRetryError(time.Now()),
		hasDeadline: job.RolloutState == api.RolloutState_ROLLOUT_STATE_UPDATING,
	}
	if current.done && job.DesiredTasks == 0 && job.Spec.GetSchedule() == nil && current.warning == "" {
		current.warning = fmt.Sprintf("job %s has 0 replicas, so it does not run: `quorate service scale %[1]s=1` adds one, "+
			"and if that replica has finished before, `quorate job run %[1]s` then runs it again", job.Spec.GetName())
	}
	if job.RunningTasks > 0 {
		current.description += fmt.Sprintf(", %d running", job.RunningTasks)
	}
	switch {
	case job.AwaitsStatus && !current.done:
		current.cause = statusWaitCause
	case job.RestartingTasks > 0:
		current.cause = "restarting after " + job.LastFailure
	case state == jobs.StateRunning && !current.isJobActive:
		current.cause = jobs.SimulatedTaskCause
	case state != jobs.StatePending:
	case job.PendingTasks > 0:
		current.cause, current.isBlocked = output.DescribePending(job), !job.AwaitsStoppingTasks && !job.AwaitsPreemption
	case job.DesiredTasks == 0:
		current.cause, current.isBlocked = output.NoEligibleWorkerMessage, true
	case job.LostTasks > 0:
		current.cause = fmt.Sprintf("%d on down workers", job.LostTasks)
	}
	return current, err
}
