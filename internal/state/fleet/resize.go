package fleet

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
)

// resize attributes to cause the slots that are added or removed until their number is target.
type resize struct {
	cause  *api.Cause
	target uint32
}

// setReplicas sets the replica count, and reports whether it changed. Earlier commands keep the part of their
// unfinished resize that still lies between the current number of slots and replicas.
func (f *Fleet) setReplicas(s *service, replicas uint32, cause *api.Cause) (changed bool) {
	if replicas == s.replicas {
		return false
	}
	if replicas == 0 && !f.isLevel1() {
		// No task will be left to show that the revision works.
		s.proven = s.proven || f.evaluateRevision(s) == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED
	}
	f.totals.replicas += int(replicas) - int(s.replicas)
	s.replicas, s.rollout.replicas = replicas, min(s.rollout.replicas, replicas)
	reached := uint32(s.slots.Len())
	direction := cmp.Compare(replicas, reached)
	path := make([]resize, 0, len(s.resizes)+1)
	for _, step := range s.resizes[:min(len(s.resizes), maxResizes-1)] {
		if reached == replicas || cmp.Compare(step.target, reached) != direction {
			break
		}
		if cmp.Compare(step.target, replicas) == direction {
			step.target = replicas
		}
		path, reached = append(path, step), step.target
	}
	if reached != replicas {
		path = append(path, resize{cause: cause, target: replicas})
	}
	s.resizes = path
	return true
}

// finishResizeStep drops the first resize once its target is reached.
func (s *service) finishResizeStep() {
	if s.resizes[0].target != uint32(s.slots.Len()) {
		return
	}
	if s.resizes = s.resizes[1:]; len(s.resizes) == 0 {
		s.resizes = nil
	}
}

// deferResizes records that the rest of the resize has to wait, and so is no direct effect of a command.
func (s *service) deferResizes() {
	if slices.ContainsFunc(s.resizes, func(step resize) bool { return isDirect(step.cause) }) {
		s.resizes = []resize{{cause: deferCause(s.resizes[len(s.resizes)-1].cause), target: s.replicas}}
	}
}
