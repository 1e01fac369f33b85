package overlay

import (
	"cmp"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
)

// unservedPorts holds the published ports that are left to processes of the machine. Unlike a problem, the list has no delay, and no
// other fault hides it. It is safe for concurrent use.
type unservedPorts struct {
	mutex   sync.Mutex
	ports   []*api.UnservedPort
	changed wait.Signal
}

// set replaces the list. occupied have a listener, and held had one within listenerHoldTime.
func (u *unservedPorts) set(occupied, held []Port) {
	var ports []*api.UnservedPort
	for _, port := range slices.Concat(occupied, held) {
		ports = append(ports, &api.UnservedPort{Number: uint32(port.Number), IsUdp: port.IsUDP, IsHeld: !slices.Contains(occupied, port)})
	}
	slices.SortFunc(ports, func(a, b *api.UnservedPort) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.GetProtocol(), b.GetProtocol()))
	})
	ports = slices.CompactFunc(ports, (*api.UnservedPort).EqualVT)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !slices.EqualFunc(ports, u.ports, (*api.UnservedPort).EqualVT) {
		u.ports = ports
		u.changed.Notify()
	}
}

// ListUnservedPorts returns the published ports that processes of the machine have, and a channel that receives after a change.
func (r *Router) ListUnservedPorts() (ports []*api.UnservedPort, changed <-chan struct{}) {
	unserved := &r.path.uplink.unserved
	unserved.mutex.Lock()
	defer unserved.mutex.Unlock()
	return unserved.ports, unserved.changed
}

func formatPorts(ports []Port) string {
	var names []string
	for _, port := range ports {
		names = append(names, port.String())
	}
	slices.Sort(names)
	return joinValues(slices.Compact(names))
}
