package overlay

import (
	"bytes"
	"iter"
	"maps"
	"net/netip"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/overlay/resolver"
)

var (
	routesSelection  = directory.Selection{Scope: directory.RoutesScope}
	ingressSelection = directory.Selection{Scope: directory.IngressScope}
)

// networkPlan lets Members, the local tasks of a network, connect to Peers.
type networkPlan struct{ Members, Peers []netip.Addr }

// ingressPort is a port of every container worker.
type ingressPort struct {
	Protocol string
	Number   uint32
}

// ingressPlan leads an ingress port to Targets.
type ingressPlan struct {
	ingressPort
	Targets []netip.AddrPort
}

// listValues iterates over the values in trie. Being certified, they fail to decode only if a later release changes
// their type.
func listValues[M any, P interface {
	*M
	api.Message
}](trie *directory.Node) iter.Seq[P] {
	return func(yield func(P) bool) {
		for leaf := range trie.ListLeaves() {
			if value := P(new(M)); value.UnmarshalVT(leaf.Value) == nil && !yield(value) {
				return
			}
		}
	}
}

func listRoutes(view discovery.View) (routes []*workerpb.DirectoryRoute) {
	for group := range listValues[workerpb.DirectoryRoutes](view[routesSelection]) {
		routes = append(routes, group.Routes...)
	}
	return routes
}

// listEndpoints returns the containers of a service, and those of them that get new connections.
func listEndpoints(service *directory.Node) (all, preferred []*workerpb.DirectoryEndpoint) {
	for endpoint := range listValues[workerpb.DirectoryEndpoint](service.Nested) {
		if endpoint.Address != 0 && !endpoint.IsUnready {
			if all = append(all, endpoint); !endpoint.IsFallback {
				preferred = append(preferred, endpoint)
			}
		}
	}
	if len(preferred) == 0 {
		return all, all
	}
	return all, preferred
}

// findSubnet returns the subnet of the newest task or, without tasks, that of the worker's route. It may be invalid.
func (in *inputs) findSubnet() Subnet {
	if len(in.tasks) > 0 {
		return GetSubnet(in.tasks[slices.Max(slices.Collect(maps.Keys(in.tasks)))].Address)
	}
	for _, route := range listRoutes(in.view) {
		if bytes.Equal(route.KeyPrefix, in.workerKey[:directory.KeyPrefixLength]) {
			return GetSubnet(ConvertAddress(route.Subnet))
		}
	}
	return Subnet{}
}

func (in *inputs) groupTasksByNetwork() map[string][]netip.Addr {
	members := map[string][]netip.Addr{}
	for _, task := range in.tasks {
		for _, network := range task.Networks {
			members[network] = append(members[network], task.Address)
		}
	}
	return members
}

func sortAddresses(addresses []netip.Addr) []netip.Addr {
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.Compact(addresses)
}

// planRules returns the content of the nftables table, without its workers. Equal inputs give equal plans.
func (in *inputs) planRules(subnet Subnet) *rulesPlan {
	plan := &rulesPlan{Subnet: subnet, Services: map[string][]netip.Addr{}, Ingress: in.planIngress()}
	for _, task := range in.tasks {
		if plan.Tasks = append(plan.Tasks, task.Address); !task.IsInternal {
			plan.ExternalTasks = append(plan.ExternalTasks, task.Address)
		}
	}
	plan.Tasks, plan.ExternalTasks = sortAddresses(plan.Tasks), sortAddresses(plan.ExternalTasks)
	members, peers := in.groupTasksByNetwork(), in.groupTasksByNetwork()
	for selection, content := range in.view {
		if members[selection.Scope] == nil {
			continue
		}
		for _, service := range listServices(selection, content) {
			all, preferred := listEndpoints(service)
			peers[selection.Scope] = append(peers[selection.Scope], listAddresses(all)...)
			// Of two copies of a service, either will do: they converge with the next update.
			plan.Services[getServiceAddress(service).String()] = listAddresses(preferred)
		}
	}
	for _, network := range slices.Sorted(maps.Keys(members)) {
		plan.Networks = append(plan.Networks, networkPlan{sortAddresses(members[network]), sortAddresses(peers[network])})
	}
	return plan
}

// listServices iterates over the names and service leaves in the content of a selection.
func listServices(selection directory.Selection, content *directory.Node) iter.Seq2[string, *directory.Node] {
	if selection.Name != "" {
		content = (*directory.Node)(nil).Set(selection.Name, nil, content)
	}
	return func(yield func(string, *directory.Node) bool) {
		for name := range content.ListLeaves() {
			for service := range name.Nested.ListLeaves() {
				if directory.DecodeID(service.Key) != directory.HostsID && !yield(name.Key, service) {
					return
				}
			}
		}
	}
}

func getServiceAddress(service *directory.Node) netip.Addr {
	return ConvertAddress(directory.GetServiceAddress(nil, directory.DecodeID(service.Key)))
}

func listAddresses(endpoints []*workerpb.DirectoryEndpoint) (addresses []netip.Addr) {
	for _, endpoint := range endpoints {
		addresses = append(addresses, ConvertAddress(endpoint.Address))
	}
	return addresses
}

func (in *inputs) planIngress() (plans []ingressPlan) {
	for name := range in.view[ingressSelection].ListLeaves() {
		// An automatic rollback can restore a port that another service has taken meanwhile. The older service gets it.
		var oldest *directory.Node
		for service := range name.Nested.ListLeaves() {
			if oldest == nil || directory.DecodeID(service.Key) < directory.DecodeID(oldest.Key) {
				oldest = service
			}
		}
		plan := ingressPlan{ingressPort: ingressPort{Protocol: "tcp"}}
		_, preferred := listEndpoints(oldest)
		for _, endpoint := range preferred {
			for _, port := range endpoint.IngressPorts {
				if directory.FormatIngressName(port) != name.Key {
					continue
				}
				if plan.Number = port.Ingress; port.Protocol == "udp" {
					plan.Protocol = "udp"
				}
				plan.Targets = append(plan.Targets, netip.AddrPortFrom(ConvertAddress(endpoint.Address), uint16(port.Target)))
			}
		}
		if len(plan.Targets) > 0 {
			plans = append(plans, plan)
		}
	}
	return plans
}

// planNames returns the resolver's records.
func (in *inputs) planNames() *resolver.Table {
	table := &resolver.Table{Clients: map[netip.Addr]resolver.Client{}, Networks: map[string]*resolver.Network{}}
	for _, task := range in.tasks {
		table.Clients[task.Address] = resolver.Client{Networks: task.Networks, IsInternal: task.IsInternal, HasOwnServers: task.HasOwnDNSServers}
		for _, network := range task.Networks {
			table.Networks[network] = &resolver.Network{Names: map[string]resolver.Addresses{}}
		}
	}
	for selection, content := range in.view {
		network, whole := table.Networks[selection.Scope], directory.Selection{Scope: selection.Scope}
		isLarge := whole.IsTooLarge(in.view[whole])
		switch {
		case network == nil, selection != whole && !isLarge:
			continue
		case selection == whole:
			network.IsComplete, network.IsLarge = !isLarge, isLarge
		default:
			network.Names[selection.Name] = resolver.Addresses{}
		}
		for name, service := range listServices(selection, content) {
			_, preferred := listEndpoints(service)
			known := network.Names[name]
			network.Names[name] = resolver.Addresses{
				Services: append(known.Services, getServiceAddress(service)), Tasks: append(known.Tasks, listAddresses(preferred)...),
			}
		}
	}
	return table
}
