package store

import "github.com/quorate/quorate/api"

// resolveAppliedTunnel returns stated, which may be nil, with the AppliedKind that the state keeps for w. That kind only ever
// becomes the current setting, so a faulty worker cannot make its peers reopen VXLAN. A new worker starts at the setting.
func (st currentRules) resolveAppliedTunnel(w *Worker, stated *api.WorkerTunnel) *api.WorkerTunnel {
	if stated == nil {
		return stated
	}
	kind, setting := w.Tunnel.GetAppliedKind(), st.Network.GetTunnel()
	if kind == api.TunnelKind_TUNNEL_KIND_UNSPECIFIED || stated.AppliedKind == setting {
		kind = setting
	}
	if kind == stated.AppliedKind {
		return stated
	}
	resolved := stated.CloneVT()
	resolved.AppliedKind = kind
	return resolved
}
