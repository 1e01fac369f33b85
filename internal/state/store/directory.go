package store

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The directory of service networks is derived from the services, tasks and workers. It is empty at feature level 1,
// which has no networks, ingress ports or container workers.

func listIngressPorts(taskSpec *api.TaskSpec) (ports []*api.Port) {
	for _, port := range taskSpec.GetPorts() {
		if port.GetIngress() != 0 && taskSpec.IsContainer() {
			ports = append(ports, port)
		}
	}
	return ports
}

// getOwnScope returns the scope in which the tasks with attachment have their endpoints.
func getOwnScope(attachment *api.NetworkAttachment) string {
	if attachment.GetGuest() {
		return directory.GetGuestScope(attachment.GetName())
	}
	return attachment.GetName()
}

// listNames returns the names under which a service with template t, which may be nil, is reachable.
func (t *Template) listNames() (names []directory.Selection) {
	if t == nil {
		return nil
	}
	for _, network := range t.Spec.GetNetworks() {
		if network.GetGuest() {
			names = append(names, directory.Selection{Scope: getOwnScope(network), Name: directory.FormatGuestName(stable.ToLower(t.ServiceName))})
			continue
		}
		for _, name := range append([]string{t.ServiceName}, network.GetAliases()...) {
			names = append(names, directory.Selection{Scope: network.GetName(), Name: stable.ToLower(name)})
		}
	}
	for _, port := range listIngressPorts(t.Spec) {
		names = append(names, directory.Selection{Scope: directory.IngressScope, Name: directory.FormatIngressName(port)})
	}
	return names
}

// GetAttachments returns the networks and the ingress ports of t. The caller must not modify them.
func (t *Template) GetAttachments() []directory.Selection { return t.attachments }

// listMarkerNames returns directory.GuestsName for each network of which t, which may be nil, is a guest, and
// directory.InternalName for each other one that it declares internal.
func (t *Template) listMarkerNames() (names []directory.Selection) {
	if t == nil || !t.Spec.IsContainer() {
		return nil
	}
	for _, network := range t.Spec.GetNetworks() {
		if network.GetGuest() {
			names = append(names, directory.Selection{Scope: network.GetName(), Name: directory.GuestsName})
		} else if network.GetInternal() {
			names = append(names, directory.Selection{Scope: network.GetName(), Name: directory.InternalName})
		}
	}
	return names
}

// publishEndpoint records next, the new version of the task subject of s. next is nil after the task's exit.
func (st *Store) publishEndpoint(s *Service, subject, next *Task) {
	if next == nil {
		st.releaseAddress(subject)
	}
	if !subject.Template.hasEndpoint {
		return
	}
	taskSpec := subject.Template.Spec
	ports := listIngressPorts(taskSpec)
	var endpoint workerpb.DirectoryEndpoint
	hasOwnName := subject.Address != 0 && !st.IsBelowLevel3()
	if hasOwnName {
		workerName := st.GetWorkerOf(subject.ID).Spec.GetName()
		endpoint.Hostname = spec.ExpandHostname(
			taskSpec.GetContainer().GetHostname(), subject.Template.ServiceName, workerName, subject.ID, subject.GetPublicSlot())
	}
	var value []byte
	if next != nil && (next.isListedAsReady() || (hasOwnName && !next.Held)) {
		endpoint.Address, endpoint.IngressPorts, endpoint.Route = next.Address, ports, st.encodeEndpointRoute(next)
		endpoint.IsFallback, endpoint.IsUnready = !next.isListedAsReady() || next.IsStopping() || next.Lost, !next.isListedAsReady()
		endpoint.IsLeaving = hasOwnName && (next.IsStopping() || next.Lost || next.Failing)
		value = api.AppendEncoded([]byte{}, &endpoint)
	}
	key := directory.EncodeID(subject.ID)
	attachments := st.getRules().listEndpointAttachments(subject.Template)
	if st.isLoading() {
		st.addLoadedEndpoint(s, loadedEndpoint{attachments, key, value})
	} else {
		st.Block.SearchCost += SlotWriteCost * (s.publication.setEndpoint(attachments, key, value) - 1)
	}
	s.publication.hasChanged = true
	if endpoint.Hostname == "" {
		return
	}
	for _, network := range taskSpec.GetNetworks() {
		if !network.GetGuest() {
			st.writeHostname(directory.Selection{Scope: network.GetName(), Name: endpoint.Hostname}, key, value)
		}
	}
}

// writeHostname sets the endpoint of the task with key under its host name. A nil value deletes it.
func (st *Store) writeHostname(name directory.Selection, key string, value []byte) {
	hostsKey := directory.EncodeID(directory.HostsID)
	groupsName := directory.Selection{Scope: directory.HostGroupsScope, Name: name.Scope + " " + name.Name}
	classes := groupsName.FindContent(st.Trees.Directory)
	groups := endpointGroups{isDivided: classes != nil}
	for class := range groups.tries {
		groups.tries[class] = classes.FindNested(directory.EncodeID(uint64(class)))
	}
	if !groups.isDivided {
		groups.tries[0] = name.FindContent(st.Trees.Directory).FindNested(hostsKey)
	}
	groups.setEndpoint(key, value)
	groups.regroupEndpoints(!st.IsBelowLevel4())
	if st.Block.SearchCost += SlotWriteCost; groups.isDivided != (classes != nil) {
		st.Block.SearchCost += SlotWriteCost * directory.MaxSelectedEndpoints
	}
	best, _ := groups.splitBestGroup()
	st.Trees.writeNames(hostsKey, []directory.Selection{name}, nil, best)
	for class, trie := range groups.tries {
		if !groups.isDivided {
			trie = nil
		}
		if trie != nil || classes != nil {
			st.Trees.writeNames(directory.EncodeID(uint64(class)), []directory.Selection{groupsName}, nil, trie)
		}
	}
}

func (tr *trees) writeNames(serviceKey string, all []directory.Selection, value []byte, endpoints *directory.Node) {
	var names *directory.Node
	for index, name := range all {
		write := nameWrite{name.Name, serviceKey, value, endpoints}
		if tr.pendingUpdate != nil {
			tr.pendingUpdate.addWrite(name.Scope, write)
			continue
		}
		if index == 0 || all[index-1].Scope != name.Scope {
			names = tr.Directory.FindNested(name.Scope)
		}
		names = write.applyTo(names)
		if index == len(all)-1 || all[index+1].Scope != name.Scope {
			tr.Directory = tr.Directory.Set(name.Scope, nil, names)
		}
	}
}

// CheckDirectoryNames rejects a spec with too many names, or with an ingress port of another service. existing may be nil.
// It skips the leaves of retained ports, whose keys are no service's ID: port reservations protect those.
func (st *Store) CheckDirectoryNames(existing *Service, next *api.ServiceSpec) error {
	names := (&Template{ServiceName: next.GetName(), Spec: next.GetTask()}).listNames()
	if len(names) > maxServiceNames {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID,
			"service %q has %d networks, aliases and ingress ports together, the limit is %d", next.GetName(), len(names), maxServiceNames)
	}
	ports := st.Trees.Directory.FindNested(directory.IngressScope)
	portCount := ports.Len()
	for _, name := range names {
		if name.IsNetwork() {
			continue
		}
		owners := ports.FindNested(name.Name)
		if portCount += CountIf(owners == nil); owners == nil && portCount > maxIngressPorts {
			return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has reached its quota of %d ingress ports", maxIngressPorts)
		}
		for leaf := range owners.ListLeaves() {
			if owner := st.FindService(directory.DecodeID(leaf.Key)); owner != nil && owner != existing && !owner.Removed {
				return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q: ingress port %s belongs to service %q", next.GetName(), name.Name, owner.GetName())
			}
		}
	}
	return st.getRules().checkHostPorts(existing, next)
}

// checkHostPorts rejects a spec that would publish one port both in host mode and, for another service, as an ingress
// port. It accepts the ports that existing, which may be nil, has already.
func (st currentRules) checkHostPorts(existing *Service, next *api.ServiceSpec) error {
	current := &Template{}
	if existing != nil {
		current = existing.Config.Template
	}
	ingressPorts := st.Trees.Directory.FindNested(directory.IngressScope)
	for _, port := range spec.ListPortTerms(next.GetTask()) {
		for leaf := range ingressPorts.FindNested(port).ListLeaves() {
			owner := st.FindService(directory.DecodeID(leaf.Key))
			if owner != nil && owner != existing && !owner.Removed && !slices.Contains(current.Ports, port) {
				return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
					"service %q: host port %s is the ingress port of service %q", next.GetName(), port, owner.GetName())
			}
		}
	}
	for _, ingress := range listIngressPorts(next.GetTask()) {
		port := directory.FormatIngressName(ingress)
		if ingressPorts.FindNested(port) != nil {
			continue
		}
		if owner := st.findHostPortOwner(port, current.ServiceID); owner != "" {
			return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
				"service %q: ingress port %s is a host port of service %q", next.GetName(), port, owner)
		}
	}
	return nil
}

// findHostPortOwner returns the name of a service other than exceptID that has an assigned task with port, or "".
func (st *Store) findHostPortOwner(port spec.Term, exceptID uint64) string {
	workers, _ := st.WorkerSets.ByTerm.Get(port)
	for index := range workers.All() {
		for t := range st.Workers.Get(index).Tasks.All() {
			if t.Template.ServiceID != exceptID && !t.IsStopping() && slices.Contains(t.Template.Ports, port) {
				return t.Template.ServiceName
			}
		}
	}
	return ""
}
