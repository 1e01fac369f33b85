package state

import (
	"cmp"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/orchestrator"
)

// MatchAssignmentsRoot returns the state that the snapshot of s describes, given the assignments root of its checkpoint.
// That is s, except in the states of store.MatchLevel3Directory and store.MatchOverwrittenCopies. The caller compares the root.
func (s *State) MatchAssignmentsRoot(expectedRoot certificate.Hash) *State {
	if s.AssignmentsRoot() == expectedRoot {
		return s
	}
	fleet := cmp.Or(s.getStore().MatchLevel3Directory(expectedRoot), s.getStore().MatchOverwrittenCopies(expectedRoot))
	if fleet == nil {
		return s
	}
	matched := *s
	matched.orchestrator = orchestrator.New(fleet)
	return &matched
}
