package state

import (
	"github.com/quorate/quorate/api"
)

// workerOwnerPrefix precedes the name of a worker that owns events. No operator's name has a slash.
const workerOwnerPrefix = "worker/"

// writeServiceEvent numbers and stores an event that the cluster has written about a service, or for a worker's report,
// and charges it to owner. It does not retain event. Only finishBlock may call it, after storeEvents.
func (s currentRules) writeServiceEvent(class eventClass, owner string, event *api.Event) {
	s.numberEvent(event)
	event.Stream = selectStream(class, event)
	s.history.AppendOwned(owner, event)
}
