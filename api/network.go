package api

import "fmt"

// MaxProblemMessageBytes is the longest WorkerProblem.Message.
const MaxProblemMessageBytes = 200

// FormatPrefix returns r, which may be nil for the range of feature level 2, in CIDR notation.
func (r *AddressRange) FormatPrefix() string {
	if r == nil {
		return "240.0.0.0/5"
	}
	address := r.Address
	return fmt.Sprintf("%d.%d.%d.%d/%d", address>>24, uint8(address>>16), uint8(address>>8), uint8(address), r.PrefixLength)
}

// FormatName returns the name that users know k by.
func (k TunnelKind) FormatName() string {
	switch k {
	case TunnelKind_TUNNEL_KIND_WIREGUARD:
		return "wireguard"
	case TunnelKind_TUNNEL_KIND_VXLAN:
		return "vxlan"
	default:
		return "upgrading"
	}
}

// RoutesOnDemandName is the name that users know NetworkSettings.HasRoutesOnDemand by.
const RoutesOnDemandName = "on-demand"

// FormatRoutes returns the name of the way in which workers get their routes under s, which may be nil.
func (s *NetworkSettings) FormatRoutes() string {
	if s.GetHasRoutesOnDemand() {
		return RoutesOnDemandName
	}
	return "full-mesh"
}

// FormatChanges describes the fields of u that are set.
func (u *UpdateNetwork) FormatChanges() (changes []string) {
	if u.AddressRange != nil {
		changes = append(changes, "address range "+u.AddressRange.FormatPrefix())
	}
	if u.Tunnel != TunnelKind_TUNNEL_KIND_UNSPECIFIED {
		changes = append(changes, "tunnel "+u.Tunnel.FormatName())
	}
	if u.EnableRoutesOnDemand {
		changes = append(changes, "routes "+RoutesOnDemandName)
	}
	return changes
}

// IsChangingTo reports whether the worker of t, which may be nil, may send on another tunnel than setting.
func (t *WorkerTunnel) IsChangingTo(setting TunnelKind) bool {
	return t.GetIsSwitching() || t.GetAppliedKind() != TunnelKind_TUNNEL_KIND_UNSPECIFIED && t.GetAppliedKind() != setting
}
