package store

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/directory"
)

// A service reserves the published ports of each spec that it may run without a further command, whether or not it has
// tasks. Neither a restart nor an automatic rollback can then meet a port that another service has taken meanwhile.

// publishedPort is a port number, with the flags below.
type publishedPort uint32

const (
	portFlagUDP publishedPort = 1 << (16 + iota)
	portFlagHostMode
)

func (p publishedPort) isHostMode() bool { return p&portFlagHostMode != 0 }

// describe returns, for example, "ingress port 80/tcp".
func (p publishedPort) describe() string {
	if p.isHostMode() {
		return "host port " + p.formatName()
	}
	return "ingress port " + p.formatName()
}

// formatName returns, for example, "80/tcp".
func (p publishedPort) formatName() string {
	port := &api.Port{Ingress: uint32(uint16(p))}
	if p&portFlagUDP != 0 {
		port.Protocol = "udp"
	}
	return directory.FormatIngressName(port)
}

// listPublishedPorts returns the sorted and distinct ports of specs.
func listPublishedPorts(specs ...*api.ServiceSpec) (ports []publishedPort) {
	for _, serviceSpec := range specs {
		for _, port := range serviceSpec.GetTask().GetPorts() {
			protocol := portFlagUDP * publishedPort(CountIf(port.GetProtocol() == "udp"))
			if number := port.GetPublished(); number != 0 {
				ports = append(ports, publishedPort(number)|protocol|portFlagHostMode)
			}
			if number := port.GetIngress(); number != 0 && serviceSpec.GetTask().IsContainer() {
				ports = append(ports, publishedPort(number)|protocol)
			}
		}
	}
	slices.Sort(ports)
	return slices.Compact(ports)
}

func (s *Service) getReservedPorts() []publishedPort {
	if s.reservedPorts == nil {
		return nil
	}
	return *s.reservedPorts
}

// portReservations indexes Service.reservedPorts. It is derived.
type portReservations struct {
	// keys holds each port, followed by the index of a service that reserves it.
	keys         table.Set
	ingressCount int
}

func (r *portReservations) fork() portReservations {
	return portReservations{keys: r.keys.Fork(), ingressCount: r.ingressCount}
}

// update makes the sorted ports the reservations of s.
func (r *portReservations) update(s *Service, ports []publishedPort) {
	if slices.Equal(s.getReservedPorts(), ports) {
		return
	}
	indexDifference := func(included, excluded []publishedPort, delta int) {
		for _, port := range included {
			if _, found := slices.BinarySearch(excluded, port); !found {
				indexKey(&r.keys, uint64(port)<<ServiceIndexBits|uint64(s.GetIndex()), delta)
				r.ingressCount += delta * CountIf(!port.isHostMode())
			}
		}
	}
	indexDifference(s.getReservedPorts(), ports, -1)
	indexDifference(ports, s.getReservedPorts(), 1)
	if s.reservedPorts = nil; len(ports) > 0 {
		s.reservedPorts = new(ports)
	}
}

// findPortOwner returns a service other than excluded, which may be nil, that reserves port, or nil.
func (st *Store) findPortOwner(port publishedPort, excluded *Service) *Service {
	for key := range st.portReservations.keys.Ascend(uint64(port) << ServiceIndexBits) {
		if key>>ServiceIndexBits != uint64(port) {
			break
		}
		if index := GetServiceIndex(key); excluded == nil || index != excluded.GetIndex() {
			return st.Services.Get(index)
		}
	}
	if port.isHostMode() {
		return nil
	}
	// A task whose replacement has failed keeps its ingress ports after the end of the rollout.
	for leaf := range st.Trees.Directory.FindNested(directory.IngressScope).FindNested(port.formatName()).ListLeaves() {
		if owner := st.FindService(directory.DecodePortOwnerID(leaf.Key)); owner != nil && !owner.Removed && (excluded == nil || owner.ID != excluded.ID) {
			return owner
		}
	}
	return nil
}

// CheckPortsAndNames is CheckDirectoryNames, and also rejects a port that conflicts with a reservation of another service.
// It accepts the ports in the current spec of existing, which may be nil.
func (st *Store) CheckPortsAndNames(existing *Service, next *api.ServiceSpec) error {
	if err := st.CheckDirectoryNames(existing, next); err != nil {
		return err
	}
	return st.getRules().checkPortReservations(existing, next)
}

func (st currentRules) checkPortReservations(existing *Service, next *api.ServiceSpec) error {
	var current, reserved []publishedPort
	if existing != nil {
		current, reserved = listPublishedPorts(existing.Config.Spec), existing.getReservedPorts()
	}
	ingressCount := st.portReservations.ingressCount
	for _, port := range listPublishedPorts(next) {
		if _, isCurrent := slices.BinarySearch(current, port); isCurrent {
			continue
		}
		// Services can share a host port, because their tasks go to different workers.
		for _, other := range [...]publishedPort{port &^ portFlagHostMode, port | portFlagHostMode} {
			if owner := st.findPortOwner(other, existing); owner != nil && (!port.isHostMode() || !other.isHostMode()) {
				return explainPortConflict(next, port, other, owner)
			}
		}
		if _, isReserved := slices.BinarySearch(reserved, port); !isReserved && !port.isHostMode() {
			if ingressCount++; ingressCount > maxIngressPorts {
				return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
					"the cluster has reached its quota of %d ingress ports, those that unfinished updates reserve included", maxIngressPorts)
			}
		}
	}
	return nil
}

func explainPortConflict(next *api.ServiceSpec, port, reserved publishedPort, owner *Service) error {
	reason := ""
	if !slices.Contains(listPublishedPorts(owner.Config.Spec), reserved) {
		reason = ", which keeps it until its update has succeeded"
	}
	return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q: %s conflicts with %s of service %q%s",
		next.GetName(), port.describe(), reserved.describe(), owner.GetName(), reason)
}
