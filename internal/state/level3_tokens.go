package state

import (
	"slices"

	"github.com/quorate/quorate/api"
)

// restoreTokenCreators runs when feature level 4 begins. No earlier level has stored who created a join token, but the newest
// events of the stream access, which the state holds, tell that.
func (s *State) restoreTokenCreators() {
	// The name of a removed operator may belong to another key now.
	isRemovedOperator, isVisitedToken := map[string]bool{}, map[string]bool{}
	for _, event := range slices.Backward(s.history.ListUnsealedEvents(api.EventStream_EVENT_STREAM_ACCESS)) {
		switch {
		case event.Action == "operator.remove":
			isRemovedOperator[event.Target] = true
		case event.Action == "join-token.create" && !isVisitedToken[event.Target]:
			isVisitedToken[event.Target] = true
			if token, found := s.joinTokens.byName.Get(event.Target); found && !isRemovedOperator[event.Signer] && s.operators.byName.Has(event.Signer) {
				token = token.CloneVT()
				token.Creator = event.Signer
				s.joinTokens.set(token)
			}
		}
	}
}
