package progress

import (
	"context"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/jobs"
)

// ObserveRun follows the run of the job name that the last command of conn has started.
func ObserveRun(conn *app.Connection, name string) Observer {
	var tracker jobs.Tracker
	tracker.FollowRun(conn.Applied.Result)
	readNext := watchQuery(conn, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name, OmitTasks: true})
	return func(ctx context.Context) (observation, error) {
		var job *api.ServiceInfo
		result, err := readNext(ctx)
		if err == nil {
			job, err = app.GetOnlyItem(result.Services, "service", name)
		}
		if err != nil {
			return observation{}, fmt.Errorf("the progress of job %s cannot be read: %w", name, err)
		}
		current, err := describeJob(&tracker, job)
		if run := client.FindRun(job, conn.Applied.Result); run.GetState() != api.JobRunState_JOB_RUN_STATE_RUNNING && run != nil {
			// The counts of the service are not those of the run. The cluster ends a wait for earlier tasks by itself.
			current = observation{description: fmt.Sprintf("%s: run %d %s", name, run.Number, jobs.FormatRunState(run)), done: current.done, hasDeadline: true}
		}
		return current, err
	}
}

// describeSchedule returns the reached goal of a command that has changed a scheduled job.
func describeSchedule(job *api.ServiceInfo) observation {
	description := job.Spec.GetName() + ": the schedule is suspended"
	if nextMs := job.JobStatus.GetNextRunAtMs(); nextMs != 0 {
		description = job.Spec.GetName() + ": the next run is at " + time.UnixMilli(nextMs).Format(time.RFC3339)
	}
	return observation{description: description, done: true}
}
