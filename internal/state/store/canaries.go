package store

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

// An update with canaries, and one that an operator has paused, stay active, so that the failure of an updated task still
// triggers the failure action. Only readers see the states AWAITING_PROMOTION and PAUSED_BY_OPERATOR.

// AwaitsOperator reports whether an active rollout waits for a command. It then has no deadline, and does not complete.
func (r *Rollout) AwaitsOperator() bool {
	return (r.AwaitsPromotion || r.IsPausedByOperator) && r.IsActive()
}

// DescribeRollout returns the state and the message of the rollout of s, as readers see them.
func (s *Service) DescribeRollout() (state api.RolloutState, message string) {
	switch r := &s.Rollout; {
	case !r.AwaitsOperator():
		return r.State, r.Message
	case r.IsPausedByOperator:
		return api.RolloutState_ROLLOUT_STATE_PAUSED_BY_OPERATOR, stable.Sprintf("'service resume %s' continues the rollout", s.GetName())
	}
	message = stable.Sprintf("'service promote %s' continues the update, and 'service abort %s' undoes it", s.GetName(), s.GetName())
	if failureCount := s.Rollout.Failures; failureCount > 0 {
		message = stable.Sprintf("%d canaries have failed; %s", failureCount, message)
	}
	return api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION, message
}

// GetFirstCurrentKey returns the lowest key in s.RevisedSlots that a slot of the current revision can have.
func (s *Service) GetFirstCurrentKey() uint64 {
	return MakeIndexKey(ReadinessReady, s.Config.GetLowestNumber(s.Config.ParsedRevision), 0)
}

// FindRetainedFallback returns the retained revision that is the fallback of s, or nil. That is the oldest one, unless an update
// has superseded the rollback of the oldest one.
func (s *Service) FindRetainedFallback(st *Store) *ParsedRevision {
	if st.IsBelowLevel6() {
		return s.Config.GetStableRevision()
	}
	if r := s.Config.ResolveRevision(s.Config.Fallback.GetRevision()); r.Number == s.Config.Fallback.GetRevision() {
		return r
	}
	return nil
}

// GetCanaryBaseline returns the revision that runs beside the canaries of s, which must have a retained revision.
func (s *Service) GetCanaryBaseline(st *Store) *ParsedRevision {
	return cmp.Or(s.FindRetainedFallback(st), s.Config.Retained[0])
}
