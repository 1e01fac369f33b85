package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestWriterRestartsBesideTheRunOfAJobThatWasScaledToZero(t *testing.T) {
	for reporter, expectsRestart := range map[reporter]bool{level5Reporter{t}: false, t: true} {
		s, job := newContainerSimulation(reporter, 1), makeScheduledJob("web", 1)
		job.Task = makeMountingSpec("web", 1, namedText).Task
		database := makeMountingSpec("db", 1, namedText)
		s.deployTogether(database, job)
		s.requireRunJob()
		s.runStep(100)
		require.True(t, s.getSlotTask("web", 1).IsServing())
		s.scaleService("web", 0)
		database.Task.ForceUpdate++
		previousID := s.getSlotTask("db", 1).ID
		require.NoError(t, s.tryDeploy(database))
		for range 10 {
			s.runStep(100)
		}
		next := s.getSlotTask("db", 1)
		require.Equal(t, expectsRestart, next.IsServing() && next.ID != previousID)
		require.True(t, s.getSlotTask("web", 1).IsServing())
	}
}

func TestGlobalTaskDoesNotWaitForAJobThatARestoreHasFailed(t *testing.T) {
	s, job := newRestoreSimulation(t), makeMountingSpec("import", 1, namedText)
	job.Job, job.Restart = true, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
	// No worker has room for the job, so it has no task at the backup.
	job.Task.CpuMillis = 900_000
	s.deployTogether(job, convertToGlobal(makeMountingSpec("agent", 0, namedText)))
	s.requirePendingReason("agent", "still needs a worker")
	s.backup = s.fleet
	s.restoreBackup()
	s.finishRestore()
	s.settleStores()
	require.EqualValues(t, 1, s.getService("import").GetFailedTasks())
	require.Equal(t, s.getService("agent").GetDesiredTasks(), s.getService("agent").GetRunningTasks())
}
