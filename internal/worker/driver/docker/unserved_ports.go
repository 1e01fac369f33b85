package docker

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

var _ driver.PortReporter = (*Driver)(nil)

// ListUnservedPorts implements driver.PortReporter.
func (d *Driver) ListUnservedPorts() (ports []*api.UnservedPort, changed <-chan struct{}) {
	if d.router == nil {
		return nil, nil
	}
	return d.router.ListUnservedPorts()
}
