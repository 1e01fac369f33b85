package store

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The directory of service networks is derived from the services, tasks and workers. It is empty at feature level 1,
// which has no networks, ingress ports or container workers.

// publication is a service's part of the directory.
type publication struct {
	endpoints *directory.Node
	// The directory has publishedEndpoints under each of names, which are those of template.
	publishedEndpoints *directory.Node
	names              []directory.Selection
	template           *Template
}

func listIngressPorts(taskSpec *api.TaskSpec) (ports []*api.Port) {
	for _, port := range taskSpec.GetPorts() {
		if port.GetIngress() != 0 && taskSpec.IsContainer() {
			ports = append(ports, port)
		}
	}
	return ports
}

// listNames returns the names under which a service with template t, which may be nil, is reachable.
func (t *Template) listNames() (names []directory.Selection) {
	if t == nil {
		return nil
	}
	for _, network := range t.Spec.GetNetworks() {
		for _, name := range append([]string{t.ServiceName}, network.GetAliases()...) {
			names = append(names, directory.Selection{Scope: network.GetName(), Name: stable.ToLower(name)})
		}
	}
	for _, port := range listIngressPorts(t.Spec) {
		names = append(names, directory.Selection{Scope: directory.IngressScope, Name: directory.FormatIngressName(port)})
	}
	return names
}

// updateEndpoint records the new version of the task with id, which is nil after its exit.
func (s *Service) updateEndpoint(id uint64, t *Task) {
	var value []byte
	if t != nil && t.IsReady() {
		if ports := listIngressPorts(t.Template.Spec); len(ports)+len(t.Template.Spec.GetNetworks()) > 0 {
			value = api.AppendEncoded([]byte{}, &workerpb.DirectoryEndpoint{Address: t.Address, IsFallback: !t.IsServing(), IngressPorts: ports})
		}
	}
	if p := &s.publication; value != nil || (p.endpoints != nil && (t == nil || t.Failing)) {
		p.endpoints = p.endpoints.Set(directory.EncodeID(id), value, nil)
	}
}

// PublishService writes the endpoints of s to the directory, under the names of its current spec.
func (tr *trees) PublishService(s *Service) {
	p, current := &s.publication, s.Config.Template
	if s.Removed {
		current = nil
	}
	if current != p.template {
		names := current.listNames()
		if !slices.Equal(names, p.names) {
			tr.writeNames(s, nil, nil)
		}
		p.template, p.names = current, names
	} else if p.endpoints == p.publishedEndpoints {
		return
	}
	p.publishedEndpoints = p.endpoints
	tr.writeNames(s, []byte{}, p.endpoints)
}

func (tr *trees) writeNames(s *Service, value []byte, endpoints *directory.Node) {
	var names *directory.Node
	all := s.publication.names
	for index, name := range all {
		if index == 0 || all[index-1].Scope != name.Scope {
			names = tr.Directory.FindNested(name.Scope)
		}
		names = names.Set(name.Name, nil, names.FindNested(name.Name).Set(directory.EncodeID(s.ID), value, endpoints))
		if index == len(all)-1 || all[index+1].Scope != name.Scope {
			tr.Directory = tr.Directory.Set(name.Scope, nil, names)
		}
	}
}

// CheckDirectoryNames rejects a spec with too many names, or with an ingress port of another service. existing may be nil.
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
			if owner := st.FindService(directory.DecodeID(leaf.Key)); owner != existing && !owner.Removed {
				return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q: ingress port %s belongs to service %q", next.GetName(), name.Name, owner.GetName())
			}
		}
	}
	return nil
}
