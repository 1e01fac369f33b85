package byzantine_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client/schedules"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/worker/driver/memory"
)

const scheduleInterval = 10 * time.Second

// scheduleObserver completes the tasks of the job "backup", and counts them as the workers' drivers see them.
type scheduleObserver struct {
	*fixture
	otherIDs, startedIDs []uint64
}

// deploySchedule returns 1 s before the first instant of the job.
func (f *fixture) deploySchedule() *scheduleObserver {
	time.Sleep(time.Until(time.Now().Truncate(scheduleInterval).Add(2*scheduleInterval - 5*time.Second)))
	job := &api.ServiceSpec{
		Name: "backup", Job: true, Task: &api.TaskSpec{Image: "backup"}, Schedule: &api.JobSchedule{Expression: "@every 10s"},
		Restart: &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE},
	}
	require.NoError(f.t, schedules.Compile(job.Schedule, time.Now()))
	require.NoError(f.t, f.Client.DeployService(f.t.Context(), job).Err)
	observer := &scheduleObserver{fixture: f}
	_, observer.otherIDs = f.listTasks("")
	time.Sleep(time.Until(time.Now().Truncate(scheduleInterval).Add(scheduleInterval - time.Second)))
	return observer
}

func (o *scheduleObserver) completeTasks(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		for _, worker := range o.Workers {
			for _, id := range worker.Driver.ListRunning() {
				if !slices.Contains(o.otherIDs, id) {
					o.startedIDs = append(o.startedIDs, id)
					worker.Driver.(*memory.Driver).ExitTask(id, 0, "")
				}
			}
		}
	}
}

// requireRuns requires one successful run, with one process, at each of the instants with these indexes.
func (o *scheduleObserver) requireRuns(expectedIndexes ...int64) {
	o.t.Helper()
	var job *api.ServiceInfo
	o.WaitUntil(func(ctx context.Context) (err error) {
		job, err = o.Client.GetService(ctx, "backup")
		return err
	})
	var indexes []int64
	for _, run := range job.JobStatus.Runs {
		require.Equal(o.t, api.JobRunState_JOB_RUN_STATE_SUCCEEDED, run.State, "%v", job.JobStatus)
		indexes = append(indexes, (run.ScheduledAtMs-job.CreatedAtMs)/scheduleInterval.Milliseconds())
	}
	require.Equal(o.t, expectedIndexes, indexes)
	require.Equal(o.t, uint64(len(indexes)), job.JobStatus.GetLastRun().Number)
	require.Len(o.t, o.startedIDs, len(indexes))
}

func TestFaultyManagerRepeatsNoScheduledRun(t *testing.T) {
	t.Parallel()
	for _, name := range []string{byzantine.SkewClock, byzantine.ReplayAssignments, byzantine.Equivocate} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
				observer := startFixture(t, start, 0).deploySchedule()
				observer.setBehavior(byzantine.Behavior{Name: name})
				observer.completeTasks(2*scheduleInterval - time.Second)
				observer.requireRuns(0, 1)
				require.NotEmpty(t, observer.faulty.GetCounts())
			})
		})
	}
}

func TestScheduleRunsOnceForEachInstantThroughCrashesAndAnOutage(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		observer := startFixture(t, start, 1).deploySchedule()
		// The leader stops shortly before, at and shortly after an instant.
		for _, delay := range []time.Duration{750 * time.Millisecond, time.Second, 1250 * time.Millisecond} {
			end := time.Now().Add(scheduleInterval)
			observer.completeTasks(delay)
			leader := observer.Managers[peerpb.GetLeader(observer.Managers[0].GetStatus().View)]
			leader.Stop()
			observer.completeTasks(4 * time.Second)
			leader.Start()
			observer.completeTasks(time.Until(end))
		}
		end := time.Now().Add(4*scheduleInterval - time.Second)
		observer.Managers[0].Stop()
		observer.Managers[1].Stop()
		observer.completeTasks(35 * time.Second)
		observer.Managers[0].Start()
		observer.Managers[1].Start()
		observer.completeTasks(time.Until(end))
		observer.requireRuns(0, 1, 2, 6)
	})
}
