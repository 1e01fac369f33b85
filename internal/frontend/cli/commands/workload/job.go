package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
	"github.com/quorate/quorate/internal/frontend/jobs"
)

// NewJobCommand returns `quorate job`.
func NewJobCommand(a *app.App) *cobra.Command {
	return app.NewGroup("job", "Run jobs, and manage their schedules",
		listing.NewListCommand(a, "List jobs with their next and last runs", api.QueryKind_QUERY_KIND_SERVICES, selectJobs, jobListing),
		newJobRunCommand(a),
		newScheduleCommand(a, "suspend", "Make a job's schedule start no run", func(name string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_SuspendJob{SuspendJob: &api.SuspendJob{Name: name}}}
		}),
		newScheduleCommand(a, "resume", "Continue a suspended schedule at its next instant", func(name string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_ResumeJob{ResumeJob: &api.ResumeJob{Name: name}}}
		}),
	)
}

func newJobRunCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "run SERVICE", Short: "Run a job now, and wait for its outcome", Args: cobra.ExactArgs(1)}
	wait := progress.AddFlags(command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		operation := &api.Operation{Kind: &api.Operation_RunJob{RunJob: &api.RunJob{Name: names[0]}}}
		return controlRollout(ctx, conn, wait, names[0], operation, progress.ObserveRun)
	})
	return command
}

func newScheduleCommand(a *app.App, verb, summary string, makeOperation func(name string) *api.Operation) *cobra.Command {
	return &cobra.Command{
		Use: verb + " SERVICE", Short: summary, Args: cobra.ExactArgs(1),
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
			return controlRollout(ctx, conn, &progress.Options{Detach: true}, names[0], makeOperation(names[0]), progress.ObserveDeploy)
		}),
	}
}

func selectJobs(result *api.QueryResult) []*api.ServiceInfo {
	return slices.DeleteFunc(result.Services, func(service *api.ServiceInfo) bool { return !service.GetSpec().GetJob() })
}

var jobListing = listing.Definition[*api.ServiceInfo]{
	Headers: []any{"NAME", "SCHEDULE", "NEXT RUN", "LAST RUN", "LAST SUCCESS", "SKIPPED", "STATUS"},
	GetRow: func(job *api.ServiceInfo) []any {
		status := job.GetJobStatus()
		var nextRun, lastRun, lastSuccess string
		if status.GetIsSuspended() {
			nextRun = "suspended"
		} else if status.GetNextRunAtMs() != 0 {
			nextRun = time.UnixMilli(status.NextRunAtMs).Format(time.RFC3339)
		}
		if run := status.GetLastRun(); run != nil {
			if lastRun = fmt.Sprintf("#%d %s", run.Number, jobs.FormatRunState(run)); max(run.StartedAtMs, run.EndedAtMs) != 0 {
				lastRun += " " + output.FormatAge(max(run.StartedAtMs, run.EndedAtMs))
			}
		}
		if status.GetLastSuccessAtMs() != 0 {
			lastSuccess = output.FormatAge(status.LastSuccessAtMs)
		}
		return []any{
			getServiceName(job), jobs.FormatSchedule(job.GetSpec().GetSchedule()), nextRun, lastRun, lastSuccess, status.GetSkippedCount(),
			strings.Join(listServiceConditions(job), "; "),
		}
	},
	Filters: map[string]listing.FilterKey[*api.ServiceInfo]{
		"name": serviceListing.Filters["name"], "stack": serviceListing.Filters["stack"], "label": serviceListing.Filters["label"],
	},
}
