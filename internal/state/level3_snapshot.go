package state

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/orchestrator"
)

// MatchAssignmentsRoot returns the state that the snapshot of s describes, given the assignments root of its checkpoint.
// That is s, except after some raises to feature level 3: see store.MatchLevel3Directory. The caller compares the root.
func (s *State) MatchAssignmentsRoot(expectedRoot certificate.Hash) *State {
	if s.AssignmentsRoot() == expectedRoot {
		return s
	}
	fleet := s.getStore().MatchLevel3Directory(expectedRoot)
	if fleet == nil {
		return s
	}
	matched := *s
	matched.orchestrator = orchestrator.New(fleet)
	return &matched
}
