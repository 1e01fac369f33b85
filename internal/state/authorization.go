package state

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
)

// authorizeOperation checks the signer's role, and the names that operation uses against the signer's prefix.
func authorizeOperation(signer signer, definition *operationDefinition[*api.Operation], operation *api.Operation) error {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	switch operator := signer.operator; {
	case operator == nil && definition.role == roleJoinToken:
		return nil
	case operator == nil:
		return rejection.New(denied, "join token %q may only enrol workers, not run %s", signer.name, definition.action)
	case definition.role == roleJoinToken:
		return rejection.New(denied, "%s must be signed by a join token, not by operator %q", definition.action, signer.name)
	case operator.Role < definition.role:
		return rejection.New(denied, "%s needs the role %s, and operator %q has the role %s",
			definition.action, definition.role.FormatName(), signer.name, api.FormatRole(operator))
	}
	return definition.authorize(signer.operator, operation)
}

func checkPrefix(operator *api.Operator, name string) error {
	if !strings.HasPrefix(name, operator.ServicePrefix) {
		return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
			"operator %q is limited to names that start with %q, and %.64q does not", operator.Name, operator.ServicePrefix, name)
	}
	return nil
}

// authorizeDeploy applies the operator's prefix to the service, and to the secrets, volumes and networks that it uses.
func authorizeDeploy(operator *api.Operator, deploy *api.DeployService) error {
	if err := checkPrefix(operator, deploy.GetSpec().GetName()); err != nil {
		return err
	}
	task := deploy.GetSpec().GetTask()
	// A task can print its secrets, so using one is equivalent to reading it.
	for _, reference := range task.GetSecrets() {
		if err := checkPrefix(operator, reference.GetName()); err != nil {
			return err
		}
	}
	return checkSharedNames(operator, task)
}

// checkSharedNames applies the operator's prefix to the volumes and networks of task, which it shares with every service
// that names them.
func checkSharedNames(operator *api.Operator, task *api.TaskSpec) error {
	for _, mount := range task.GetContainer().GetMounts() {
		if mount.GetType() == api.MountType_MOUNT_TYPE_VOLUME && mount.GetSource() != "" && !mount.GetExternal() {
			if err := checkPrefix(operator, mount.GetSource()); err != nil {
				return err
			}
		}
	}
	for _, network := range task.GetNetworks() {
		if err := checkPrefix(operator, network.GetName()); err != nil {
			return err
		}
	}
	return nil
}
