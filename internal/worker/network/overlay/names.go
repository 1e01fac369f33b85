package overlay

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// endpoint is a container under a name.
type endpoint struct {
	*workerpb.DirectoryEndpoint
	taskID  uint64
	address netip.Addr
}

// listEndpoints returns the containers of a service's leaf. Being certified, an endpoint fails to decode only if a
// later release changes its type.
func listEndpoints(service *directory.Node) (endpoints []endpoint) {
	for leaf := range service.Nested.ListLeaves() {
		value := &workerpb.DirectoryEndpoint{}
		if value.UnmarshalVT(leaf.Value) == nil && value.Address != 0 {
			endpoints = append(endpoints, endpoint{value, directory.DecodeID(leaf.Key), ConvertAddress(value.Address)})
		}
	}
	return endpoints
}

func isServing(e endpoint) bool { return !e.IsFallback }
func isReady(e endpoint) bool   { return !e.IsUnready }
func isStaying(e endpoint) bool { return !e.IsLeaving && (!e.IsFallback || e.IsUnready) }
func isAny(endpoint) bool       { return true }

// selectEndpoints returns the endpoints that pass the first of filters that any endpoint passes.
func selectEndpoints(endpoints []endpoint, filters ...func(endpoint) bool) (selected []endpoint) {
	for index := 0; index < len(filters) && len(selected) == 0; index++ {
		for _, candidate := range endpoints {
			if filters[index](candidate) {
				selected = append(selected, candidate)
			}
		}
	}
	return selected
}

func listAddresses(endpoints []endpoint) (addresses []netip.Addr) {
	for _, e := range endpoints {
		addresses = append(addresses, e.address)
	}
	return addresses
}

// planName replaces all that follows from one name of a network, or from one ingress port.
func (p *planner) planName(name directory.Selection, services *directory.Node, isKnown bool) {
	if name.Name == directory.InternalName || name.Name == directory.GuestsName {
		return
	}
	if name.IsNetwork() {
		p.retainFormerEndpoints(name.Scope, p.names[name], services)
	}
	if isKnown {
		p.names[name] = services
	} else {
		delete(p.names, name)
	}
	if !name.IsNetwork() {
		elements, records, balanced := elementMap{}, recordMap{}, planIngress(name.Name, services)
		for _, endpoints := range balanced {
			for _, e := range endpoints {
				addSentTag(elements, e)
				addEndpointState(records, e)
			}
		}
		p.elements.replace(name, elements)
		p.records.replace(name, records)
		p.balancers.replace(name, balanced)
		return
	}
	record := resolver.Name{ByService: map[netip.Addr]resolver.ServiceTasks{}}
	elements, records, balanced := elementMap{}, recordMap{}, map[balancerKey][]endpoint{}
	byService := map[uint64][]endpoint{}
	for service := range services.ListLeaves() {
		serviceID := directory.DecodeServiceID(service.Key)
		byService[serviceID] = append(byService[serviceID], listEndpoints(service)...)
	}
	for _, serviceID := range slices.Sorted(maps.Keys(byService)) {
		endpoints := byService[serviceID]
		for _, e := range endpoints {
			taskName := resolver.FormatTaskName(e.taskID)
			pointer := resolver.Name{Pointer: cmp.Or(e.Hostname, taskName)}
			if _, isGuest := directory.ParseScope(name.Scope); isGuest {
				pointer.Pointer = taskName
			}
			elements[p.getPeerElement(name.Scope, e.address)] = ""
			addSentTag(elements, e)
			addEndpointState(records, e)
			records[resolver.GetTaskKey(name.Scope, taskName)] = encodeRecord(
				resolver.Name{Hosts: []netip.Addr{e.address}},
			)
			records[resolver.GetTaskKey(name.Scope, resolver.FormatPointerName(e.address))] = encodeRecord(pointer)
		}
		if serviceID == directory.HostsID {
			record.Hosts = listAddresses(selectEndpoints(endpoints, isServing, isStaying, isAny))
			record.AreHostsFallback = !slices.ContainsFunc(endpoints, isServing)
			continue
		}
		balanced[balancerKey{serviceID: serviceID}] = endpoints
		address := ConvertAddress(directory.GetServiceAddress(p.balancers.addressRanges[0], serviceID))
		tasks := resolver.ServiceTasks{
			Tasks:     listAddresses(selectEndpoints(endpoints, isServing, isReady)),
			Peers:     listAddresses(selectEndpoints(endpoints, isStaying)),
			IsServing: slices.ContainsFunc(endpoints, isServing),
		}
		record.ByService[address] = tasks
	}
	record.CombineServices()
	if isKnown {
		records[resolver.GetNameKey(name.Scope, name.Name)] = encodeRecord(record)
	}
	p.elements.replace(name, elements)
	p.records.replace(name, records)
	p.balancers.replace(name, balanced)
}

// planIngress returns the balancer of the ingress port with name, if it has endpoints.
func planIngress(name string, services *directory.Node) map[balancerKey][]endpoint {
	// An automatic rollback can restore a port that another service has taken meanwhile. The older service gets it.
	var oldest *directory.Node
	for service := range services.ListLeaves() {
		if oldest == nil || directory.DecodeID(service.Key) < directory.DecodeID(oldest.Key) {
			oldest = service
		}
	}
	if oldest == nil {
		return nil
	}
	balanced := map[balancerKey][]endpoint{}
	for _, e := range listEndpoints(oldest) {
		for index, port := range e.IngressPorts {
			if directory.FormatIngressName(port) == name {
				key := balancerKey{port: NewPort(port.Protocol, port.Ingress)}
				e.IngressPorts = e.IngressPorts[index : index+1]
				balanced[key] = append(balanced[key], e)
				break
			}
		}
	}
	return balanced
}
