package query

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A part of a Swarm view holds the tasks in one range of a service's slots, a template, or the workers in one range of indexes. A change
// therefore transfers a bounded amount, whatever the size of the service or the fleet.
const (
	slotsPerSwarmPart   = 256
	workersPerSwarmPart = 64
)

// SwarmView is an encoded workerpb.SwarmView, in the form that its documentation describes. It is immutable.
type SwarmView struct {
	Parts    [][]byte
	Manifest []byte
	Digest   [sha256.Size]byte
}

// SwarmViewBuilder builds the views of one set of networks. It encodes again only what differs from its previous view, and its
// results do not depend on that view. It is not safe for concurrent use.
type SwarmViewBuilder struct {
	networks []string
	view     *SwarmView
	// members is derived from the tries in scopes, which has one for each network.
	scopes  []*directory.Node
	members []swarmMember
	header  swarmPart
	// services is sorted by ID, and workerGroups is indexed by the range.
	services     []*swarmService
	workerGroups []swarmWorkerGroup
	addressRange *api.AddressRange
}

type swarmPart struct {
	encoded []byte
	hash    [sha256.Size]byte
}

// swarmMember is a service with the sorted networks of the view on which it has a name.
type swarmMember struct {
	serviceID uint64
	networks  []string
}

// swarmService holds the parts of one version of a service. Each write of a task replaces source.
type swarmService struct {
	source        *store.Service
	networks      []string
	labels        []*api.Label
	parts         []swarmPart
	workerIndexes []uint32
}

type swarmWorker struct {
	index        uint32
	spec         *api.WorkerSpec
	availability api.Availability
	isDown       bool
	// The route follows from these and from the fields above.
	tunnel                *api.WorkerTunnel
	hasIndexMAC, hasRoute bool
}

type swarmWorkerGroup struct {
	workers []swarmWorker
	part    swarmPart
}

// NewSwarmViewBuilder returns a builder for the result of ListSwarmNetworks.
func NewSwarmViewBuilder(networks []string) *SwarmViewBuilder {
	return &SwarmViewBuilder{networks: networks}
}

// ListSwarmNetworks returns the sorted networks of a task. isAllowed is false unless the task is a container with
// ContainerSpec.SwarmApi on the worker with workerIndex. Only the spec of a container needs a grant.
func (q *Reader) ListSwarmNetworks(workerIndex uint32, taskID uint64) (networks []string, isAllowed bool) {
	t := q.store.FindTask(taskID)
	if t == nil || store.GetWorkerIndex(taskID) != workerIndex || !t.Template.IsContainer || !t.Template.Spec.GetContainer().GetSwarmApi() {
		return nil, false
	}
	for _, network := range t.Template.Spec.GetNetworks() {
		// A guest must see neither the other guests nor the labels of the members.
		if !network.GetGuest() {
			networks = append(networks, network.GetName())
		}
	}
	slices.Sort(networks)
	return networks, true
}

// BuildView returns the view in the state of q. If no part has changed, it returns the previous result.
func (b *SwarmViewBuilder) BuildView(q *Reader) *SwarmView {
	haveMembersChanged := b.updateMembers(q)
	haveServicesChanged := b.updateServices(q)
	if !b.updateWorkers(q, haveServicesChanged) && !haveMembersChanged && !haveServicesChanged {
		return b.view
	}
	view := &SwarmView{}
	if b.view != nil {
		view.Parts, view.Manifest = make([][]byte, 0, len(b.view.Parts)), make([]byte, 0, len(b.view.Manifest))
	}
	addPart := func(part *swarmPart) {
		view.Parts, view.Manifest = append(view.Parts, part.encoded), append(view.Manifest, part.hash[:]...)
	}
	addPart(&b.header)
	for _, service := range b.services {
		for index := range service.parts {
			addPart(&service.parts[index])
		}
	}
	for index := range b.workerGroups {
		if group := &b.workerGroups[index]; len(group.workers) > 0 {
			addPart(&group.part)
		}
	}
	view.Digest, b.view = sha256.Sum256(view.Manifest), view
	return view
}

func encodeSwarmPart(content *workerpb.SwarmView) swarmPart {
	encoded := api.Encode(content)
	return swarmPart{encoded, sha256.Sum256(encoded)}
}

// updateMembers reads the services of each network from the directory, and so visits no other service.
func (b *SwarmViewBuilder) updateMembers(q *Reader) (hasChanged bool) {
	scopes := make([]*directory.Node, len(b.networks))
	for index, network := range b.networks {
		scopes[index] = q.store.Trees.Directory.FindNested(network)
	}
	if b.view != nil && slices.Equal(scopes, b.scopes) {
		return false
	}
	header, members := &workerpb.SwarmView{}, make([]swarmMember, 0, len(b.members))
	for index, scope := range scopes {
		header.Networks = append(header.Networks, &workerpb.SwarmNetwork{
			Name: b.networks[index], IsInternal: scope.FindNested(directory.InternalName) != nil,
		})
		for name := range scope.ListLeaves() {
			for leaf := range name.Nested.ListLeaves() {
				if serviceID := directory.DecodeServiceID(leaf.Key); serviceID != directory.HostsID {
					members = append(members, swarmMember{serviceID, b.networks[index : index+1 : index+1]})
				}
			}
		}
	}
	b.scopes, b.members, b.header = scopes, mergeSwarmMembers(members), encodeSwarmPart(header)
	return true
}

// mergeSwarmMembers takes one member for each name, and returns one for each service, sorted by ID.
func mergeSwarmMembers(members []swarmMember) []swarmMember {
	// This is a total order: members with the same ID and network are equal.
	slices.SortFunc(members, func(a, b swarmMember) int {
		if a.serviceID != b.serviceID {
			return cmp.Compare(a.serviceID, b.serviceID)
		}
		return cmp.Compare(a.networks[0], b.networks[0])
	})
	merged := members[:0]
	for _, member := range members {
		if len(merged) == 0 || merged[len(merged)-1].serviceID != member.serviceID {
			merged = append(merged, member)
		} else if last := &merged[len(merged)-1]; last.networks[len(last.networks)-1] != member.networks[0] {
			last.networks = append(last.networks, member.networks[0])
		}
	}
	return merged
}

func (b *SwarmViewBuilder) updateServices(q *Reader) (hasChanged bool) {
	previous, services := b.services, make([]*swarmService, 0, len(b.members))
	if addressRange := q.store.Network.GetAddressRange(); !addressRange.EqualVT(b.addressRange) {
		previous, b.addressRange = nil, addressRange
	}
	for _, member := range b.members {
		s := q.store.FindService(member.serviceID)
		if s == nil || s.Removed {
			continue
		}
		for len(previous) > 0 && previous[0].source.ID < s.ID {
			previous = previous[1:]
		}
		labels := q.listSwarmLabels(s, member.networks)
		if len(previous) > 0 && previous[0].source == s && slices.Equal(previous[0].networks, member.networks) &&
			slices.EqualFunc(previous[0].labels, labels, (*api.Label).EqualVT) {
			services = append(services, previous[0])
		} else {
			services = append(services, q.encodeSwarmService(s, member.networks, labels))
		}
	}
	hasChanged, b.services = !slices.Equal(services, b.services), services
	return hasChanged
}

func (q *Reader) encodeSwarmService(s *store.Service, networks []string, labels []*api.Label) *swarmService {
	serviceSpec, result := s.Config.Spec, &swarmService{source: s, networks: networks, labels: labels}
	described := &workerpb.SwarmService{
		Id: s.ID, Name: s.GetName(), Stack: serviceSpec.GetStack(), Labels: labels, IsGlobal: s.IsGlobal(), IsJob: serviceSpec.GetJob(),
		Replicas: s.Replicas, Image: serviceSpec.GetTask().GetImage(), Hostname: serviceSpec.GetTask().GetContainer().GetHostname(),
		Ports: serviceSpec.GetTask().GetPorts(), Networks: networks,
		VirtualAddress: directory.GetServiceAddress(q.store.Network.GetAddressRange(), s.GetDirectoryID()),
	}
	described.GuestNetworks = slices.DeleteFunc(slices.Clone(networks), func(network string) bool { return !spec.IsGuestOf(serviceSpec.GetTask(), network) })
	described.RolloutState, _ = s.DescribeRollout()
	var templates []*store.Template
	contents, lastRange := []*workerpb.SwarmView{{Services: []*workerpb.SwarmService{described}}}, uint32(0)
	for slotIndex, slot := range s.Slots.Ascend(0) {
		for _, taskID := range [...]uint64{slot.PredecessorID, slot.TaskID} {
			if taskID == 0 {
				continue
			}
			t := q.store.FindTask(taskID)
			if t == nil || t.IsStopping() {
				continue
			}
			templateIndex := slices.IndexFunc(templates, func(known *store.Template) bool { return known.Hash == t.Template.Hash })
			if templateIndex < 0 {
				templateIndex, templates = len(templates), append(templates, t.Template)
				described.Templates = append(described.Templates, describeSwarmTemplate(t.Template.Spec, networks))
			}
			if len(described.Templates[templateIndex].Networks) == 0 {
				continue
			}
			if slotIndex/slotsPerSwarmPart != lastRange {
				contents, lastRange = append(contents, &workerpb.SwarmView{}), slotIndex/slotsPerSwarmPart
			}
			content, workerIndex := contents[len(contents)-1], store.GetWorkerIndex(taskID)
			content.Tasks = append(content.Tasks, &workerpb.SwarmTask{
				Id: taskID, ServiceId: s.ID, TemplateIndex: uint32(templateIndex), Slot: t.GetPublicSlot(), WorkerIndex: workerIndex,
				// The builder caches this by the version of s, which changes with t.Lost, and not with the status of the worker.
				Address: t.Address, State: t.DeriveState(t.Lost),
			})
			result.workerIndexes = append(result.workerIndexes, workerIndex)
		}
	}
	for _, content := range slices.Insert(contents, 1, detachSwarmTemplates(described)...) {
		result.parts = append(result.parts, encodeSwarmPart(content))
	}
	return result
}

// detachSwarmTemplates moves each template of service but the first to a part of its own, which repeats only the service's ID.
// Each slot can run another revision, so that all templates together can exceed api.MaxMessageBytes.
func detachSwarmTemplates(service *workerpb.SwarmService) (contents []*workerpb.SwarmView) {
	for index := 1; index < len(service.Templates); index++ {
		continuation := &workerpb.SwarmService{Id: service.Id, Templates: service.Templates[index : index+1]}
		contents = append(contents, &workerpb.SwarmView{Services: []*workerpb.SwarmService{continuation}})
	}
	service.Templates = service.Templates[:min(1, len(service.Templates))]
	return contents
}

// describeSwarmTemplate returns an empty template if task has none of networks, as during an update that adds one.
func describeSwarmTemplate(task *api.TaskSpec, networks []string) *workerpb.SwarmTemplate {
	template := &workerpb.SwarmTemplate{}
	for _, network := range task.GetNetworks() {
		if slices.Contains(networks, network.GetName()) {
			template.Networks = append(template.Networks, network.GetName())
			template.ContainerLabels, template.Ports = task.GetContainer().GetLabels(), task.GetPorts()
		}
	}
	return template
}

// updateWorkers describes only the workers that have a task of the view, so that the view does not grow with the fleet.
func (b *SwarmViewBuilder) updateWorkers(q *Reader, haveServicesChanged bool) (hasChanged bool) {
	var masks []uint64
	if haveServicesChanged {
		masks = b.collectWorkerMasks()
		b.workerGroups = append(b.workerGroups, make([]swarmWorkerGroup, len(masks)-len(b.workerGroups))...)
	}
	var workers []swarmWorker
	addWorker := func(index uint32) {
		w := q.store.Workers.Get(index)
		workers = append(workers, swarmWorker{index, w.Spec, w.Availability, w.Down, w.Tunnel, w.HasIndexMAC, q.store.HasRoutesOnDemand()})
	}
	for groupIndex := range b.workerGroups {
		group := &b.workerGroups[groupIndex]
		workers = workers[:0]
		if haveServicesChanged {
			for bit := uint32(0); masks[groupIndex]>>bit != 0; bit++ {
				if masks[groupIndex]>>bit&1 != 0 {
					addWorker(uint32(groupIndex)*workersPerSwarmPart + bit)
				}
			}
		} else {
			for _, worker := range group.workers {
				addWorker(worker.index)
			}
		}
		if !slices.Equal(workers, group.workers) {
			group.workers, group.part, hasChanged = slices.Clone(workers), q.encodeSwarmWorkers(workers), true
		}
	}
	return hasChanged
}

// collectWorkerMasks returns a bit for each worker with a task. The result is at least as long as b.workerGroups.
func (b *SwarmViewBuilder) collectWorkerMasks() []uint64 {
	masks := make([]uint64, len(b.workerGroups))
	for _, service := range b.services {
		for _, index := range service.workerIndexes {
			groupIndex := int(index / workersPerSwarmPart)
			if groupIndex >= len(masks) {
				masks = append(masks, make([]uint64, groupIndex+1-len(masks))...)
			}
			masks[groupIndex] |= 1 << (index % workersPerSwarmPart)
		}
	}
	return masks
}

func (q *Reader) encodeSwarmWorkers(workers []swarmWorker) swarmPart {
	content := &workerpb.SwarmView{}
	for _, w := range workers {
		content.Nodes = append(content.Nodes, &workerpb.SwarmNode{
			Index: w.index, Name: w.spec.GetName(), Address: w.spec.GetAddress(), Labels: w.spec.GetLabels(),
			Availability: w.availability, IsDown: w.isDown, Route: q.store.EncodeSwarmRoute(q.store.Workers.Get(w.index)),
		})
	}
	return encodeSwarmPart(content)
}
