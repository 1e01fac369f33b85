package state

import "github.com/quorate/quorate/certificate"

// Execution compares an expiry with cluster time, which stands still during an outage of the managers. The functions of this
// file let a manager compare it with its own clock.

// isRecentlyExpired reports whether expiresAtMs, where 0 means never, is after the cluster time and not after nowMs.
func (s *State) isRecentlyExpired(expiresAtMs, nowMs int64) bool {
	return s.header.TimeMs < expiresAtMs && expiresAtMs <= nowMs
}

func (s *State) isOperatorRecentlyExpired(name string, nowMs int64) bool {
	operator, _ := s.operators.byName.Get(name)
	return s.isRecentlyExpired(operator.GetExpiresAtMs(), nowMs)
}

// IsKeyRecentlyExpired reports whether key has rights at the cluster time of s that it has lost by nowMs.
func (s *State) IsKeyRecentlyExpired(key certificate.PublicKey, nowMs int64) bool {
	if operator, found := s.operators.byKey.Get(string(key[:])); found {
		return s.isRecentlyExpired(operator.ExpiresAtMs, nowMs)
	}
	token, found := s.joinTokens.byKey.Get(string(key[:]))
	return found && (s.isRecentlyExpired(token.ExpiresAtMs, nowMs) || s.isOperatorRecentlyExpired(token.Creator, nowMs))
}

// UsesRecentlyExpiredRight reports whether command relies on a key, a proposal or an approver that is valid at the cluster time
// of s, and has expired by nowMs.
func (s *State) UsesRecentlyExpiredRight(command *Command, nowMs int64) bool {
	// An approval is the only operation of its command.
	if operations := command.Body.Operations; len(operations) == 1 && operations[0].GetApproveProposal() != nil {
		proposal, _ := s.proposals.Get(string(operations[0].GetApproveProposal().GetId()))
		if s.isRecentlyExpired(proposal.GetExpiresAtMs(), nowMs) {
			return true
		}
		for _, name := range proposal.GetApprovers() {
			if s.isOperatorRecentlyExpired(name, nowMs) {
				return true
			}
		}
	}
	return s.IsKeyRecentlyExpired(command.Signer, nowMs)
}
