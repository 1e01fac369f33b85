package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// setReplicas sets the replica count, and reports whether it changed. Earlier commands keep the part of their
// unfinished resize that still lies between the current number of slots and replicas.
func (c *revisionController) setReplicas(s *store.Service, replicas uint32, cause *api.Cause) (changed bool) {
	if replicas == s.Replicas {
		return false
	}
	if replicas == 0 {
		c.rules.preserveOutcome(s)
	}
	c.store.MarkVolumeUseChanged(s)
	c.store.Totals.Replicas += int(replicas) - int(s.Replicas)
	s.Replicas, s.Rollout.Replicas = replicas, min(s.Rollout.Replicas, replicas)
	if s.HasFixedSlotTarget() {
		return true
	}
	reached := uint32(s.Slots.Len())
	direction := cmp.Compare(replicas, reached)
	path := make([]store.Resize, 0, len(s.Resizes)+1)
	for _, step := range s.Resizes[:min(len(s.Resizes), maxResizes-1)] {
		if reached == replicas || cmp.Compare(step.Target, reached) != direction {
			break
		}
		if cmp.Compare(step.Target, replicas) == direction {
			step.Target = replicas
		}
		path, reached = append(path, step), step.Target
	}
	if reached != replicas {
		path = append(path, store.Resize{Cause: cause, Target: replicas})
	}
	s.Resizes = path
	return true
}

// preserveOutcome precedes the stop of all tasks of s, after which none is left to show that the current revision works.
func (c currentRevisionRules) preserveOutcome(s *store.Service) {
	s.Proven = s.Proven || c.rules.evaluateRevision(s) == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED
}

// finishResizeStep drops the first resize once its target is reached.
func finishResizeStep(s *store.Service) {
	if s.Resizes[0].Target != uint32(s.Slots.Len()) {
		return
	}
	if s.Resizes = s.Resizes[1:]; len(s.Resizes) == 0 {
		s.Resizes = nil
	}
}

// deferResizes records that the rest of the resize has to wait, and so is no direct effect of a command.
func deferResizes(s *store.Service) {
	if slices.ContainsFunc(s.Resizes, func(step store.Resize) bool { return store.IsDirect(step.Cause) }) {
		s.Resizes = []store.Resize{{Cause: store.DeferCause(s.Resizes[len(s.Resizes)-1].Cause), Target: s.GetSlotTarget()}}
	}
}
