package overlay

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/nftables"
	"github.com/quorate/quorate/internal/worker/network/peering"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

var (
	routesSelection  = peering.RoutesSelection
	ingressSelection = directory.Selection{Scope: directory.IngressScope}
)

type (
	elementMap = map[nftables.Element]string
	recordMap  = map[resolver.Key]string
)

// planner derives the elements of the router's sets and the resolver's records from the local tasks and the directory.
// It does no I/O, and each change costs in proportion to the names that it affects.
type planner struct {
	elements  *entries[nftables.Element]
	records   *entries[resolver.Key]
	balancers *balancers

	tasks  map[uint64]*localTask
	tunnel api.TunnelKind
	// view holds the selections that are in effect. names and networks are derived from it.
	view     discovery.View
	names    map[directory.Selection]*directory.Node
	networks map[string]networkState
	// networkIDs numbers the networks for the sets, so that no text of a spec reaches nft.
	networkIDs     map[string]int
	usedNetworkIDs map[int]bool
	// formerEndpoints holds when the elements of each owner expire.
	formerEndpoints map[formerEndpointOwner]time.Time
}

// networkState is what the worker knows of a network that it has fetched.
type networkState struct{ isLarge, knowsInternal, isInternal bool }

// The owners of entries, besides a directory.Selection for a name and a balancerKey.
type (
	taskOwner    uint64
	networkOwner string
	routerOwner  struct{}
)

func newPlanner(setElement func(nftables.Element, *string), setRecord func(resolver.Key, *string)) *planner {
	elements := newRouterElements(setElement)
	p := &planner{
		elements: elements, records: newEntries(setRecord), balancers: newBalancers(elements),
		tasks: map[uint64]*localTask{},
		names: map[directory.Selection]*directory.Node{}, networks: map[string]networkState{},
		networkIDs: map[string]int{}, usedNetworkIDs: map[int]bool{}, formerEndpoints: map[formerEndpointOwner]time.Time{},
	}
	p.balancers.getNetworkID = p.getNetworkID
	return p
}

func encodeRecord(record any) string {
	// Records hold only strings, flags and addresses.
	encoded, _ := json.Marshal(record)
	return string(encoded)
}

// maxNetworkID keeps an ID below the bits of the mark that select a routing table.
const maxNetworkID = tasksMark - 1

// getNetworkID derives the ID from the name, so that a restarted agent changes no ID between two lookups of a packet.
func (p *planner) getNetworkID(network string) int {
	if p.networkIDs[network] == 0 {
		hash := certificate.HashTagged("quorate/network-id/v1", []byte(network))
		id := int(binary.BigEndian.Uint32(hash[:])%maxNetworkID) + 1
		for p.usedNetworkIDs[id] {
			id = id%maxNetworkID + 1
		}
		p.networkIDs[network], p.usedNetworkIDs[id] = id, true
	}
	return p.networkIDs[network]
}

func (p *planner) getPeerElement(network string, address netip.Addr) nftables.Element {
	return nftables.Element{Set: "peers", Key: fmt.Sprintf("%d . %s", p.getNetworkID(network), address)}
}

// setTasks applies changes, in which a nil task is a removal.
func (p *planner) setTasks(changes map[uint64]*localTask) {
	if len(changes) == 0 {
		return
	}
	for taskID, task := range changes {
		if previous := p.tasks[taskID]; previous != nil && task == nil {
			p.balancers.staleAddresses.addAddress(previous.Address, formerTask)
		}
		if task == nil {
			delete(p.tasks, taskID)
		} else {
			p.tasks[taskID] = task
		}
		p.planTask(taskID, task)
	}
	p.planReport()
}

// setTunnel tells other workers the setting that this one has applied.
func (p *planner) setTunnel(tunnel api.TunnelKind) {
	if tunnel != p.tunnel {
		p.tunnel = tunnel
		p.planReport()
	}
}

func (p *planner) planReport() {
	report := p.reportTasks(false)
	var processes []resolver.TaskProcess
	for _, taskID := range slices.Sorted(maps.Keys(p.tasks)) {
		if task := p.tasks[taskID]; task.process != nil && task.process.pid != 0 && !task.isUnready {
			processes = append(processes, resolver.TaskProcess{PID: task.process.pid, BitIndex: report.getBitIndex(task.Address)})
		}
	}
	p.records.replace(routerOwner{}, recordMap{
		resolver.ProbeKey: encodeRecord(append(report, byte(p.tunnel))), resolver.ProcessesKey: encodeRecord(processes),
	})
}

func (p *planner) reportTasks(includesUnready bool) (report taskReport) {
	for _, taskID := range slices.Sorted(maps.Keys(p.tasks)) {
		if task := p.tasks[taskID]; includesUnready || !task.isUnready {
			report = report.add(task.Address)
		}
	}
	return report
}

func (p *planner) planTask(taskID uint64, task *localTask) {
	elements, records := elementMap{}, recordMap{}
	defer func() {
		p.elements.replace(taskOwner(taskID), elements)
		p.records.replace(taskOwner(taskID), records)
	}()
	if task == nil {
		return
	}
	address := task.Address.String()
	elements[nftables.Element{Set: "tasks", Key: fmt.Sprintf("%q . %s", getLinkName(task.Address), address)}] = ""
	elements[nftables.Element{Set: "task_addresses", Key: address}] = ""
	addAcceptedTag(elements, taskID, task.Address)
	addAcceptedNumber(elements, taskID, task.Address)
	addSentNumber(elements, taskID, task.Address)
	for index, network := range task.Networks {
		membership := nftables.Element{Set: "memberships", Key: fmt.Sprintf("%s . %d", address, index)}
		elements[membership], elements[p.getPeerElement(task.getPeerScope(network), task.Address)] = strconv.Itoa(
			p.getNetworkID(network),
		), ""
	}
	scopes := p.listScopes(task)
	for index, scope := range scopes[len(task.Networks):] {
		elements[nftables.Element{Set: "memberships", Key: fmt.Sprintf("%s . %d", address, task.countMemberships()+index)}] = strconv.Itoa(p.getNetworkID(scope))
	}
	if slices.ContainsFunc(scopes, func(network string) bool { return p.networks[network].isLarge }) {
		elements[nftables.Element{Set: "large_network_tasks", Key: address}] = ""
	}
	isExternal, isKnown := p.findExternalAccess(task)
	if isExternal {
		elements[nftables.Element{Set: "external_tasks", Key: address}] = ""
	} else if isKnown {
		elements[nftables.Element{Set: "internal_tasks", Key: address}] = ""
	}
	if task.process != nil {
		for _, port := range task.HostPorts {
			elements[nftables.Element{Set: "host_ports", Key: port.Port.formatKey()}] = fmt.Sprintf(
				"%s . %d",
				address,
				port.Target,
			)
		}
	}
	// The resolver forwards from the worker's namespace. The label of a container of release 0.3.0 can have such a server.
	servers := slices.DeleteFunc(slices.Clone(task.DNSServers), LeadsToLoopback)
	records[resolver.GetClientKey(task.Address)] = encodeRecord(resolver.Client{
		Networks: scopes, IsInternal: !isExternal, Servers: servers,
		HasNextServer: task.HasNextDNSServer || (len(servers) == 0 && len(task.DNSServers) > 0),
	})
}

// findExternalAccess reports whether task has a network that no service declares internal. A task gets no access
// while that is unknown.
func (p *planner) findExternalAccess(task *localTask) (isExternal, isKnown bool) {
	if task.IsInternal || len(task.Networks) == 0 {
		return !task.IsInternal, true
	}
	isKnown = true
	for _, network := range task.Networks {
		state := p.networks[network]
		if state.knowsInternal && !state.isInternal {
			return true, true
		}
		isKnown = isKnown && state.knowsInternal
	}
	return false, isKnown
}

// setAddressRanges gives every service a virtual address in each of ranges. Names resolve to the first.
func (p *planner) setAddressRanges(ranges []*api.AddressRange) {
	if slices.EqualFunc(ranges, p.balancers.addressRanges, (*api.AddressRange).EqualVT) {
		return
	}
	p.balancers.addressRanges = ranges
	for name, services := range p.names {
		p.planName(name, services, true)
	}
	p.balancers.planChanges()
}

// nameChange is the new content of a name. A name of a large network can be known without existing.
type nameChange struct {
	services *directory.Node
	isKnown  bool
}

func (p *planner) applyView(view discovery.View) {
	next, networks := selectEffectiveView(view)
	changes := map[directory.Selection]nameChange{}
	for selection, content := range p.view {
		if _, isKept := next[selection]; !isKept {
			listChanges(selection, content, nil, false, changes)
		}
	}
	for selection, content := range next {
		if previous, exists := p.view[selection]; !exists || previous.GetHash() != content.GetHash() {
			listChanges(selection, previous, content, true, changes)
		}
	}
	p.view = next
	for name, change := range changes {
		p.planName(name, change.services, change.isKnown)
	}
	p.balancers.planChanges()
	p.planNetworks(networks)
}

// selectEffectiveView keeps one source for each name: its whole network or, if that is large, the name's own selection.
func selectEffectiveView(view discovery.View) (discovery.View, map[string]networkState) {
	effective, networks := discovery.View{}, map[string]networkState{}
	for selection, content := range view {
		whole := directory.Selection{Scope: selection.Scope}
		isLarge := whole.IsTooLarge(view[whole])
		if selection.HasEndpoints() && isLarge == (selection != whole) {
			effective[selection] = content
		}
		if _, isGuestScope := directory.ParseScope(selection.Scope); selection != whole || !selection.IsNetwork() || isGuestScope && content == nil {
			continue
		}
		declarations, isKnown := content.FindNested(directory.InternalName), true
		if isLarge {
			declarations, isKnown = view[directory.Selection{Scope: selection.Scope, Name: directory.InternalName}]
		}
		networks[selection.Scope] = networkState{
			isLarge:       isLarge,
			knowsInternal: isKnown,
			isInternal:    declarations != nil,
		}
	}
	return effective, networks
}

// listChanges adds the names that differ between two contents of selection.
func listChanges(
	selection directory.Selection,
	previous, next *directory.Node,
	isSelected bool,
	changes map[directory.Selection]nameChange,
) {
	if selection.Name != "" {
		changes[selection] = nameChange{next, isSelected}
		return
	}
	directory.VisitChanges(previous, next, func(name string, leaf *directory.Node) {
		change := nameChange{}
		if leaf != nil {
			change = nameChange{leaf.Nested, true}
		}
		changes[directory.Selection{Scope: selection.Scope, Name: name}] = change
	})
}

func (p *planner) planNetworks(networks map[string]networkState) {
	isChanged := map[string]bool{}
	for network := range p.networks {
		if _, isKept := networks[network]; !isKept {
			isChanged[network] = true
			p.records.replace(networkOwner(network), nil)
		}
	}
	for network, state := range networks {
		if previous, exists := p.networks[network]; !exists || previous != state {
			isChanged[network] = true
			record := encodeRecord(resolver.Network{IsLarge: state.isLarge})
			p.records.replace(networkOwner(network), recordMap{resolver.GetNetworkKey(network): record})
		}
	}
	p.networks = networks
	if len(isChanged) == 0 {
		return
	}
	for taskID, task := range p.tasks {
		if slices.ContainsFunc(task.Networks, func(network string) bool { return isChanged[network] || isChanged[directory.GetGuestScope(network)] }) {
			p.planTask(taskID, task)
		}
	}
}

// countMemberships returns the largest number of networks of a local task.
func (p *planner) countMemberships() (count int) {
	for _, task := range p.tasks {
		count = max(count, task.countMemberships()+len(p.listGuestScopes(task)))
	}
	return count
}

// listHostPorts returns the ports that running tasks publish in host mode.
func (p *planner) listHostPorts() map[Port]*localTask {
	ports := map[Port]*localTask{}
	for _, task := range p.tasks {
		for _, port := range task.HostPorts {
			if task.process != nil {
				ports[port.Port] = task
			}
		}
	}
	return ports
}

// findIngressTask returns a local task among the endpoints of an ingress port, or nil.
func (p *planner) findIngressTask(port Port) *localTask {
	if b := p.balancers.byKey[balancerKey{port: port}]; b != nil {
		for _, e := range b.endpoints {
			if task := p.tasks[e.taskID]; task != nil {
				return task
			}
		}
	}
	return nil
}

// taskReport tells other workers which tasks can take connections. For each subnet, it has its first address and one bit for each
// host. The response to a probe ends with one more byte, the api.TunnelKind, which release 0.4.0 omits and ignores.
// A further byte says that the responder still sends to the prober on the previous tunnel. Release 0.5.0 omits and ignores that.
type taskReport []byte

const reportEntryBytes = 4 + directory.SubnetSize/8

// getBitIndex returns the position of the bit of address, or -1 if r lacks its subnet.
func (r taskReport) getBitIndex(address netip.Addr) int {
	for offset := 0; offset+reportEntryBytes <= len(r); offset += reportEntryBytes {
		if [4]byte(r[offset:]) == getSubnet(address).Addr().As4() {
			return 8*(offset+4) + getHostNumber(address)
		}
	}
	return -1
}

func (r taskReport) getTunnel() api.TunnelKind {
	if len(r)%reportEntryBytes == 0 {
		return api.TunnelKind_TUNNEL_KIND_UNSPECIFIED
	}
	return api.TunnelKind(r[len(r)/reportEntryBytes*reportEntryBytes])
}

func (r taskReport) isOnPreviousTunnel() bool { return len(r)%reportEntryBytes > 1 }

func (r taskReport) add(address netip.Addr) taskReport {
	if r.getBitIndex(address) < 0 {
		r = slices.Concat(r, getSubnet(address).Addr().AsSlice(), make([]byte, directory.SubnetSize/8))
	}
	index := r.getBitIndex(address)
	r[index/8] |= 1 << (index % 8)
	return r
}

func (r taskReport) contains(address netip.Addr) bool {
	index := r.getBitIndex(address)
	return index >= 0 && r[index/8]&(1<<(index%8)) != 0
}
