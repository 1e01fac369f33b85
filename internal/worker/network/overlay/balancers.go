package overlay

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/nftables"
)

// balancerKey identifies either a service or an ingress port.
type balancerKey struct {
	serviceID uint64
	port      Port
}

// balancer spreads the connections to a virtual address or an ingress port.
type balancer struct {
	// scopes holds the scopes with a name that leads to it.
	scopes map[string]*scopeEndpoints
	// endpoints holds those of all scopes. The endpoints of an ingress port have only that one in IngressPorts.
	endpoints []endpoint
	// targets holds the addresses that get new connections.
	targets []netip.Addr
}

// scopeEndpoints holds the endpoints of a balancer on one network, or those of its ingress port.
type scopeEndpoints struct {
	// nameCount is the number of names that lead to them.
	nameCount int
	endpoints []endpoint
}

// addressState is what the balancers know of a task's address.
type addressState struct {
	users map[balancerKey]bool
	// readyAt is when the address was first seen as ready, or zero.
	readyAt time.Time
	isDead  bool
}

// balancers chooses the targets of connections. Probes can only narrow the certified endpoints, and never to none.
type balancers struct {
	elements *entries[nftables.Element]
	// addressRanges is never empty.
	addressRanges []*api.AddressRange
	// isDead reports whether the task at address, which has been ready since readyAt, is known to be gone or
	// unreachable.
	isDead       func(address netip.Addr, readyAt time.Time) bool
	isLocalTask  func(address netip.Addr) bool
	getNetworkID func(network string) int

	byKey  map[balancerKey]*balancer
	byName map[directory.Selection][]balancerKey
	// changedKeys holds the balancers that await planChanges.
	changedKeys map[balancerKey]bool
	// subnets holds the addresses of all endpoints.
	subnets map[netip.Prefix]map[netip.Addr]*addressState

	// ingressPorts holds the ports that have targets.
	ingressPorts map[Port]bool
	// staleAddresses collects the addresses whose flows must be balanced and filtered again.
	staleAddresses staleAddresses
}

func newBalancers(elements *entries[nftables.Element]) *balancers {
	return &balancers{
		elements: elements, addressRanges: directory.ListAddressRanges(nil),
		isDead: func(netip.Addr, time.Time) bool { return false }, isLocalTask: func(netip.Addr) bool { return false },
		byKey: map[balancerKey]*balancer{}, byName: map[directory.Selection][]balancerKey{},
		subnets: map[netip.Prefix]map[netip.Addr]*addressState{}, ingressPorts: map[Port]bool{},
		staleAddresses: staleAddresses{}, changedKeys: map[balancerKey]bool{},
	}
}

// replace sets the balancers to which name leads.
func (bs *balancers) replace(name directory.Selection, next map[balancerKey][]endpoint) {
	previousKeys := bs.byName[name]
	delete(bs.byName, name)
	for key, endpoints := range next {
		if bs.byKey[key] == nil {
			bs.byKey[key] = &balancer{scopes: map[string]*scopeEndpoints{}}
		}
		bs.byName[name] = append(bs.byName[name], key)
		scopes := bs.byKey[key].scopes
		scope := cmp.Or(scopes[name.Scope], &scopeEndpoints{})
		scopes[name.Scope], bs.changedKeys[key] = &scopeEndpoints{scope.nameCount + 1, endpoints}, true
	}
	for _, key := range previousKeys {
		scopes := bs.byKey[key].scopes
		if scopes[name.Scope].nameCount--; scopes[name.Scope].nameCount == 0 {
			delete(scopes, name.Scope)
			bs.changedKeys[key] = true
		}
	}
}

// planChanges must follow a series of calls of replace.
func (bs *balancers) planChanges() {
	for key := range bs.changedKeys {
		var endpoints []endpoint
		for _, scope := range bs.byKey[key].scopes {
			endpoints = append(endpoints, scope.endpoints...)
		}
		if bs.setEndpoints(key, endpoints); len(bs.byKey[key].scopes) == 0 {
			delete(bs.byKey, key)
		}
	}
	bs.changedKeys = map[balancerKey]bool{}
}

func (bs *balancers) getState(address netip.Addr) *addressState {
	return bs.subnets[getSubnet(address)][address]
}

func (bs *balancers) setEndpoints(key balancerKey, endpoints []endpoint) {
	b, isKept := bs.byKey[key], map[netip.Addr]bool{}
	for _, e := range endpoints {
		isKept[e.address] = true
		bs.addUser(key, e)
	}
	for _, e := range b.endpoints {
		if !isKept[e.address] {
			bs.removeUser(key, e.address)
		}
	}
	b.endpoints = endpoints
	bs.planBalancer(key)
}

func (bs *balancers) addUser(key balancerKey, e endpoint) {
	subnet := getSubnet(e.address)
	if bs.subnets[subnet] == nil {
		bs.subnets[subnet] = map[netip.Addr]*addressState{}
	}
	state := bs.getState(e.address)
	if state == nil {
		state = &addressState{users: map[balancerKey]bool{}}
		bs.subnets[subnet][e.address] = state
	}
	state.users[key] = true
	if isReady(e) && state.readyAt.IsZero() {
		state.readyAt = time.Now()
		state.isDead = bs.isDead(e.address, state.readyAt)
	}
}

func (bs *balancers) removeUser(key balancerKey, address netip.Addr) {
	subnet, state := getSubnet(address), bs.getState(address)
	if state == nil {
		return
	}
	delete(state.users, key)
	if len(state.users) > 0 {
		return
	}
	if !bs.isLocalTask(address) {
		bs.staleAddresses.addAddress(address, formerEndpoint)
	}
	delete(bs.subnets[subnet], address)
	if len(bs.subnets[subnet]) == 0 {
		delete(bs.subnets, subnet)
	}
}

func (bs *balancers) hasEndpoints(subnet netip.Prefix) bool { return bs.subnets[subnet] != nil }

func (bs *balancers) hasDeadEndpoint(subnet netip.Prefix) bool {
	for _, state := range bs.subnets[subnet] {
		if state.isDead {
			return true
		}
	}
	return false
}

// refreshSubnet must be called when the result of isDead may have changed for addresses in subnet.
func (bs *balancers) refreshSubnet(subnet netip.Prefix) {
	affected := map[balancerKey]bool{}
	for address, state := range bs.subnets[subnet] {
		isDead := !state.readyAt.IsZero() && bs.isDead(address, state.readyAt)
		if isDead == state.isDead {
			continue
		}
		state.isDead = isDead
		for key := range state.users {
			affected[key] = true
		}
	}
	for key := range affected {
		bs.planBalancer(key)
	}
}

// selectTargets returns those of endpoints that get new connections. A lower class is a better one.
func (bs *balancers) selectTargets(endpoints []endpoint) (selected []endpoint, class int) {
	isAlive := func(e endpoint) bool { return !bs.getState(e.address).isDead }
	filters := []func(endpoint) bool{
		func(e endpoint) bool { return isServing(e) && isAlive(e) },
		func(e endpoint) bool { return isReady(e) && isAlive(e) },
		isServing, isReady,
	}
	for class, filter := range filters {
		if selected = selectEndpoints(endpoints, filter); len(selected) > 0 {
			return selected[:min(len(selected), directory.MaxSelectedEndpoints)], class
		}
	}
	return nil, len(filters)
}

func (bs *balancers) planBalancer(key balancerKey) {
	b := bs.byKey[key]
	selected, byNetwork := bs.selectTargetsByNetwork(b)
	targets := listAddresses(selected)
	for _, address := range b.targets {
		if !slices.Contains(targets, address) {
			bs.staleAddresses.addAddress(address, formerTarget)
		}
	}
	b.targets = targets

	elements, verdict := elementMap{}, fmt.Sprint("jump pick_", len(selected))
	switch {
	case key.serviceID == 0 && len(selected) == 0:
		delete(bs.ingressPorts, key.port)
	case key.serviceID == 0:
		bs.ingressPorts[key.port] = true
		elements[nftables.Element{Set: "ingress_ports", Key: key.port.formatKey()}] = verdict
		for index, e := range selected {
			target := nftables.Element{Set: "ingress_targets", Key: fmt.Sprintf("%s . %d", key.port.formatKey(), index)}
			elements[target] = fmt.Sprintf("%s . %d", e.address, e.IngressPorts[0].Target)
		}
	case len(b.scopes) > 0:
		if len(selected) == 0 {
			verdict = "goto refuse"
		} else if byNetwork != nil {
			verdict = "jump pick_network"
		}
		for _, addressRange := range bs.addressRanges {
			address := ConvertAddress(directory.GetServiceAddress(addressRange, key.serviceID))
			elements[nftables.Element{Set: "services", Key: address.String()}] = verdict
			addNetworkTargets(elements, address, byNetwork)
			for index, e := range selected {
				elements[nftables.Element{Set: "service_targets", Key: fmt.Sprintf("%s . %d", address, index)}] = e.address.String()
			}
		}
	}
	bs.elements.replace(key, elements)
}
