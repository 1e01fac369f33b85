package state

import "github.com/quorate/quorate/api"

// revokeTokensWithoutCreator runs when feature level 5 begins. Such a token may be that of a removed operator, and no later
// removal would revoke it.
func (s *State) revokeTokensWithoutCreator(request *request) {
	for _, token := range s.joinTokens.listMatching(func(token *api.JoinToken) bool { return token.Creator == "" }) {
		s.getAccess().discardJoinToken(request, token, "the token had no known creator at the raise to feature level 5")
	}
}
