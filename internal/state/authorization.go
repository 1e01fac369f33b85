package state

import (
	"cmp"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
)

// authority is what one signer may name and run.
type authority struct {
	// operator is nil for a join token.
	operator *api.Operator
	scope    spec.Scope
	cluster  *clusterContext
}

func (c *clusterContext) getAuthority(operator *api.Operator) authority {
	return authority{operator, spec.Scope{Prefix: operator.GetServicePrefix(), MatchesPartialParts: c.IsBelowLevel3()}, c}
}

// checkOperation checks the role, and the names that operation uses. signerName is that of the operator or join token.
func (a authority) checkOperation(
	signerName string, definition *operationDefinition[*api.Operation], operation *api.Operation,
) error {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	switch {
	case a.operator == nil && definition.role == roleJoinToken:
		return nil
	case a.operator == nil:
		return rejection.New(denied, "join token %q may only enrol workers, not run %s", signerName, definition.action)
	case definition.role == roleJoinToken:
		return rejection.New(denied, "%s must be signed by a join token, not by operator %q", definition.action, signerName)
	case a.operator.Role < definition.role:
		return rejection.New(denied, "%s needs the role %s, and operator %q has the role %s",
			definition.action, definition.role.FormatName(), signerName, api.FormatRole(a.operator))
	}
	return definition.authorize(a, operation)
}

func (a authority) checkName(name string) error {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	switch {
	case a.scope.Covers(name):
		return nil
	case strings.HasPrefix(name, a.scope.Prefix):
		return rejection.New(denied, "operator %q is limited to names in which '-', '_' or '.' follows %q, and %.64q is not one",
			a.operator.Name, a.scope.Prefix, name)
	}
	return rejection.New(denied, "operator %q is limited to names that start with %q, and %.64q does not",
		a.operator.Name, a.scope.Prefix, name)
}

// checkRequestedNames is checkSpecNames for a spec whose guest attachments no deploy has marked yet.
func (a authority) checkRequestedNames(service *api.ServiceSpec) error {
	if a.scope.Prefix == "" {
		return nil
	}
	return a.checkSpecNames(spec.MarkGuests(service, a.cluster.Fleet().FindShare))
}

// checkSpecNames checks the name of service, and the names that it shares with other services.
func (a authority) checkSpecNames(service *api.ServiceSpec) error {
	if a.scope.Prefix == "" {
		return nil
	}
	err := cmp.Or(a.checkName(service.GetName()), a.checkStatedVolumes(service))
	for _, shared := range listSharedObjects(service.GetTask()) {
		err = cmp.Or(err, a.checkName(shared.name))
	}
	return err
}

// checkStack checks the stack that a service or a secret joins. It may stay in previousStack, so that a key can be
// limited to one service of a stack.
func (a authority) checkStack(stack, previousStack string) error {
	if stack == "" || stack == previousStack || a.scope.CoversStack(stack) {
		return nil
	}
	return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
		"operator %q is limited to names that start with %q, and cannot add to the stack %.64q", a.operator.Name, a.scope.Prefix, stack)
}

// sharedObject is something that a task shares with every task that names it.
type sharedObject struct{ kind, name string }

// listSharedObjects omits external volumes, which need a grant instead, and the networks of a guest, which need a share.
func listSharedObjects(task *api.TaskSpec) (objects []sharedObject) {
	// A task can print its secrets, so using one is equivalent to reading it.
	for _, reference := range task.GetSecrets() {
		objects = append(objects, sharedObject{"secret", reference.GetName()})
	}
	for _, mount := range task.GetContainer().GetMounts() {
		if mount.GetType() == api.MountType_MOUNT_TYPE_VOLUME && mount.GetSource() != "" && !mount.GetExternal() {
			objects = append(objects, sharedObject{"volume", mount.GetSource()})
		}
	}
	for _, network := range task.GetNetworks() {
		if !network.GetGuest() {
			objects = append(objects, sharedObject{"network", network.GetName()})
		}
	}
	return objects
}

// redactServiceNames returns err, which may be nil, without the names of the services outside the scope. The store knows no
// signer, and names the other party of a conflict as `service "NAME"`. target is a name that the signer has sent, and stays.
func (a authority) redactServiceNames(err error, target string) error {
	if err == nil || a.scope.Prefix == "" {
		return err
	}
	message := rejection.RedactServiceNames(truncateText(err.Error(), 2*maxMessageBytes), "a service outside the key's prefix",
		func(name string) bool { return name == target || a.scope.Covers(name) })
	return &rejection.Error{Code: rejection.GetCode(err), Message: message}
}
