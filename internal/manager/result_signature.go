package manager

import (
	"errors"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// signResult returns this manager's signature of the command result in reply, which it has read from a committed state.
func (m *Manager) signResult(query *api.Query, reply *api.ReadReply) ([]byte, error) {
	var result api.QueryResult
	if query.Kind != api.QueryKind_QUERY_KIND_COMMAND || result.UnmarshalVT(reply.Result) != nil || result.CommandResult == nil {
		return nil, errors.New("the read has no command result to sign")
	}
	status := m.replica.GetStatus()
	if status.Index < 0 {
		return nil, errors.New("this manager is not a member of the current epoch")
	}
	return status.Keys.Signing.Sign(status.Trust.Current().Scope(certificate.DomainResult), api.Encode(result.CommandResult)), nil
}
