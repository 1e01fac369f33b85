package dashboard_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client/schedules"
	"github.com/quorate/quorate/internal/worker/driver/memory"
)

func TestSchedulesAreShownWithTheirLastRuns(t *testing.T) {
	t.Parallel()
	job := newSpec("backup", "postgres:17", 1)
	job.Job, job.Restart = true, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
	job.Schedule = &api.JobSchedule{Expression: "0 2 29 2 *", TimeZone: "Europe/Berlin"}
	require.NoError(t, schedules.Compile(job.Schedule, time.Now()))
	cluster, page := openCluster(t)
	cluster.Apply(newDeployOperation(job))
	page.waitForText("#schedules tbody", "0 2 29 2 * Europe/Berlin")
	page.waitForText("#schedules .badge", "scheduled")

	for index, exitCode := range []int32{0, 1} {
		require.NoError(t, cluster.Client.RunJob(t.Context(), "backup").Err)
		cluster.WaitUntil(func(context.Context) error {
			for _, worker := range cluster.Workers {
				if ids := worker.Driver.ListRunning(); len(ids) > 0 {
					worker.Driver.(*memory.Driver).ExitTask(ids[0], exitCode, markup)
					return nil
				}
			}
			return errors.New("the job has no running task")
		})
		page.waitForText("#schedules tbody", []string{"✓", "✓ ✗"}[index])
	}
	page.waitForText("#warnings", "service backup: last run failed")
	page.saveScreenshot("schedules")

	require.NoError(t, cluster.Client.SuspendJob(t.Context(), "backup").Err)
	page.clickLink("#schedules", "backup")
	page.waitForText("#runs .properties", "suspended")
	page.waitForText("#runs tbody tr", "exited with code 1: "+markup)
	page.waitForText("#runs tbody tr:nth-child(2)", "succeeded")
	page.waitForText("#events", "job.failed")
	page.waitForText("#spec", "schedule.expression")
	require.NotContains(t, page.getText("#spec"), "calendar")
	page.requireNoInjection()
	page.saveScreenshot("runs")
}
