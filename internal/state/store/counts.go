package store

// TaskTally counts tasks by state.
type TaskTally struct {
	assigned, Running, Starting int32
	// held is the part of Starting that its worker may only prepare.
	held int32
	// Failing is the part of Starting that has failed its health check.
	Failing int32
	// Stopping includes LostStopping, and so does lost.
	Stopping, Lost, LostStopping int32
	// standby counts the standby tasks, stopping or not. No other field does.
	standby int32
}

// tallyTask returns the contribution of t, which may be nil.
func tallyTask(t *Task) TaskTally {
	switch {
	case t == nil:
		return TaskTally{}
	case t.IsStandby():
		return TaskTally{standby: 1}
	case t.IsStopping() && t.Lost:
		return TaskTally{Stopping: 1, Lost: 1, LostStopping: 1}
	case t.IsStopping():
		return TaskTally{Stopping: 1}
	case t.Lost:
		return TaskTally{assigned: 1, Lost: 1}
	case t.Failing:
		return TaskTally{assigned: 1, Starting: 1, Failing: 1}
	case t.IsReady():
		return TaskTally{assigned: 1, Running: 1}
	default:
		return TaskTally{assigned: 1, Starting: 1, held: int32(CountIf(t.Held))}
	}
}

// replace subtracts the contribution previous, and adds next.
func (sum *TaskTally) replace(previous, next TaskTally) {
	sum.assigned += next.assigned - previous.assigned
	sum.held += next.held - previous.held
	sum.Running += next.Running - previous.Running
	sum.Starting += next.Starting - previous.Starting
	sum.Failing += next.Failing - previous.Failing
	sum.Stopping += next.Stopping - previous.Stopping
	sum.Lost += next.Lost - previous.Lost
	sum.LostStopping += next.LostStopping - previous.LostStopping
	sum.standby += next.standby - previous.standby
}

// serviceTally counts the replicas and the states of services.
type serviceTally struct {
	DesiredTasks, PendingTasks, RestartingTasks, FailedTasks uint32
	Unfinished, Degraded, Paused                             uint32
}

func tallyService(s *Service) serviceTally {
	return serviceTally{
		DesiredTasks: s.GetDesiredCount(), PendingTasks: s.GetPendingCount(),
		RestartingTasks: s.PhaseCounts[PhaseDelayed], FailedTasks: s.FailedCount,
		Unfinished: uint32(CountIf(s.isUnfinished())), Paused: uint32(CountIf(s.Rollout.IsPaused())),
		Degraded: uint32(CountIf(s.IsDegraded())),
	}
}

// IsDegraded reports whether the service has fewer running and completed tasks than desired ones.
func (s *Service) IsDegraded() bool {
	return !s.Removed && uint32(s.Tasks.Running)+s.GetCompletedCount() < s.GetDesiredCount()
}

// replace subtracts the contribution previous, and adds next.
func (sum *serviceTally) replace(previous, next serviceTally) {
	sum.DesiredTasks += next.DesiredTasks - previous.DesiredTasks
	sum.PendingTasks += next.PendingTasks - previous.PendingTasks
	sum.RestartingTasks += next.RestartingTasks - previous.RestartingTasks
	sum.FailedTasks += next.FailedTasks - previous.FailedTasks
	sum.Unfinished += next.Unfinished - previous.Unfinished
	sum.Degraded += next.Degraded - previous.Degraded
	sum.Paused += next.Paused - previous.Paused
}

// GetDesiredCount returns the number of tasks that the service should run.
func (s *Service) GetDesiredCount() uint32 {
	if s.IsGlobal() {
		return uint32(s.Slots.Len()) - s.EvictedSlotCount
	}
	return s.GetSlotTarget()
}

// IsEvicted reports whether sl, of a global service, keeps its task on an evicted worker in order to learn whether it has
// completed. Such a slot is exempt, and counts as no replica.
func (sl *Slot) IsEvicted() bool { return sl.Exempt && sl.TaskID != 0 }

// GetMissingCount returns the number of replicas that have no slot yet.
func (s *Service) GetMissingCount() uint32 {
	target := s.GetSlotTarget()
	return target - min(target, uint32(s.Slots.Len()))
}

// CountExcessSlots returns the number of slots that a scale-down has yet to remove. It omits one while NeedsCanarySlot holds.
func (s *Service) CountExcessSlots() uint32 {
	if s.IsGlobal() {
		return 0
	}
	return uint32(max(s.Slots.Len()-int(s.GetSlotTarget())-CountIf(s.NeedsCanarySlot()), 0))
}

// GetPendingCount returns the number of tasks that fit on no worker.
func (s *Service) GetPendingCount() uint32 {
	if s.Blocked {
		return s.GetMissingCount() + s.PhaseCounts[PhaseVacant] + s.PhaseCounts[PhaseUnplaced]
	}
	return s.PhaseCounts[PhaseUnplaced]
}

// GetCompletedCount returns the number of slots whose task exited with code 0, and is not restarted.
func (s *Service) GetCompletedCount() uint32 { return s.PhaseCounts[PhaseFinished] - s.FailedCount }

// GetUpdatedCount returns the number of running tasks that have the current task spec.
func (s *Service) GetUpdatedCount() uint32 {
	return uint32(s.CountRunningTasks(func(used *Template) bool { return used.RunsLike(s.Config.Template) }))
}

// CountRunningTasks returns the part of s.Tasks.Running whose templates satisfy isCounted.
func (s *Service) CountRunningTasks(isCounted func(*Template) bool) (count int) {
	for _, use := range s.Uses {
		count += int(use.running) * CountIf(isCounted(use.Template))
	}
	return count
}

// CountReplicas returns the sum of the replica counts, in which a global service counts once for each worker.
func (st *Store) CountReplicas() int {
	return st.Totals.Replicas + st.GlobalServices.Count()*st.Workers.Len()
}
