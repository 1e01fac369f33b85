package store

import "github.com/quorate/quorate/api"

// resolveAppliedTunnel returns stated, which may be nil, with the AppliedKind and IsSwitching that the state keeps for w. That kind only
// ever becomes the current setting, and a switch starts only before it has, so a faulty worker cannot make its peers reopen VXLAN. A new
// worker starts at the setting.
func (st currentRules) resolveAppliedTunnel(w *Worker, stated *api.WorkerTunnel) *api.WorkerTunnel {
	if stated == nil {
		return stated
	}
	kind, isSwitching, setting := w.Tunnel.GetAppliedKind(), w.Tunnel.GetIsSwitching(), st.Network.GetTunnel()
	if kind == api.TunnelKind_TUNNEL_KIND_UNSPECIFIED || stated.AppliedKind == setting && !stated.IsSwitching {
		kind, isSwitching = setting, false
	} else if kind != setting && stated.IsSwitching && st.Network.GetAnnouncesTunnelSwitches() {
		isSwitching = true
	}
	if kind == stated.AppliedKind && isSwitching == stated.IsSwitching {
		return stated
	}
	resolved := stated.CloneVT()
	resolved.AppliedKind, resolved.IsSwitching = kind, isSwitching
	return resolved
}
