package store

import "github.com/quorate/quorate/internal/state/spec"

// A service reserves more than its replicas do while a replacement starts first, and while tasks are stopping. A command that
// asks for second tasks raises the Usage. Stopping tasks are apart from it, because a command that stops tasks must always apply.
// The tasks that such a command starts wait instead, while AwaitsQuota holds.

// countsTowardQuota reports whether a second task of sl counts. A move has the surge of its rebalance, or like an eviction is no
// request of the service's key.
func (sl *Slot) countsTowardQuota() bool { return !sl.Moving && !sl.HasEvictedPredecessor }

// countSecondTasks returns the number of slots of s that have a task beside their predecessor, or get one without a further
// decision. They outlast the command or the policy that has started them.
func countSecondTasks(s *Service) uint32 {
	startsFirst := s.Config.footprint.maxSurge > 0 && s.GetRolloutPolicy().GetStartFirst()
	return s.secondTaskCount + s.Rollout.Batch.demoted*uint32(CountIf(startsFirst))
}

// GetUnplannedUsage returns the part of GetUsage that belongs to second tasks beyond the batches of rollouts. It is 0 below
// feature level 6.
func (st *Store) GetUnplannedUsage(prefix string) (usage Usage) {
	if !st.IsBelowLevel6() {
		st.getUsageSum(prefix).unplanned.addTo(&usage)
	}
	return usage
}

// LacksQuotaForSecondTask reports whether earlier second tasks of s use up the batch that its usage includes, and a further one
// would exceed s.Quota. The footprint of s must be current.
func (st *Store) LacksQuotaForSecondTask(s *Service) bool {
	own := &s.footprint
	if s.Quota == nil || own.secondTasks == 0 || own.secondTasks < own.limitSurge(own.maxSurge) {
		return false
	}
	var added reservation
	added.addTasks(own, 1)
	return st.exceedsQuota(s, added)
}

// exceedsQuota reports whether added raises a resource that s reserves above s.Quota.
func (st *Store) exceedsQuota(s *Service, added reservation) bool {
	used, own := st.GetUsage(s.Quota.Prefix), &s.footprint
	isExceeded := func(demand uint32, used, added, quota int64) bool {
		return demand > 0 && added > 0 && quota != 0 && used+added > quota
	}
	return isExceeded(own.cpuMillis, used[ResourceCPUMillis], added.cpuMillis, s.Quota.CpuMillis) ||
		isExceeded(own.memoryMiB, used[ResourceMemoryMiB], added.memoryMiB, s.Quota.MemoryMib) ||
		isExceeded(own.gpus, used[ResourceGPUs], added.gpus, s.Quota.Gpus)
}

// measureRebalanceSurge returns the number of second tasks that the rebalance of s may start if s has replicaCount replicas.
func measureRebalanceSurge(s *Service, replicaCount uint32) uint32 {
	if s.Scan.Cause == nil || s.IsGlobal() || s.Config.Spec.GetUpdate().GetStopFirst() || s.Config.Template.Data.IsExclusive {
		return 0
	}
	return min(spec.GetDisruptionBudget(s.Config.Spec, replicaCount), replicaCount)
}

// measureStoppingExcess returns what the stopping tasks of s reserve beyond p, its footprint. A replica without a running task
// may be waiting for one of them, as in a stop-first update, and then counts for it.
func measureStoppingExcess(s *Service, p *footprint) reservation {
	excess := s.stoppingReservation
	if !s.Removed {
		excess.addTasks(p, -max(int64(s.GetDesiredCount())-int64(s.Tasks.Running), 0))
	}
	return reservation{max(excess.cpuMillis, 0), max(excess.memoryMiB, 0), max(excess.gpus, 0)}
}

// countExcessTasks returns the number of tasks of s beyond replicaCount that a scale-down or a removal has yet to stop.
func countExcessTasks(s *Service, replicaCount uint32) uint32 {
	taskCount := uint32(max(int(s.Tasks.assigned-s.Tasks.Lost+s.Tasks.LostStopping)-int(replicaCount), 0))
	if s.Removed {
		return taskCount
	}
	return min(taskCount, s.CountExcessSlots())
}

func (st *Store) getUsageSum(prefix string) usageSum {
	if prefix == "" {
		return st.Totals.usage
	}
	tracked, _ := st.prefixUsages.Get(prefix)
	return tracked.usageSum
}

// GetStoppingUsage returns what the stopping tasks in the scope of prefix reserve beyond GetUsage. It is 0 below feature level 6.
func (st *Store) GetStoppingUsage(prefix string) (usage Usage) {
	if !st.IsBelowLevel6() {
		st.getUsageSum(prefix).stopping.addTo(&usage)
	}
	return usage
}

// GetAllStoppingUsage is GetStoppingUsage with the stopping tasks for which an unready replica may be waiting.
func (st *Store) GetAllStoppingUsage(prefix string) (usage Usage) {
	if !st.IsBelowLevel6() {
		st.getUsageSum(prefix).allStopping.addTo(&usage)
	}
	return usage
}

// GetExcessUsage returns what the tasks that countExcessTasks counts in the scope of prefix will use as stopping tasks. It is 0
// below feature level 6.
func (st *Store) GetExcessUsage(prefix string) (usage Usage) {
	if !st.IsBelowLevel6() {
		sum := st.getUsageSum(prefix)
		usage[ResourceStoppingTasks] = sum.excessTasks
		sum.excess.addTo(&usage)
	}
	return usage
}

// AddRequestedReservation adds the reservation of one task of next to requested, if a command that has led to next from previous
// may start tasks that replace no stopping ones. previous is nil for a new service.
func AddRequestedReservation(requested *Usage, previous, next *Service, replacesTasks bool) {
	var before footprint
	if previous != nil && previous.ID == next.ID {
		before = previous.footprint
	}
	after := &next.footprint
	hasGrown := after.replicas > before.replicas || after.cpuMillis > before.cpuMillis || after.memoryMiB > before.memoryMiB || after.gpus > before.gpus
	mayOverlap := replacesTasks && (after.maxSurge|after.secondTasks|after.rebalanceSurge != 0 || next.Config.Spec.GetJob())
	if (hasGrown || mayOverlap) && (after.replicas > 0 || after.isGlobal) {
		var task reservation
		task.addTasks(after, 1)
		task.addTo(requested)
	}
}

// RefreshFootprint is UpdateFootprint for a service that the block may not have changed. It returns the current copy of s.
func (st *Store) RefreshFootprint(s *Service) *Service {
	if s.dirty {
		s = st.EditService(s.GetIndex())
		st.UpdateFootprint(s, false)
	}
	return s
}

// AwaitsQuota reports whether s starts no task, because the stopping tasks in the scope of s.Quota keep a resource that it reserves
// above that quota. The footprint of s must be current.
func (st *Store) AwaitsQuota(s *Service) bool {
	if s.Quota == nil {
		return false
	}
	sum := st.getUsageSum(s.Quota.Prefix)
	// The unready replicas that measureStoppingExcess counts for stopping tasks need not be waiting for those.
	sum.allStopping.add(sum.excess, 1)
	return st.exceedsQuota(s, sum.allStopping)
}

// CountReplicasAwaitingQuota returns the number of replicas of s without a task if AwaitsQuota holds, and otherwise 0.
func (st *Store) CountReplicasAwaitingQuota(s *Service) uint32 {
	if !st.AwaitsQuota(s) {
		return 0
	}
	return s.GetMissingCount() + s.PhaseCounts[PhaseVacant] + s.PhaseCounts[PhaseUnplaced]
}

// ReservesResources reports whether a spec that s may run reserves CPU, memory or GPUs.
func (s *Service) ReservesResources() bool {
	return s.Config.footprint.cpuMillis > 0 || s.Config.footprint.memoryMiB > 0 || s.Config.footprint.gpus > 0
}
