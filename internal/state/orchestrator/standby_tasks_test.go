package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// failPreparations returns an edit for runMoves with which worker-1 cannot prepare the tasks for which matches holds.
func failPreparations(matches func(*api.TaskSpec) bool) func(*store.Task, *statepb.TaskStatusUpdate) {
	return func(t *store.Task, statusUpdate *statepb.TaskStatusUpdate) {
		if store.GetWorkerIndex(t.ID) == 1 && matches(t.Template.Spec) {
			*statusUpdate = statepb.TaskStatusUpdate{TaskId: t.ID, Exited: true, ExitCode: -1, Message: "not found"}
		}
	}
}

func TestMoveStopsNoTaskWhoseSharedVolumeItsTargetLacks(t *testing.T) {
	for _, mountText := range []string{networkText, hostPathText + " scope: MOUNT_SCOPE_SHARED"} {
		s, db := newContainerSimulation(t, 2), makeMountingSpec("db", 1, namedText, mountText)
		s.deployOnSource(db)
		taskID := s.getSlotTask("db", 1).ID
		s.beginMove()
		s.runMoves(20, failPreparations(func(task *api.TaskSpec) bool {
			return task.Container.Mounts[1].Source == db.Task.Container.Mounts[1].Source
		}))
		require.Equal(t, "worker worker-1 cannot run service db: not found", s.getDataInstance().MoveFailure)
		require.Equal(t, taskID, s.getSlotTask("db", 1).ID)
	}
}

func TestStandbyTaskBindsTheDirectoryOfASharedVolume(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployOnSource(makeMountingSpec("db", 1, namedText, formatDeviceMount("uploads", "none", "rw,bind", "/srv/uploads")+"scope: MOUNT_SCOPE_SHARED"))
	s.beginMove()
	// The engine checks the source of a bind mount when it creates the container, and that of a volume only at the start.
	s.runMoves(20, failPreparations(func(task *api.TaskSpec) bool { return task.Container.Mounts[1].Source == "/srv/uploads" }))
	require.Equal(t, "worker worker-1 cannot run service db: not found", s.getDataInstance().MoveFailure)
}

func TestStandbyTaskNeitherCreatesNorFillsAUsedSharedVolume(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployOnSource(makeMountingSpec("db", 1, namedText, networkText))
	s.beginMove()
	standby := s.fleet.store.Workers.Get(1).Tasks.Get(0)
	require.EqualValues(t, 0b10, standby.RequiredVolumeMask)
	require.EqualValues(t, 0b10, standby.AdoptedVolumeMask)
	require.True(t, standby.Template.Spec.Container.Mounts[1].NoCopy)
	s.runMoves(20, nil)
	require.Equal(t, "worker-1", s.getSlotWorker("db"))
}

// deployBackupJob adds a job with the image "backup" that reads the volume of newMoveSimulation.
func (s *simulation) deployBackupJob(isScheduled bool, cpuMillis uint32) {
	job := setImage("backup", makeMountingSpec("backup", 1, readerText))
	job.Job, job.Restart, job.Task.CpuMillis = true, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}, cpuMillis
	if isScheduled {
		job.Schedule = &api.JobSchedule{Expression: "@every 24d", Calendar: &api.Calendar{IntervalMs: 24 * 86_400_000}}
	}
	s.requireNoError(s.tryDeploy(job))
	s.runFor(2)
}

func TestMoveNeedsTheImageOfAJobThatWillRunAgain(t *testing.T) {
	for name, test := range map[string]struct{ isScheduled, hasCompleted, expectsMove bool }{
		"scheduled": {isScheduled: true},
		"running":   {},
		"completed": {hasCompleted: true, expectsMove: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newMoveSimulation(t)
			if s.deployBackupJob(test.isScheduled, 100); test.hasCompleted {
				s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.getSlotTask("backup", 1).ID, Exited: true})
			}
			taskID := s.getSlotTask("db", 1).ID
			s.beginMove()
			s.runMoves(20, failPreparations(func(task *api.TaskSpec) bool { return task.Image == "backup" }))
			if test.expectsMove {
				require.Equal(t, "worker-1", s.getSlotWorker("db"))
				return
			}
			require.Equal(t, "worker worker-1 cannot run service backup: not found", s.getDataInstance().MoveFailure)
			require.Equal(t, taskID, s.getSlotTask("db", 1).ID)
		})
	}
}

func TestMoveReservesItsTargetForAScheduledJob(t *testing.T) {
	s := newMoveSimulation(t)
	other := makeDatabaseSpecs(1, 1000)[0]
	s.deployOnSource(other)
	s.deployBackupJob(true, 1500)
	s.stateCapacity(1, 2000, 0)
	s.beginMove()
	require.ErrorContains(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data0", Instance: 1, Worker: "worker-1"}, MoveAuthority{}), "insufficient CPU")

	s.runMoves(20, nil)
	require.Equal(t, "worker-1", s.getSlotWorker("db"))
	require.Equal(t, 1, s.fleet.store.Workers.Get(1).Tasks.Len(), "the move has started no run")
	s.requireNoError(s.runOperation(func(o *Orchestrator) error { return o.RunJob(s.nextCommandID(), &api.RunJob{Name: "backup"}) }))
	s.runFor(2)
	require.Equal(t, "worker-1", s.getSlotWorker("backup"))
}

func TestMoveReportsAFailedPreparationWithSeveralLines(t *testing.T) {
	s := newMoveSimulation(t)
	s.beginMove()
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.getMove().StandbyTaskIds[0], Exited: true, ExitCode: -1, Message: "cannot pull\nmanifest unknown"})
	require.Equal(t, "worker worker-1 cannot run service db: cannot pull manifest unknown", s.getDataInstance().MoveFailure)
}
