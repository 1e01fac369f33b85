package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/table"
)

// A scheduled job has slots only during a run. Its Replicas count towards quotas and volume rules at all times, and a run
// fixes its own count when it starts. A job without a schedule keeps its finished slots until RunJob deletes them.

// MaxJobRuns is the number of runs that a job keeps.
const MaxJobRuns = 5

// unknownRestoreTime is jobIndex.RestoredAtMs until three managers of the restored cluster have reported.
const unknownRestoreTime = -1

// jobIndex orders the jobs by the cluster time at which they need a turn.
type jobIndex struct {
	// RestoredAtMs is FleetRecord.restored_at_ms.
	RestoredAtMs int64
	// due is derived. Its key is the time, followed by the service index. It omits the services in the backlog.
	due table.Map[uint64, struct{}]
}

func (j *jobIndex) fork() jobIndex { return jobIndex{RestoredAtMs: j.RestoredAtMs, due: j.due.Fork()} }

// RecordRestore makes the schedules skip all instants before the restored cluster has a time. The old cluster may have run them.
func (st *Store) RecordRestore() {
	if !st.IsBelowLevel5() {
		st.Jobs.RestoredAtMs = unknownRestoreTime
	}
}

// RecordTimeAfterRestore follows the start of each block once three managers of this cluster have reported. With only two
// reports, a faulty manager can choose any cluster time between that of the backup and the present.
func (st *Store) RecordTimeAfterRestore() {
	if st.IsRestoreTimeUnknown() {
		st.Jobs.RestoredAtMs = st.TimeMs
	}
}

// IsRestoreTimeUnknown reports whether cluster time may still be earlier than the restore of the cluster.
func (st *Store) IsRestoreTimeUnknown() bool { return st.Jobs.RestoredAtMs == unknownRestoreTime }

// IsRestoredJobTask reports whether t is a task of a job that the old cluster of a restore has created. That cluster may have
// run t to its end, and its successors too.
func (st *Store) IsRestoredJobTask(t *Task) bool { return st.isFromBackup(t.ID) && st.IsJobTask(t) }

// isFromBackup reports whether taskID precedes the newest restore, whose ID is the task sequence at which the restored cluster began.
func (st *Store) isFromBackup(taskID uint64) bool {
	return GetTaskSequence(taskID) < st.Catalog.lastRestoreID
}

// FindDueJob returns the job that has needed a turn for the longest time, if it needs one by timeMs.
func (st *Store) FindDueJob(timeMs int64) (serviceIndex uint32, found bool) {
	key, _, found := st.Jobs.due.Min()
	return GetServiceIndex(key), found && int64(key>>ServiceIndexBits) <= timeMs && !st.IsRestoreTimeUnknown()
}

// IndexJob updates the entry of s in the index of jobs. Every block does that for the services that it has written, so no
// change of a slot or a task needs to know that a run waits for it.
func (st *Store) IndexJob(s *Service) {
	var dueAtMs int64
	switch {
	case s.Job == nil || s.QueuePosition != 0:
	case s.IsRunFinished() || s.IsRunUnblocked():
		dueAtMs = 1
	case s.Job.StartDeadlineAtMs != 0:
		dueAtMs = min(s.Job.StartDeadlineAtMs+1, cmp.Or(s.Job.Status.NextRunAtMs, math.MaxInt64))
	default:
		dueAtMs = s.Job.Status.NextRunAtMs
	}
	if dueAtMs == s.jobDueAtMs {
		return
	}
	if s.jobDueAtMs != 0 {
		st.Jobs.due.Delete(uint64(s.jobDueAtMs)<<ServiceIndexBits | uint64(s.GetIndex()))
	}
	if s.jobDueAtMs = dueAtMs; dueAtMs != 0 {
		st.Jobs.due.Set(uint64(dueAtMs)<<ServiceIndexBits|uint64(s.GetIndex()), struct{}{})
	}
}

// IsScheduled reports whether s is a job with a schedule, and has not been removed.
func (s *Service) IsScheduled() bool { return s.Job != nil && s.Config.Spec.GetSchedule() != nil }

// GetRunRevision returns the revision whose placement admits the workers of a job's tasks, and of a global service's slots. That
// is the current one, unless a deploy has replaced the revision of a scheduled run.
func (c *ServiceConfig) GetRunRevision() *ParsedRevision {
	return cmp.Or(c.runRevision, c.ParsedRevision)
}

// deriveRunRevision restricts the revision of a scheduled run to the workers that the current constraints admit too.
func (st *Store) deriveRunRevision(c *ServiceConfig) {
	if c.runRevision = nil; st.IsBelowLevel6() || c.Spec.GetSchedule() == nil || len(c.Retained) == 0 {
		return
	}
	run := *c.Retained[0]
	ownConstraints := run.Placement.Constraints[:len(run.Placement.Constraints)-run.addedConstraintCount]
	run.Placement.Constraints, run.addedConstraintCount = slices.Concat(ownConstraints, c.ListStatedConstraints()), c.statedConstraintCount
	c.runRevision, c.Retained = &run, slices.Concat([]*ParsedRevision{&run}, c.Retained[1:])
}

// MigrateLevel5Runs follows every raise. It derives what the load of a snapshot would derive at the new level.
func (st *Store) MigrateLevel5Runs() {
	var indexes []uint32
	for index, s := range st.Services.Ascend(0) {
		if !st.IsBelowLevel6() && s.Config.Spec.GetSchedule() != nil && len(s.Config.Retained) > 0 && s.Config.runRevision == nil {
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		s := st.EditService(index)
		st.SetConfig(s, new(*s.Config))
		st.Queues.Enqueue(s)
	}
}

// GetRunState returns the state of the newest run of s, if it has one.
func (s *Service) GetRunState() api.JobRunState { return s.Job.GetStatus().GetLastRun().GetState() }

// HasFixedSlotTarget reports whether a change of s.Replicas takes effect only when the next run starts.
func (s *Service) HasFixedSlotTarget() bool {
	return s.Job != nil && (s.IsScheduled() || s.GetRunState() == api.JobRunState_JOB_RUN_STATE_WAITING)
}

// IsBetweenRuns reports whether s is a job that must have no slots.
func (s *Service) IsBetweenRuns() bool {
	return s.HasFixedSlotTarget() && s.GetRunState() != api.JobRunState_JOB_RUN_STATE_RUNNING
}

// GetSlotTarget returns the number of slots that the replicated service s should have.
func (s *Service) GetSlotTarget() uint32 {
	if s.HasFixedSlotTarget() {
		return s.Job.Replicas
	}
	return s.Replicas
}

// HasOnlyFinishedSlots reports whether every replica of s has completed, or has failed for good.
func (s *Service) HasOnlyFinishedSlots() bool {
	hasAllSlots := s.Scan.Cause == nil
	if !s.IsGlobal() {
		hasAllSlots = s.Slots.Len() == int(s.GetSlotTarget())
	}
	return hasAllSlots && s.PhaseCounts[PhaseFinished] == s.GetDesiredCount()
}

// IsRunFinished reports whether s has a running run whose outcome is known. A rollout may start finished slots again.
func (s *Service) IsRunFinished() bool {
	return s.GetRunState() == api.JobRunState_JOB_RUN_STATE_RUNNING && s.HasOnlyFinishedSlots() && !s.Rollout.IsActive()
}

// IsRunUnblocked reports whether s has a waiting run, and no earlier task whose exit a worker could still confirm.
func (s *Service) IsRunUnblocked() bool {
	return s.GetRunState() == api.JobRunState_JOB_RUN_STATE_WAITING && s.Slots.Len() == 0 && s.Tasks.Stopping == s.Tasks.LostStopping
}

// CheckJob checks the job record and the schedules of a service that a snapshot holds.
func (s *Service) CheckJob() error {
	for _, revision := range s.Config.Revisions {
		if err := spec.CheckSchedule(revision.GetSpec()); err != nil {
			return stable.Errorf("service %q: %w", s.GetName(), err)
		}
	}
	status, hasSchedule := s.Job.GetStatus(), s.Config.Spec.GetSchedule() != nil
	isMalformed := hasSchedule && !s.Removed
	if s.Job != nil {
		isMalformed = status == nil || s.Removed || len(status.Runs) > MaxJobRuns || s.Job.Replicas > MaxServiceReplicas ||
			s.IsBetweenRuns() && s.Job.Replicas != 0 || (status.NextRunAtMs != 0) != (hasSchedule && !status.IsSuspended) ||
			uint64(status.NextRunAtMs) >= 1<<(64-ServiceIndexBits) ||
			uint64(s.Job.StartDeadlineAtMs) >= 1<<(64-ServiceIndexBits)-1 || s.Job.StartDeadlineAtMs != 0 && !status.GetLastRun().IsActive()
	}
	if isMalformed {
		return stable.Errorf("the job record of service %q is malformed", s.GetName())
	}
	return nil
}
