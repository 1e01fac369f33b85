package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A controller has the rules of one subject, and reaches only the tables that its type names. It points into one State,
// which holds the tables so that it can fork, hash and store them alike. Create a controller where it is used.

// accessController decides which keys have which rights (operators.go, access.go, proposals.go, grants.go).
type accessController struct {
	*clusterContext
	operators    *operatorKeyring
	nextExpiryMs *int64
	joinTokens   *tokenKeyring
	retiredKeys  *table.Table[string, *statepb.RetiredKey]
	proposals    *table.Table[string, *api.Proposal]
	grants       *table.Table[string, *api.Grant]
}

func (s *State) getAccess() accessController {
	return accessController{
		clusterContext: &s.clusterContext, operators: &s.operators, nextExpiryMs: &s.nextExpiryMs, joinTokens: &s.joinTokens,
		retiredKeys: &s.retiredKeys, proposals: &s.proposals, grants: &s.grants,
	}
}

// sessionController decides whether a command executes (session.go, cancellation.go, byte_budget.go).
type sessionController struct {
	*clusterContext
	access        accessController
	sessions      *sessionStore
	cancellations *table.Table[string, *statepb.Cancellation]
	byteUsages    *table.Table[string, *statepb.ByteUsage]
	witnesses     *witnessStore
}

func (s *State) getSessions() sessionController {
	return sessionController{
		clusterContext: &s.clusterContext, access: s.getAccess(),
		sessions: &s.sessions, cancellations: &s.cancellations, byteUsages: &s.byteUsages, witnesses: &s.witnesses,
	}
}

// secretController keeps the versions of secrets and their shares (secrets.go).
type secretController struct {
	*clusterContext
	secrets    *table.Table[string, *statepb.Secret]
	payloads   *table.Table[string, *api.SecretPayload]
	tombstones *tombstoneStore
}

func (s *State) getSecrets() secretController {
	return secretController{clusterContext: &s.clusterContext, secrets: &s.secrets, payloads: &s.payloads, tombstones: &s.tombstones}
}

// witnessController applies what enough managers have reported (witness.go, status_updates.go, conditions.go).
type witnessController struct {
	*clusterContext
	witnesses *witnessStore
}

func (s *State) getWitnesses() witnessController {
	return witnessController{clusterContext: &s.clusterContext, witnesses: &s.witnesses}
}
