package dispatcher

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// logReaders holds the newest log grant of each operator, of those that the state lists, or that have committed or been replayed
// since the start. Below feature level 5, the state lists none.
type logReaders struct {
	// Only the goroutine that calls RecordLogGrants and PushRevocations uses grants.
	grants map[certificate.PublicKey]*api.LogGrant
	// revoked holds those of grants whose operators had no rights at the last PushRevocations.
	revoked atomic.Pointer[[]*api.LogGrant]
}

func isGrantRevoked(committed *state.State, grant *api.LogGrant) bool {
	_, hasRights := committed.FindOperator(certificate.PublicKey(grant.OperatorKey))
	return !hasRights && grant.ExpiresAtMs > committed.TimeMs()
}

func (r *logReaders) listRevoked(committed *state.State) (keys [][]byte) {
	if revoked := r.revoked.Load(); revoked != nil {
		for _, grant := range *revoked {
			if isGrantRevoked(committed, grant) {
				keys = append(keys, grant.OperatorKey)
			}
		}
	}
	return keys
}

// RecordLogGrants records the log grants among the results of a committed block.
func (d *Dispatcher) RecordLogGrants(results []*api.Result) {
	for _, result := range results {
		if key := result.LogGrant.GetOperatorKey(); len(key) > 0 {
			d.logReaders.grants[certificate.PublicKey(key)] = result.LogGrant
		}
	}
}

// HasRevokedLogReaders reports whether the last PushRevocations has listed an operator. Any commit may restore its rights.
func (d *Dispatcher) HasRevokedLogReaders() bool {
	return len(d.revocationNotice.GetRevokedLogReaders()) > 0
}

// PushRevocations tells the workers at once if a key whose signature or grant they accept has lost its rights. The managers
// may be lost before the next heartbeat. It also tells them if a log reader has regained its rights.
func (d *Dispatcher) PushRevocations() {
	committed := d.config.States.GetLatest()
	if committed == nil {
		return
	}
	grants := d.logReaders.grants
	for key, expiresAtMs := range committed.State.ListLogReaders() {
		grants[key] = &api.LogGrant{OperatorKey: key[:], ExpiresAtMs: expiresAtMs}
	}
	maps.DeleteFunc(grants, func(_ certificate.PublicKey, grant *api.LogGrant) bool {
		return grant.ExpiresAtMs <= committed.State.TimeMs()
	})
	revoked := slices.DeleteFunc(slices.Collect(maps.Values(grants)), func(grant *api.LogGrant) bool { return !isGrantRevoked(committed.State, grant) })
	slices.SortFunc(revoked, func(left, right *api.LogGrant) int { return slices.Compare(left.OperatorKey, right.OperatorKey) })
	d.logReaders.revoked.Store(&revoked)
	notice := &workerpb.HeartbeatReply{RevokedAdministrators: d.ListRevokedAdministrators(), RevokedLogReaders: d.logReaders.listRevoked(committed.State)}
	if (notice.SizeVT() > 0 || d.HasRevokedLogReaders()) && !notice.EqualVT(d.revocationNotice) {
		for _, worker := range d.workers.list() {
			worker.stream.Send(&workerpb.WorkerResponse{Heartbeat: notice})
		}
	}
	d.revocationNotice = notice
}

// ListRevokedAdministrators returns the indexes of the administrators of the genesis that have no rights in the committed state, which must exist.
func (d *Dispatcher) ListRevokedAdministrators() (indexes []uint32) {
	committed := d.config.States.GetLatest().State
	for index, administrator := range d.config.GetStatus().Trust.Genesis().Administrators {
		if operator, _ := committed.FindOperator(certificate.PublicKey(administrator.Key)); operator.GetRole() != api.Role_ROLE_ADMIN {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}
