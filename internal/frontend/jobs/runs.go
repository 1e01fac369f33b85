package jobs

import (
	"fmt"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// FollowRun makes t follow the run that the RunJob command with result has started, instead of a deploy.
func (t *Tracker) FollowRun(result *api.Result) { t.runCommand = result }

// getRunState is UpdateState after FollowRun. The cluster decides the outcome of a run.
func (t *Tracker) getRunState(job *api.ServiceInfo) (State, error) {
	switch run, name := client.FindRun(job, t.runCommand), job.Spec.GetName(); {
	case run == nil:
		return StatePending, fmt.Errorf("job %s no longer has the run, because it was removed or has had later runs", name)
	case run.HasFailed():
		return StateFailed, fmt.Errorf("run %d of job %s failed: %s", run.Number, name, run.Message)
	case !run.IsActive():
		return StateComplete, nil
	case run.State == api.JobRunState_JOB_RUN_STATE_WAITING:
		return StateStarting, nil
	}
	return getActiveState(job), nil
}

// FormatRunState returns the state of run in lowercase words.
func FormatRunState(run *api.JobRun) string {
	return strings.ReplaceAll(apijson.FormatEnum(run.GetState()), "_", " ")
}

// FormatSchedule returns the expression of schedule, which may be nil, with its time zone if it states one.
func FormatSchedule(schedule *api.JobSchedule) string {
	return strings.TrimSpace(schedule.GetExpression() + " " + schedule.GetTimeZone())
}

// IsIdle reports whether service is a scheduled job without an active run. It then has no replicas to count.
func IsIdle(service *api.ServiceInfo) bool {
	return service.GetSpec().GetSchedule() != nil && !service.GetJobStatus().GetLastRun().IsActive()
}

// DescribeLastFailure returns the outcome of the newest run of service that has ended, or "" unless that has failed.
func DescribeLastFailure(service *api.ServiceInfo) string {
	if run := service.GetJobStatus().GetLastEndedRun(); run.HasFailed() && service.GetSpec().GetSchedule() != nil {
		return fmt.Sprintf("run %d failed: %s", run.Number, run.Message)
	}
	return ""
}
