package state

import (
	"github.com/quorate/quorate/api"
)

// writeServiceEvent numbers and stores an event that the cluster has written about a service, and charges it to the
// operator named owner. It does not retain event. Only finishBlock may call it, after storeEvents.
func (s currentRules) writeServiceEvent(class eventClass, owner string, event *api.Event) {
	s.numberEvent(event)
	event.Stream = selectStream(class, event)
	s.history.AppendOwned(owner, event)
}
