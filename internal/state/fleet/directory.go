package fleet

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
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
	template           *template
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
func (t *template) listNames() (names []directory.Selection) {
	if t == nil {
		return nil
	}
	for _, network := range t.spec.GetNetworks() {
		for _, name := range append([]string{t.serviceName}, network.GetAliases()...) {
			names = append(names, directory.Selection{Scope: network.GetName(), Name: stable.ToLower(name)})
		}
	}
	for _, port := range listIngressPorts(t.spec) {
		names = append(names, directory.Selection{Scope: directory.IngressScope, Name: directory.FormatIngressName(port)})
	}
	return names
}

// updateEndpoint records the new version of the task with id, which is nil after its exit.
func (s *service) updateEndpoint(id uint64, t *task) {
	var value []byte
	if t != nil && t.isReady() {
		if ports := listIngressPorts(t.template.spec); len(ports)+len(t.template.spec.GetNetworks()) > 0 {
			value = api.AppendEncoded([]byte{}, &workerpb.DirectoryEndpoint{Address: t.address, IsFallback: !t.isServing(), IngressPorts: ports})
		}
	}
	if p := &s.publication; value != nil || t == nil && p.endpoints != nil {
		p.endpoints = p.endpoints.Set(directory.EncodeID(id), value, nil)
	}
}

// publishService writes the endpoints of s to the directory, under the names of its current spec.
func (f *Fleet) publishService(s *service) {
	p, current := &s.publication, s.config.template
	if s.removed {
		current = nil
	}
	if current != p.template {
		names := current.listNames()
		if !slices.Equal(names, p.names) {
			f.writeNames(s, nil, nil)
		}
		p.template, p.names = current, names
	} else if p.endpoints == p.publishedEndpoints {
		return
	}
	p.publishedEndpoints = p.endpoints
	f.writeNames(s, []byte{}, p.endpoints)
}

func (f *Fleet) writeNames(s *service, value []byte, endpoints *directory.Node) {
	var names *directory.Node
	all := s.publication.names
	for index, name := range all {
		if index == 0 || all[index-1].Scope != name.Scope {
			names = f.directory.FindNested(name.Scope)
		}
		names = names.Set(name.Name, nil, names.FindNested(name.Name).Set(directory.EncodeID(s.id), value, endpoints))
		if index == len(all)-1 || all[index+1].Scope != name.Scope {
			f.directory = f.directory.Set(name.Scope, nil, names)
		}
	}
}

// checkNames rejects a spec with too many names, or with an ingress port of another service. existing may be nil.
func (f *Fleet) checkNames(existing *service, next *api.ServiceSpec) error {
	names := (&template{serviceName: next.GetName(), spec: next.GetTask()}).listNames()
	if len(names) > maxServiceNames {
		return reject(api.ResultCode_RESULT_CODE_INVALID,
			"service %q has %d networks, aliases and ingress ports together, the limit is %d", next.GetName(), len(names), maxServiceNames)
	}
	ports := f.directory.FindNested(directory.IngressScope)
	portCount := ports.Len()
	for _, name := range names {
		if name.IsNetwork() {
			continue
		}
		owners := ports.FindNested(name.Name)
		if portCount += countIf(owners == nil); owners == nil && portCount > maxIngressPorts {
			return reject(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has reached its quota of %d ingress ports", maxIngressPorts)
		}
		for leaf := range owners.ListLeaves() {
			if owner := f.findService(directory.DecodeID(leaf.Key)); owner != existing && !owner.removed {
				return reject(api.ResultCode_RESULT_CODE_CONFLICT, "service %q: ingress port %s belongs to service %q", next.GetName(), name.Name, owner.getName())
			}
		}
	}
	return nil
}

// getSideHash returns the sibling of the assignments tree under the assignments root: the tree of removed workers, joined
// with the directory if there is one. It is zero if both are empty.
func (f *Fleet) getSideHash() certificate.Hash {
	if f.directory == nil {
		return f.removals.tree.getHash()
	}
	return certificate.HashNode(f.removals.tree.getHash(), f.hashDirectoryLeaf())
}

func (f *Fleet) hashDirectoryLeaf() certificate.Hash {
	return certificate.HashLeaf(directory.EncodeRootLeaf(f.directory.GetHash()))
}

// extendPath adds a level to path, at which the proven node is the child with side.
func extendPath(path *api.MerkleProof, side uint64, sibling certificate.Hash) {
	path.Index |= side << (len(path.Siblings) / len(sibling))
	path.Siblings = append(path.Siblings, sibling[:]...)
}

// GetDirectory returns the directory, and the path from its leaf to AssignmentsRoot. Both are nil if it is empty.
func (f *Fleet) GetDirectory() (*directory.Node, *api.MerkleProof) {
	if f.directory == nil {
		return nil, nil
	}
	path := &api.MerkleProof{}
	extendPath(path, 1, f.removals.tree.getHash())
	extendPath(path, 1, f.assignments.getHash())
	return f.directory, path
}

// ListWorkerNetworks returns the networks of the tasks of an existing worker, stopping ones included.
func (f *Fleet) ListWorkerNetworks(index uint32) map[string]bool {
	networks := map[string]bool{}
	for _, t := range f.workers.Get(index).tasks {
		for _, network := range t.template.spec.GetNetworks() {
			networks[network.GetName()] = true
		}
	}
	return networks
}
