package cluster

import (
	"fmt"
	"strings"

	"github.com/quorate/quorate/api"
)

// maxNamedPendingWorkers is the number of workers that the text about a pending change of the tunnel names.
const maxNamedPendingWorkers = 10

// listPendingWorkers returns the names of the container workers that have not acknowledged the tunnel setting.
func listPendingWorkers(workers []*api.WorkerInfo, setting api.TunnelKind) []string {
	names := []string{}
	for _, worker := range workers {
		if worker.Spec.GetRuntime() == api.Runtime_RUNTIME_CONTAINER && worker.Tunnel.IsChangingTo(setting) {
			names = append(names, worker.Spec.GetName())
		}
	}
	return names
}

func describePendingWorkers(names []string, setting api.TunnelKind) string {
	text := "Pending on: " + strings.Join(names[:min(len(names), maxNamedPendingWorkers)], ", ")
	if len(names) > maxNamedPendingWorkers {
		text += fmt.Sprintf(" and %d more", len(names)-maxNamedPendingWorkers)
	}
	if setting == api.TunnelKind_TUNNEL_KIND_WIREGUARD {
		text += ". Their peers accept VXLAN from them until their agents have applied the change, or they are removed."
	}
	return text
}
