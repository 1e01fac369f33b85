package driver

import "github.com/quorate/quorate/api"

// PortReporter is implemented by a Driver that leaves a published port to a process of the machine that has it.
type PortReporter interface {
	// ListUnservedPorts returns those ports in ascending order, and a channel that receives after the list has changed. It has one
	// caller, does not block, and may overlap with any other call.
	ListUnservedPorts() (ports []*api.UnservedPort, changed <-chan struct{})
}
