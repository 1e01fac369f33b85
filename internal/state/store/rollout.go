package store

import (
	"github.com/quorate/quorate/api"
)

// rolloutStage says what an active rollout's cursor walks. Snapshots store these values.
type rolloutStage uint8

const (
	// StageRepairing walks Service.UnreadySlots, and updates at once those that an earlier rollout left unready.
	StageRepairing rolloutStage = iota + 1
	// StageScanning walks all slots, a batch at a time.
	StageScanning
	// StageMonitoring waits for the last batch, and then for the monitor period.
	StageMonitoring
)

// Rollout is the newest rolling update or rollback of a service.
type Rollout struct {
	Cause   *api.Cause
	Message string
	Cursor  uint64
	// ProgressClockMs is when a batch last began or a slot last left one.
	ProgressClockMs int64
	// Number rises with each rollout, which thereby stops waiting for the slots of the one that it supersedes.
	Number uint32
	State  api.RolloutState
	// BatchRemaining is the number of slots that the current batch may still take.
	BatchRemaining uint32
	Failures       uint32
	// Replicas is the lowest replica count since the rollout began.
	Replicas      uint32
	Stage         rolloutStage
	ReplacedTasks bool
	// PlacementChanged is set if a task of the current template may be on a worker that the spec excludes.
	PlacementChanged bool
	// HasReadyTask is set once a task of a batch has become ready, or has run to completion.
	HasReadyTask bool
	// FirstBatchMonitorMs is how long the first batch must have been ready before the second begins. It is 0 afterwards.
	FirstBatchMonitorMs int64
	// Canaries is the number of slots that the update may take until it is promoted. It is 0 outside that stage.
	Canaries uint32
	// AwaitsPromotion is set once the canaries have been monitored, and IsPausedByOperator from PauseService to ResumeService.
	AwaitsPromotion, IsPausedByOperator bool

	// Batch is derived from the slots.
	Batch batchTally
}

// batchTally counts the slots of a rollout's current batch.
type batchTally struct {
	Total uint32
	// Unassigned counts those that need a worker. exempt counts the exempt ones among them.
	Unassigned, Exempt uint32
	// demoted counts those among them whose first task beside the predecessor has yet to start, and for which countsTowardQuota holds.
	demoted uint32
}

func (b *batchTally) add(sl *Slot, delta int) {
	b.Total += uint32(delta)
	if sl.Phase.IsUnassigned() {
		b.Unassigned += uint32(delta)
		b.Exempt += uint32(delta * CountIf(sl.Exempt))
		b.demoted += uint32(delta * CountIf(sl.PredecessorID != 0 && !sl.HasSecondTask && sl.countsTowardQuota()))
	}
}

// IsRollingBack reports whether a rollback is in progress.
func (r *Rollout) IsRollingBack() bool { return r.State == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK }

// IsActive reports whether an update or a rollback is in progress.
func (r *Rollout) IsActive() bool {
	return r.State == api.RolloutState_ROLLOUT_STATE_UPDATING || r.IsRollingBack()
}

// IsPaused reports whether an update or a rollback has failed, and waits for a command.
func (r *Rollout) IsPaused() bool {
	return r.State == api.RolloutState_ROLLOUT_STATE_PAUSED || r.State == api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED
}

// WaitsFor reports whether a slot is in the rollout's current batch.
func (r *Rollout) WaitsFor(sl *Slot) bool { return sl.Rollout != 0 && sl.Rollout == r.Number }

// IsBatchUnfinished reports whether the rollout waits for a slot. It does not wait for an exempt slot that
// fits on no worker.
func (s *Service) IsBatchUnfinished() bool {
	batch := s.Rollout.Batch
	mayBeUnplaced := s.IsGlobal() || s.PhaseCounts[PhaseUnplaced] > 0
	isBlocked := s.Blocked || (mayBeUnplaced && s.PhaseCounts[PhaseVacant] == 0)
	return batch.Total > 0 && (!isBlocked || batch.Total > batch.Exempt)
}

// NeedsCanarySlot reports whether a scale-down keeps the last slot of a batch whose revision has not had a ready task yet.
func (s *Service) NeedsCanarySlot() bool {
	r := &s.Rollout
	return r.IsActive() && !r.HasReadyTask && r.Stage != StageMonitoring && r.Batch.Total == 1 && s.Replicas > 0
}

// GetRolloutPolicy returns the rollback policy during a rollback, and otherwise the update policy.
func (s *Service) GetRolloutPolicy() *api.UpdatePolicy {
	if s.Rollout.IsRollingBack() {
		return s.Config.Spec.GetRollback()
	}
	return s.Config.Spec.GetUpdate()
}
