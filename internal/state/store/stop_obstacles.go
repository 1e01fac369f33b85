package store

import "github.com/quorate/quorate/api"

// FindStopObstacle decides every stop that the cluster chooses for a task that works. It does not decide the stops that a command
// for the task's own service orders, nor those of a task whose worker or data is lost.

// StopPurpose is the reason for which the cluster would stop a task.
type StopPurpose uint8

const (
	// StopForDrain takes a task off a worker that is draining, or that its constraints no longer admit.
	StopForDrain StopPurpose = iota
	// StopForRebalance takes a task to a better worker, or back to its region.
	StopForRebalance
	// StopForVolumeMove stops a task for the last pass over its data.
	StopForVolumeMove
	// StopForPreemption frees the resources of a task for a replica of a higher priority.
	StopForPreemption
)

// StopRequest describes a stop that the cluster would make.
type StopRequest struct {
	Purpose StopPurpose
	// StartsFirst is set if the task stops only once its replacement is ready.
	StartsFirst bool
	// JobDeadlineClockMs is the time until which a job may finish in a drain or a volume move. With 0, a job gets no such time.
	JobDeadlineClockMs int64
	// OtherVictims holds the tasks of the same service that a preemption stops together with this one.
	OtherVictims []*Task
}

// StopObstacle is the reason for which a task must keep running.
type StopObstacle uint8

const (
	// NoStopObstacle permits the stop.
	NoStopObstacle StopObstacle = iota
	// ObstacleOutdatedStatus lasts until the end of an orchestration pause, and of the status wait.
	ObstacleOutdatedStatus
	// ObstacleRunningJob protects the work of a job.
	ObstacleRunningJob
	// ObstacleLastReadyTask keeps a service available.
	ObstacleLastReadyTask
)

// FindStopObstacle returns what forbids the stop of the assigned task t of s. For a preemption, t is nil if the victim is the
// reservation of a slot in a restart delay.
func (st *Store) FindStopObstacle(s *Service, t *Task, request StopRequest) StopObstacle {
	switch {
	case st.protectsJob(s, t, request):
		return ObstacleRunningJob
	case request.StartsFirst:
		return NoStopObstacle
	case (st.IsAwaitingStatus() || st.Pause != nil) && !st.IsBelowLevel6():
		return ObstacleOutdatedStatus
	case st.protectsLastReadyTask(s, t, request):
		return ObstacleLastReadyTask
	}
	return NoStopObstacle
}

// IsRunningJob reports whether t, which may be nil, is the task of a job's slot, and may be doing its work.
func (st *Store) IsRunningJob(t *Task) bool {
	return t != nil && !t.IsStopping() && st.IsJobTask(t) && st.FindService(t.Template.ServiceID).GetSlot(t.Slot).TaskID == t.ID
}

func (st *Store) protectsJob(s *Service, t *Task, request StopRequest) bool {
	switch request.Purpose {
	case StopForPreemption:
		return s.Config.Spec.GetJob() && (s.GetRank() != RankLow || st.RunsJobAtMostOnce(s)) || t != nil && !st.IsBelowLevel6() && !st.CanRunAgain(t, true)
	case StopForRebalance:
		return st.IsRunningJob(t)
	default:
		return st.IsRunningJob(t) && st.ClockMs < request.JobDeadlineClockMs
	}
}

func (st *Store) protectsLastReadyTask(s *Service, t *Task, request StopRequest) bool {
	switch request.Purpose {
	case StopForPreemption:
		return s.GetRank() == RankNormal && st.isLastReadyVictim(s, t, request.OtherVictims)
	case StopForVolumeMove:
		// The other replicas may be waiting for the move itself.
		return false
	default:
		// Without another replica, a service that stops first could never move.
		return s.Tasks.Running == 1 && t.IsServing() && !st.IsBelowLevel6() && !st.IsJob(s) && countRecoveringReplicas(s, t) > 0
	}
}

// countRecoveringReplicas returns the number of unready replicas of s, other than that of t, that can become ready without a
// command. A finished replica cannot, nor one that waits for its volumes. A pending one counts, because it needs no more than the
// replacement of t, and should get that room first.
func countRecoveringReplicas(s *Service, t *Task) int {
	return s.UnreadySlots.Len() + int(s.GetMissingCount()) - int(s.PhaseCounts[PhaseFinished]+s.PhaseCounts[PhaseUnplaced]) -
		CountIf(s.GetSlot(t.Slot).TaskID != t.ID)
}

// isLastReadyVictim reports whether s would have no ready task without t and otherVictims. Until a promotion, canaries do not
// substitute for the tasks of the earlier revision, because their spec may yet fail.
func (st *Store) isLastReadyVictim(s *Service, t *Task, otherVictims []*Task) bool {
	if !t.IsServing() {
		return s.Tasks.Running == 0 && isPlannedReplacement(s, t) && !st.IsBelowLevel6()
	}
	isCounted := func(*Template) bool { return true }
	if s.Rollout.Canaries != 0 && len(s.Config.Retained) > 0 && t.Template.RunsLike(s.GetCanaryBaseline(st).Template) {
		isCounted = t.Template.RunsLike
	}
	remaining := s.CountRunningTasks(isCounted)
	for _, victim := range otherVictims {
		remaining -= CountIf(victim.IsServing() && isCounted(victim.Template))
	}
	return remaining <= 1
}

// isPlannedReplacement reports whether a restart, a move or an active rollout has started t, which may be nil, and waits for its
// readiness. It stands for the ready task that the cluster has stopped. That includes a superseded rollout, whose slots the active one
// may have yet to take.
func isPlannedReplacement(s *Service, t *Task) bool {
	if t == nil || t.HasBeenReady() || t.Failing {
		return false
	}
	sl := s.GetSlot(t.Slot)
	return t.Cause.GetKind() == api.CauseKind_CAUSE_KIND_RESTART || sl.Moving || s.Rollout.IsActive() && sl.Rollout != 0
}
