package gateway

import (
	"cmp"
	"net"
	"slices"
	"strconv"

	"github.com/quorate/quorate/api"
)

// targetGroup is an element of Prometheus's HTTP service discovery format.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// taskTarget is an address that leads to one task, and to no other replica.
type taskTarget struct {
	// addressKind is "worker", or "task" for an address that only container workers and the task's networks reach.
	addressKind, address string
	// targetPort is empty if the task declares no TCP port.
	targetPort string
}

func listTaskTargets(endpoint *api.Endpoint) (targets []taskTarget) {
	addTarget := func(addressKind, host string, port, targetPort uint32) {
		target := taskTarget{addressKind, net.JoinHostPort(host, strconv.Itoa(int(port))), strconv.Itoa(int(targetPort))}
		if host != "" && !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	for _, port := range endpoint.Ports {
		switch {
		case cmp.Or(port.Protocol, "tcp") != "tcp":
		case port.Published != 0:
			addTarget("worker", endpoint.Address, port.Published, port.Target)
		case endpoint.HasOwnNetwork:
			// An ingress port leads to any replica, so the scrapes of one series would mix their counters.
			addTarget("task", endpoint.TaskAddress, port.Target, port.Target)
		case port.Ingress == 0:
			addTarget("worker", endpoint.Address, port.Target, port.Target)
		}
	}
	// A container serves its networks on ports that it need not declare. A relabeling rule can add one.
	if len(targets) == 0 && endpoint.TaskAddress != "" {
		return []taskTarget{{addressKind: "task", address: endpoint.TaskAddress}}
	}
	return targets
}

// listTargetGroups returns one group for each target of each endpoint.
func listTargetGroups(endpoints []*api.Endpoint) []targetGroup {
	groups := []targetGroup{}
	for _, endpoint := range endpoints {
		for _, target := range listTaskTargets(endpoint) {
			groups = append(groups, targetGroup{
				Targets: []string{target.address},
				Labels: map[string]string{
					"__meta_quorate_service":      endpoint.Service,
					"__meta_quorate_task_id":      strconv.FormatUint(endpoint.TaskId, 10),
					"__meta_quorate_worker":       endpoint.Worker,
					"__meta_quorate_region":       endpoint.Region,
					"__meta_quorate_target_port":  target.targetPort,
					"__meta_quorate_address_kind": target.addressKind,
				},
			})
		}
	}
	return groups
}
