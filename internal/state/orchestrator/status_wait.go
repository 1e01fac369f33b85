package orchestrator

import (
	"math/bits"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
)

// After an outage of the managers or a pause, the state still has the earlier status of tasks and workers. Until three managers
// have reported the current one, nothing that depends on it and cannot be undone is decided. For example, a run that has exited
// meanwhile is not replaced, and an update does not stop the only replica that is left. Commands and status updates apply as usual.

const (
	// maxStatusWaitMs bounds a wait for a worker that some managers do not reach. It is twice the heartbeat timeout, so a dead worker
	// is marked down first.
	maxStatusWaitMs = 20_000
	// maxScheduleWaitMs bounds the wait after a short outage. With that outage, it is below the least start deadline of a run.
	maxScheduleWaitMs = 4000
	// MinShortOutageMs is the smallest jump of cluster time after which schedules wait. Reports come every 250 ms.
	MinShortOutageMs = maxClockStepMs + 1
	// postponedTurnDelayMs is the interval at which a service checks whether the wait has ended.
	postponedTurnDelayMs = 250
)

// BeginStatusWait begins a status wait, or begins the current one again.
func (o *Orchestrator) BeginStatusWait() {
	if !o.store.IsBelowLevel6() {
		o.store.Recovery.StatusWait = store.StatusWait{Height: o.store.Block.Height, DeadlineClockMs: o.store.ClockMs + maxStatusWaitMs}
	}
}

// BeginScheduleWait follows an outage that is shorter than MinManagerOutageMs, such as a change of the leader. Postponing all
// decisions would delay every scale-down, but an instant that is due now or soon must not misjudge a run that has exited meanwhile.
func (o *Orchestrator) BeginScheduleWait() {
	if _, isDue := o.store.FindDueJob(o.store.TimeMs + maxScheduleWaitMs); isDue && !o.store.AreSchedulesAwaitingStatus() && !o.store.IsBelowLevel6() {
		o.store.Recovery.StatusWait = store.StatusWait{Height: o.store.Block.Height, DeadlineClockMs: o.store.ClockMs + maxScheduleWaitMs, IsForSchedules: true}
	}
}

// AdvanceStatusWait records the managers in reporterMask, whose status is complete. Two of any three are honest, which is
// enough to confirm every status update.
func (o *Orchestrator) AdvanceStatusWait(reporterMask uint32) {
	wait := &o.store.Recovery.StatusWait
	if wait.ReporterMask |= reporterMask; bits.OnesCount32(wait.ReporterMask) >= certificate.Quorum || o.store.ClockMs >= wait.DeadlineClockMs {
		*wait = store.StatusWait{}
	}
}

// dependsOnStatus reports whether a turn of s may stop a task because of the status of others, judge a rollout, or start or judge
// the work of a job. The turns of other services stop a task only once its replacement is ready.
func dependsOnStatus(s *store.Service) bool {
	hasExcessSlots := !s.IsGlobal() && s.Slots.Len() > int(s.GetSlotTarget())
	hasMoves := s.PhaseCounts[store.PhaseDisplaced] > 0 || !s.IsGlobal() && s.Scan.Cause != nil
	return !s.Removed && (s.Config.Spec.GetJob() || s.Rollout.IsActive() || hasExcessSlots || hasMoves)
}

// postponeTurn replaces a turn of s during a status wait. The wait does not count towards the progress deadline of a rollout, which
// begins again. The delay between batches and the monitor period have the same origin, and continue.
func (o *Orchestrator) postponeTurn(s *store.Service) {
	if s.Rollout.IsActive() && awaitsReadiness(o.store, s) {
		s.Rollout.ProgressClockMs = o.store.ClockMs
	}
	o.store.Queues.SetTimer(s, o.store.ClockMs+postponedTurnDelayMs)
	o.store.Block.Cost += serviceVisitCost
}
