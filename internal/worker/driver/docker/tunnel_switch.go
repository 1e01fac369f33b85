package docker

import "github.com/quorate/quorate/internal/worker/driver"

var _ driver.TunnelSwitcher = (*Driver)(nil)

// IsSwitchingTunnel implements driver.TunnelSwitcher.
func (d *Driver) IsSwitchingTunnel() bool { return d.router != nil && d.router.IsSwitchingTunnel() }
