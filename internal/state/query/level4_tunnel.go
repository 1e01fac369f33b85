package query

import "github.com/quorate/quorate/api"

// ReduceTunnel returns the tunnel that an agent has stated, which may be nil, without the fields that no report may have at the
// state's feature level.
func (q *Reader) ReduceTunnel(stated *api.WorkerTunnel) *api.WorkerTunnel {
	if q.store.IsBelowLevel6() && stated.GetIsSwitching() {
		stated = stated.CloneVT()
		stated.IsSwitching = false
	}
	if !q.store.IsBelowLevel5() || !stated.GetSendsTaskNumbers() && stated.GetAppliedKind() == api.TunnelKind_TUNNEL_KIND_UNSPECIFIED {
		return stated
	}
	return &api.WorkerTunnel{PublicKey: stated.PublicKey, Port: stated.Port}
}
