package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The old cluster may have continued any job that was unfinished in its backup. A restored cluster therefore starts no task for
// that work. A replica without a task fails at the restore, and a task for which store.IsRestoredJobTask holds is the last of its slot.
// A global job without a schedule is never finished in that sense, because each further worker adds a replica.

const restoredJobFailure = "the replica had no task in the backup, and the old cluster may have run it since; `quorate job run` runs the job again"

const restoredRolloutFailure = "the cluster has been restored, and the old one may have continued the job"

const unprovenCompletionMessage = "the task is from the backup, and its worker does not confirm that it exited before a stop signal"

// restoreCause is shared by all slots that a restore ends, and never modified.
var restoreCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_CONTINUATION}

// failJobsAtRestore runs once, before the first block of a restored cluster, and so has no budget.
func (o *Orchestrator) failJobsAtRestore() {
	var indexes []uint32
	for index, s := range o.store.Services.Ascend(0) {
		if !s.Removed && o.store.IsJob(s) && (hasUnfinishedWork(s) || s.IsGlobal() && !s.IsScheduled() && !o.store.IsBelowLevel6()) {
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		s := o.store.EditService(index)
		// The old cluster may have admitted any worker since, so toggleGlobalSlot fails the slots that are added later.
		if s.HasRestoredWork = s.IsGlobal() && !o.store.IsBelowLevel6(); !hasUnfinishedWork(s) {
			continue
		}
		if s.GetRunState() == api.JobRunState_JOB_RUN_STATE_WAITING {
			// The run gets its slots now, so that it fails in the same way as one that had started.
			for index, sl := s.Slots.Seek(0); sl != nil; index, sl = s.Slots.Seek(0) {
				o.tasks.removeSlot(s, index+1, restoreCause, api.EndReason_END_REASON_RUN_ENDED)
			}
			s.Resizes = nil
			o.startRun(s)
		}
		if s.Rollout.IsActive() {
			o.rollouts.failRollout(s, restoredRolloutFailure, nil)
		}
		for index, sl := s.Slots.Seek(0); sl != nil; index, sl = s.Slots.Seek(index + 1) {
			if sl = s.GetSlot(index + 1); sl.Phase != store.PhaseFinished && (sl.TaskID == 0 || o.store.FindTask(sl.TaskID).Held) {
				o.tasks.stopTask(sl.TaskID, restoreCause, api.EndReason_END_REASON_RUN_ENDED)
				o.tasks.stopTask(sl.PredecessorID, restoreCause, api.EndReason_END_REASON_RUN_ENDED)
				o.tasks.failRestoredSlot(s, index+1, sl.Revision)
			}
		}
		o.failMissingReplicas(s)
		o.store.Queues.Enqueue(s)
	}
}

// isPausedByRestore reports whether failJobsAtRestore has paused the rollout of s. Only a command for s itself may resume that.
func (o *Orchestrator) isPausedByRestore(s *store.Service) bool {
	isRestoreMessage := s.Rollout.Message == "update paused: "+restoredRolloutFailure || s.Rollout.Message == "rollback paused: "+restoredRolloutFailure
	return !o.store.IsBelowLevel6() && s.Rollout.IsPaused() && isRestoreMessage
}

// hasUnfinishedWork reports whether the job s can start a task without another command or instant of its schedule.
func hasUnfinishedWork(s *store.Service) bool {
	if s.IsScheduled() {
		return s.Job.Status.GetLastRun().IsActive()
	}
	return !s.HasOnlyFinishedSlots() || s.IsBetweenRuns() || s.Rollout.IsActive() && s.Rollout.Stage != store.StageMonitoring
}

func (o *Orchestrator) failMissingReplicas(s *store.Service) {
	revision := s.GetNewSlotRevision(o.store).Number
	if s.IsGlobal() {
		for index, w := range o.store.Workers.Ascend(0) {
			// A worker that was down in the backup may have returned to the old cluster.
			if s.GetSlot(index+1) == nil && admitsWorker(s, w) && w.Availability == api.Availability_AVAILABILITY_ACTIVE {
				o.tasks.failRestoredSlot(s, index+1, revision)
			}
		}
		return
	}
	for s.GetMissingCount() > 0 {
		o.tasks.failRestoredSlot(s, o.volumes.selectNewSlot(s), revision)
	}
	if s.Resizes = nil; s.Slots.Len() > int(s.GetSlotTarget()) {
		s.Resizes = []store.Resize{{Cause: restoreCause, Target: s.GetSlotTarget()}}
	}
}

func (c *taskController) failRestoredSlot(s *store.Service, number uint32, revision uint64) {
	s.LastFailure = restoredJobFailure
	c.store.WriteSlot(s, number, c.makeFinishedSlot(restoreCause, revision, true))
}

// failUnprovenCompletion returns exit, which is that of the assigned task t, or a failure if its exit code 0 may be due to a stop.
func (o *Orchestrator) failUnprovenCompletion(t *store.Task, exit *statepb.TaskStatusUpdate) *statepb.TaskStatusUpdate {
	if exit.GetExitCode() != 0 || exit.GetCompleted() || !o.store.NeedsProofOfCompletion(t) {
		return exit
	}
	failure := exit.CloneVT()
	failure.ExitCode, failure.Message = interruptedExitCode, unprovenCompletionMessage
	return failure
}
