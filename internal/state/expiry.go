package state

import "github.com/quorate/quorate/certificate"

// Execution compares an expiry with cluster time, which stands still during an outage of the managers. The functions of this
// file let a manager compare it with the clocks of managers. In their results, 0 stands for no expiry.

// selectNextExpiry returns the earliest of expiriesMs that is after the cluster time.
func (s *State) selectNextExpiry(expiriesMs ...int64) (nextMs int64) {
	for _, expiresAtMs := range expiriesMs {
		if expiresAtMs > s.header.TimeMs && (nextMs == 0 || expiresAtMs < nextMs) {
			nextMs = expiresAtMs
		}
	}
	return nextMs
}

func (s *State) getOperatorExpiry(name string) (expiresAtMs int64) {
	operator, _ := s.operators.byName.Get(name)
	return operator.GetExpiresAtMs()
}

func (s *State) findKeyExpiry(key certificate.PublicKey) (expiresAtMs int64) {
	if operator, found := s.operators.byKey.Get(string(key[:])); found {
		return s.selectNextExpiry(operator.ExpiresAtMs)
	}
	token, _ := s.joinTokens.byKey.Get(string(key[:]))
	return s.selectNextExpiry(token.GetExpiresAtMs(), s.getOperatorExpiry(token.GetCreator()))
}

// findCommandExpiry returns the first time after the cluster time at which a key, a proposal or an approver that command
// relies on expires.
func (s *State) findCommandExpiry(command *Command) (expiresAtMs int64) {
	expiresAtMs = s.findKeyExpiry(command.Signer)
	// An approval is the only operation of its command.
	if operations := command.Body.Operations; len(operations) == 1 && operations[0].GetApproveProposal() != nil {
		proposal, _ := s.proposals.Get(string(operations[0].GetApproveProposal().GetId()))
		expiresAtMs = s.selectNextExpiry(expiresAtMs, proposal.GetExpiresAtMs())
		for _, name := range proposal.GetApprovers() {
			expiresAtMs = s.selectNextExpiry(expiresAtMs, s.getOperatorExpiry(name))
		}
	}
	return expiresAtMs
}

func isReached(expiresAtMs, nowMs int64) bool { return expiresAtMs != 0 && expiresAtMs <= nowMs }

// IsKeyRecentlyExpired reports whether key has rights at the cluster time of s that it has lost by nowMs.
func (s *State) IsKeyRecentlyExpired(key certificate.PublicKey, nowMs int64) bool {
	return isReached(s.findKeyExpiry(key), nowMs)
}

// UsesRecentlyExpiredRight reports whether command relies on a key, a proposal or an approver that is valid at the cluster time
// of s, and has expired by nowMs.
func (s *State) UsesRecentlyExpiredRight(command *Command, nowMs int64) bool {
	return isReached(s.findCommandExpiry(command), nowMs)
}

// GetTimestampDeadline returns the time before which two managers must have held command, for a block on s to include it.
// It returns 0 if the command needs no timestamps.
func (s *State) GetTimestampDeadline(command *Command) (deadlineAtMs int64) {
	if s.IsBelowLevel6() {
		return 0
	}
	return s.findCommandExpiry(command)
}
