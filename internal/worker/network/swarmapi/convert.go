package swarmapi

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"strconv"

	"github.com/moby/moby/api/types/network"
	"github.com/moby/moby/api/types/swarm"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// stackLabel is the label with which Swarm marks the services and containers of a stack.
const stackLabel = "com.docker.stack.namespace"

// objects is a view in the types of Swarm's API. The ID of a network or a node is its name.
type objects struct {
	networks []network.Summary
	services []*service
	nodes    []*swarm.Node
	// servicesByReference has each service under its ID and its name.
	servicesByReference map[string]*service
	nodesByID           map[string]*swarm.Node
}

type service struct {
	swarm.Service
	tasks []*swarm.Task
}

var updateStates = map[api.RolloutState]swarm.UpdateState{
	api.RolloutState_ROLLOUT_STATE_UPDATING:           swarm.UpdateStateUpdating,
	api.RolloutState_ROLLOUT_STATE_PAUSED:             swarm.UpdateStatePaused,
	api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION: swarm.UpdateStatePaused,
	api.RolloutState_ROLLOUT_STATE_PAUSED_BY_OPERATOR: swarm.UpdateStatePaused,
	api.RolloutState_ROLLOUT_STATE_COMPLETED:          swarm.UpdateStateCompleted,
	api.RolloutState_ROLLOUT_STATE_ROLLING_BACK:       swarm.UpdateStateRollbackStarted,
	api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED:    swarm.UpdateStateRollbackPaused,
	api.RolloutState_ROLLOUT_STATE_ROLLED_BACK:        swarm.UpdateStateRollbackCompleted,
}

// taskStates has running only for a ready task, because a proxy sends requests to every running one.
var taskStates = map[api.TaskState]swarm.TaskState{
	api.TaskState_TASK_STATE_ASSIGNED: swarm.TaskStateAssigned,
	api.TaskState_TASK_STATE_STARTING: swarm.TaskStateStarting,
	api.TaskState_TASK_STATE_RUNNING:  swarm.TaskStateRunning,
	api.TaskState_TASK_STATE_STOPPING: swarm.TaskStateFailed,
	api.TaskState_TASK_STATE_LOST:     swarm.TaskStateOrphaned,
}

var availabilities = map[api.Availability]swarm.NodeAvailability{
	api.Availability_AVAILABILITY_ACTIVE: swarm.NodeAvailabilityActive,
	api.Availability_AVAILABILITY_PAUSE:  swarm.NodeAvailabilityPause,
	api.Availability_AVAILABILITY_DRAIN:  swarm.NodeAvailabilityDrain,
}

// convertView takes a verified view, in which every reference resolves.
func convertView(view *workerpb.SwarmView) *objects {
	result := &objects{servicesByReference: map[string]*service{}, nodesByID: map[string]*swarm.Node{}}
	for _, source := range view.Networks {
		result.networks = append(result.networks, network.Summary{Network: network.Network{
			ID: source.Name, Name: source.Name, Scope: "swarm", Driver: "overlay", EnableIPv4: true, Internal: source.IsInternal,
		}})
	}
	nodeIDs := map[uint32]string{}
	for _, source := range view.Nodes {
		node := convertNode(source)
		result.nodes, result.nodesByID[node.ID], nodeIDs[source.Index] = append(result.nodes, node), node, node.ID
	}
	sources, services := map[uint64]*workerpb.SwarmService{}, map[uint64]*service{}
	for _, source := range view.Services {
		if first := sources[source.Id]; first != nil {
			// A further entry with the same ID continues the templates.
			first.Templates = append(first.Templates, source.Templates...)
			continue
		}
		converted := &service{Service: convertService(source)}
		sources[source.Id], services[source.Id] = source, converted
		result.services, result.servicesByReference[source.Name] = append(result.services, converted), converted
	}
	// A name can consist of digits, and must not capture another service's ID.
	for _, converted := range result.services {
		result.servicesByReference[converted.ID] = converted
	}
	for _, source := range view.Tasks {
		owner := services[source.ServiceId]
		owner.tasks = append(owner.tasks, convertTask(source, sources[source.ServiceId], nodeIDs[source.WorkerIndex]))
	}
	return result
}

func formatID(id uint64) string { return strconv.FormatUint(id, 10) }

func convertAddress(address uint32) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, address))), 32)
}

func convertLabels(labels []*api.Label, stack string) map[string]string {
	converted := map[string]string{}
	for _, label := range labels {
		converted[label.Key] = label.Value
	}
	if stack != "" {
		converted[stackLabel] = stack
	}
	return converted
}

// convertPorts omits the ports that are not published, as Swarm does.
func convertPorts(ports []*api.Port, includesIngress bool) (converted []swarm.PortConfig) {
	for _, port := range ports {
		config := swarm.PortConfig{
			Protocol: network.IPProtocol(cmp.Or(port.Protocol, "tcp")), TargetPort: port.Target,
			PublishedPort: port.Published, PublishMode: swarm.PortConfigPublishModeHost,
		}
		if includesIngress && port.Ingress != 0 {
			config.PublishedPort, config.PublishMode = port.Ingress, swarm.PortConfigPublishModeIngress
		}
		if config.PublishedPort != 0 {
			converted = append(converted, config)
		}
	}
	return converted
}

func convertService(source *workerpb.SwarmService) swarm.Service {
	endpointSpec := swarm.EndpointSpec{Mode: swarm.ResolutionModeVIP, Ports: convertPorts(source.Ports, true)}
	converted := swarm.Service{
		ID: formatID(source.Id),
		Spec: swarm.ServiceSpec{
			Annotations:  swarm.Annotations{Name: source.Name, Labels: convertLabels(source.Labels, source.Stack)},
			TaskTemplate: swarm.TaskSpec{ContainerSpec: &swarm.ContainerSpec{Image: source.Image, Hostname: source.Hostname}},
			EndpointSpec: &endpointSpec,
		},
		Endpoint: swarm.Endpoint{Spec: endpointSpec, Ports: endpointSpec.Ports},
	}
	switch mode, replicas := &converted.Spec.Mode, uint64(source.Replicas); {
	case source.IsGlobal && source.IsJob:
		mode.GlobalJob = &swarm.GlobalJob{}
	case source.IsGlobal:
		mode.Global = &swarm.GlobalService{}
	case source.IsJob:
		mode.ReplicatedJob = &swarm.ReplicatedJob{MaxConcurrent: &replicas, TotalCompletions: &replicas}
	default:
		mode.Replicated = &swarm.ReplicatedService{Replicas: &replicas}
	}
	for _, name := range source.Networks {
		converted.Endpoint.VirtualIPs = append(converted.Endpoint.VirtualIPs, swarm.EndpointVirtualIP{NetworkID: name, Addr: convertAddress(source.VirtualAddress)})
	}
	if state, found := updateStates[source.RolloutState]; found {
		converted.UpdateStatus = &swarm.UpdateStatus{State: state}
	}
	return converted
}

func convertTask(source *workerpb.SwarmTask, owner *workerpb.SwarmService, nodeID string) *swarm.Task {
	template := owner.Templates[source.TemplateIndex]
	task := &swarm.Task{
		ID: formatID(source.Id), ServiceID: formatID(owner.Id), NodeID: nodeID, Slot: int(source.Slot), DesiredState: swarm.TaskStateRunning,
		Spec:   swarm.TaskSpec{ContainerSpec: &swarm.ContainerSpec{Labels: convertLabels(template.ContainerLabels, owner.Stack)}},
		Status: swarm.TaskStatus{State: taskStates[source.State], PortStatus: swarm.PortStatus{Ports: convertPorts(template.Ports, false)}},
	}
	for _, name := range template.Networks {
		attachment := swarm.NetworkAttachment{Network: swarm.Network{ID: name, Spec: swarm.NetworkSpec{Annotations: swarm.Annotations{Name: name}}}}
		if source.Address != 0 {
			attachment.Addresses = []netip.Prefix{convertAddress(source.Address)}
		}
		task.NetworksAttachments = append(task.NetworksAttachments, attachment)
	}
	return task
}

func convertNode(source *workerpb.SwarmNode) *swarm.Node {
	node := &swarm.Node{
		ID: source.Name,
		Spec: swarm.NodeSpec{
			Annotations: swarm.Annotations{Labels: convertLabels(source.Labels, "")},
			Role:        swarm.NodeRoleWorker, Availability: availabilities[source.Availability],
		},
		Description: swarm.NodeDescription{Hostname: source.Name},
		Status:      swarm.NodeStatus{State: swarm.NodeStateReady, Addr: source.Address},
	}
	if source.IsDown {
		node.Status.State = swarm.NodeStateDown
	}
	return node
}
