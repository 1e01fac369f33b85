package driver

// TunnelSwitcher is implemented by a Driver whose Traits can have a Tunnel.
type TunnelSwitcher interface {
	// IsSwitchingTunnel returns the current value of Tunnel.IsSwitching. It does not block, and may overlap with any other call.
	IsSwitchingTunnel() bool
}
