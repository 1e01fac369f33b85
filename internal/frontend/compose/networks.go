package compose

import (
	"cmp"
	"slices"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// listExternalNetworks returns the sorted external networks that services attach to.
func listExternalNetworks(project *types.Project, services []*api.ServiceSpec) (names []string) {
	for key, declared := range project.Networks {
		name := getObjectName("", key, declared.Name, declared.External)
		isUser := func(service *api.ServiceSpec) bool { return hasAttachment(service.Task, name) }
		if bool(declared.External) && slices.ContainsFunc(services, isUser) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func isAttached(service *api.ServiceSpec, network string) bool {
	task := service.GetTask()
	if len(task.GetNetworks()) == 0 && !task.IsContainer() && service.GetStack() != "" {
		// AdaptToCluster removes the default network of simulated tasks.
		return network == service.Stack+"_"+defaultNetwork
	}
	return hasAttachment(task, network)
}

func hasAttachment(task *api.TaskSpec, network string) bool {
	return slices.ContainsFunc(task.GetNetworks(), func(attachment *api.NetworkAttachment) bool { return attachment.Name == network })
}

// CheckExternalNetworks fails for an external network of the stack that none of services is attached to. A network
// exists only while it has a service, so the stack would be alone on it. prefix is that of the operator.
func (s *Stack) CheckExternalNetworks(services []*api.ServiceInfo, prefix string) error {
	return cmp.Or(s.listMissingNetworks(services, prefix)...)
}

func (s *Stack) listMissingNetworks(services []*api.ServiceInfo, prefix string) (problems []error) {
	for _, name := range s.externalNetworks {
		switch {
		case slices.ContainsFunc(services, func(service *api.ServiceInfo) bool { return isAttached(service.Spec, name) }):
		case !spec.Scope{Prefix: prefix}.Covers(name):
			problems = append(problems, newMismatchError("external network %q is outside this key's prefix %q, so the stack cannot join it: "+
				"an administrator can run `quorate network share %[1]s --prefix %[2]s`", name, prefix))
		default:
			problems = append(problems, newMismatchError("external network %q does not exist, because no service that this key sees is attached to it: "+
				"correct its name or, to create it with this stack, declare it with `name: %[1]s` instead of `external`", name))
		}
	}
	return problems
}
