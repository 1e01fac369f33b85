package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/history"
)

// writeServiceEvent numbers and stores an event that the cluster has written about a service, and charges it to the
// operator named owner. It does not retain event. Only finishBlock may call it, from feature level 2 and after storeEvents.
func (s *State) writeServiceEvent(class eventClass, owner string, event *api.Event) {
	s.numberEvent(event)
	if event.Stream = selectStream(class, event); s.hasOverflowStreams() {
		s.history.AppendOwned(owner, event)
	} else {
		s.history.Append(event)
	}
}

func (s *State) hasOverflowStreams() bool { return !s.IsBelowLevel5() }

// countStreams returns the number of streams at the active feature level.
func (s *State) countStreams() int {
	if s.hasOverflowStreams() {
		return history.StreamCount
	}
	return history.Level4StreamCount
}
