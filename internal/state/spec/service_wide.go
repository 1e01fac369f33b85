package spec

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

// Each field of a ServiceSpec takes effect in one of three ways, and TestEachFieldDeclaresWhenItTakesEffect needs a choice for
// each new one.
//
//   - A field of the revision, such as the task spec, reaches a slot when the rollout does.
//   - A field of the service's management, such as the update policy, applies at once, and changes no existing task.
//   - A service-wide setting applies at once to the tasks of all revisions, so canaries cannot try it.

// FindServiceWideChange returns the name of a service-wide setting in which two normalized specs differ, or "".
func FindServiceWideChange(current, next *api.ServiceSpec) string {
	switch {
	case current.GetPriority() != next.GetPriority():
		return "priority"
	case current.GetJob() != next.GetJob() || !current.GetSchedule().EqualVT(next.GetSchedule()):
		return "mode"
	case !haveEqualRestartPolicies(current, next):
		return "restart policy"
	case current.GetOfflineRestart() != next.GetOfflineRestart():
		return "offline restart policy"
	case !slices.EqualFunc(listRoutingLabels(current), listRoutingLabels(next), (*api.Label).EqualVT):
		return "labels for Traefik and Prometheus"
	}
	return ""
}

// haveEqualRestartPolicies takes an absent policy for an empty one.
func haveEqualRestartPolicies(a, b *api.ServiceSpec) bool {
	return a.GetRestart().SizeVT()+b.GetRestart().SizeVT() == 0 || a.GetRestart().EqualVT(b.GetRestart())
}

// listRoutingLabels returns the labels by which a reader of the Swarm API connects to all tasks of service.
func listRoutingLabels(service *api.ServiceSpec) []*api.Label {
	return slices.DeleteFunc(slices.Clone(service.GetLabels()), func(label *api.Label) bool {
		return !isTraefikLabel(label) && !strings.HasPrefix(stable.ToLower(label.GetKey()), "prometheus")
	})
}
