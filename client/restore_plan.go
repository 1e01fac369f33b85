package client

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// maxListedLosses is the most losses that the rejection of a restore names.
const maxListedLosses = 20

// RestoreOptions modifies a restore.
type RestoreOptions struct {
	// RunsJobs restores the jobs without a schedule as they were, so that they run again.
	RunsJobs bool
	// AcceptsLosses restores what remains, although api.Tombstone names something as missing.
	AcceptsLosses bool
}

// RestorePlan undoes removals. It is rejected if a tombstone has changed since it was read.
type RestorePlan struct {
	// Operations is the restore as one command, which may exceed the limits of a command. Execute divides it then.
	Operations []*api.Operation
	// Services and Secrets are the names that it restores.
	Services, Secrets []string
	// Notices says what it does not restore as it was.
	Notices []string

	groups []OperationGroup
}

// GetOperations returns the operations of p, which may be nil.
func (p *RestorePlan) GetOperations() []*api.Operation {
	if p == nil {
		return nil
	}
	return p.Operations
}

// IncompleteRestoreError reports that a restore of several commands has failed after the first. It matches ErrUnknown.
type IncompleteRestoreError struct {
	// Remedy lists the commands of the CLI that complete the restore.
	Remedy []string
	Cause  error
}

// Error implements error.
func (e *IncompleteRestoreError) Error() string {
	return fmt.Sprintf("only a part of the restore has applied: %v; to complete it, run `%s`", e.Cause, strings.Join(e.Remedy, "`, then `"))
}

// Unwrap returns ErrUnknown, and not Cause, because a rejection or a refusal would mean that nothing has changed.
func (e *IncompleteRestoreError) Unwrap() error { return ErrUnknown }

// Execute passes the commands of p to send, and returns the last outcome. Only a restore that exceeds the limits of one command has several.
// If one of those fails after the first, the outcome is unknown, and has an *IncompleteRestoreError.
func (p *RestorePlan) Execute(send func(operations []*api.Operation) Outcome) (outcome Outcome) {
	commands := SplitCommands(p.groups)
	if len(commands) == 0 {
		return send(nil)
	}
	for index, operations := range commands {
		if outcome = send(operations); outcome.Err != nil && index == 0 {
			break
		} else if outcome.Err != nil {
			incomplete := &IncompleteRestoreError{Remedy: describeOperations(slices.Concat(commands[index:]...)), Cause: outcome.Err}
			return Outcome{Status: StatusUnknown, Err: incomplete, ResolvedAt: outcome.ResolvedAt}
		}
	}
	return outcome
}

// describeOperations returns the commands of the CLI that are equivalent to operations, which are the end of a restore.
func describeOperations(operations []*api.Operation) (commands []string) {
	var secrets, services []string
	for _, operation := range operations {
		switch scale := operation.GetScaleService(); {
		case operation.GetRestoreSecret() != nil:
			secrets = append(secrets, operation.GetRestoreSecret().Name)
		case operation.GetDeployService() != nil:
			services = append(services, operation.GetDeployService().Spec.Name)
		case scale != nil && !slices.Contains(services, scale.Name):
			commands = append(commands, fmt.Sprintf("quorate service scale %s=%d", scale.Name, scale.Replicas))
		}
	}
	if len(secrets) > 0 {
		commands = append(commands, "quorate secret restore "+strings.Join(secrets, " "))
	}
	if len(services) > 0 {
		commands = append(commands, "quorate service restore "+strings.Join(services, " "))
	}
	return commands
}

// buildRestorePlan restores services, and those of secrets that isSelected accepts or that a restored service lacks. losses describes
// what is missing beside that which their tombstones name.
func buildRestorePlan(options RestoreOptions, services, secrets []*api.Tombstone, isSelected func(*api.Tombstone) bool, losses ...string) (*RestorePlan, error) {
	plan, isUsed := &RestorePlan{}, map[string]bool{}
	var restored []*api.Tombstone
	for _, service := range services {
		if !plan.addService(options, service) {
			continue
		}
		restored = append(restored, service)
		for _, reference := range service.Service.GetTask().GetSecrets() {
			isUsed[reference.Name] = true
		}
		for _, missing := range service.Missing {
			losses = append(losses, fmt.Sprintf("service %s lacks %s", service.Name, missing))
		}
	}
	var secretOperations []*api.Operation
	var secretGroups []OperationGroup
	for _, secret := range secrets {
		if isSelected(secret) || isUsed[secret.Name] && !secret.IsNameInUse {
			restored, plan.Secrets, secretOperations = append(restored, secret), append(plan.Secrets, secret.Name), append(secretOperations, secret.MakeRestore())
			secretGroups = append(secretGroups, OperationGroup{Operations: []*api.Operation{secret.MakeRestore()}, StoredBytes: MeasureSecret(secret.Secret)})
		}
	}
	if len(restored) == 0 && len(plan.Notices) > 0 {
		return nil, newConflict("%s", plan.Notices[0])
	}
	if err := checkRestore(options, restored, losses); err != nil {
		return nil, err
	}
	plan.Operations, plan.groups = append(secretOperations, plan.Operations...), append(secretGroups, plan.groups...)
	plan.Notices = append(losses, plan.Notices...)
	return plan, nil
}

func newConflict(format string, arguments ...any) error {
	return &RejectedError{Code: api.ResultCode_RESULT_CODE_CONFLICT, Message: fmt.Sprintf(format, arguments...)}
}

// checkRestore rejects a restore before its first command, and names all of losses. The cluster checks each command too.
func checkRestore(options RestoreOptions, restored []*api.Tombstone, losses []string) error {
	if index := slices.IndexFunc(restored, (*api.Tombstone).GetIsNameInUse); index >= 0 {
		kind := "service"
		if restored[index].Secret != nil {
			kind = "secret"
		}
		return newConflict("%s %q has been created again since its removal, and a restore replaces nothing", kind, restored[index].Name)
	}
	if len(losses) == 0 || options.AcceptsLosses {
		return nil
	}
	if len(losses) > maxListedLosses {
		losses = append(losses[:maxListedLosses:maxListedLosses], fmt.Sprintf("and %d more", len(losses)-maxListedLosses))
	}
	return newConflict("the restore would return less than was removed: %s; --accept-losses restores what remains", strings.Join(losses, "; "))
}

// addService adds the restore of service to p, unless that would run a global job.
func (p *RestorePlan) addService(options RestoreOptions, service *api.Tombstone) (isAdded bool) {
	operations := []*api.Operation{service.MakeRestore()}
	deploy := operations[0].GetDeployService()
	deploy.AcceptsLosses = options.AcceptsLosses && len(service.Missing) > 0
	switch spec := deploy.Spec; {
	case service.IsSuspended:
		p.Notices = append(p.Notices, fmt.Sprintf("the schedule of job %s is suspended, as it was: `quorate job resume %[1]s` continues it", service.Name))
		operations = append(operations, &api.Operation{Kind: &api.Operation_SuspendJob{SuspendJob: &api.SuspendJob{Name: service.Name}}})
	case !spec.Job || spec.Schedule != nil || options.RunsJobs:
		// The deploy of a scheduled job starts no run.
	case spec.Global:
		p.Notices = append(p.Notices, fmt.Sprintf(
			"the global job %s stays removed, because it would run at once: `quorate service restore --run-jobs %[1]s` runs it", service.Name))
		return false
	case spec.GetReplicas() > 0:
		p.Notices = append(p.Notices, fmt.Sprintf(
			"the job %s has 0 replicas, so that it does not run again: `quorate service scale %[1]s=%d` runs it", service.Name, spec.GetReplicas()))
		spec.Replicas = new(uint32(0))
	}
	p.Operations, p.Services, p.Notices = append(p.Operations, operations...), append(p.Services, service.Name), append(p.Notices, service.Notices...)
	p.groups = append(p.groups, divideRestore(operations)...)
	return true
}

// divideRestore returns operations, which begin with a deploy, as groups that each add at most maxCommandMounts mounts of replicas.
func divideRestore(operations []*api.Operation) []OperationGroup {
	spec := operations[0].GetDeployService().Spec
	mountCount, replicas := len(spec.GetTask().GetContainer().GetMounts()), int(spec.GetReplicas())
	if mountCount*replicas <= maxCommandMounts {
		return []OperationGroup{{Operations: operations, StoredBytes: spec.SizeVT(), mountCount: mountCount * max(replicas, 1)}}
	}
	step, first := max(maxCommandMounts/mountCount, 1), operations[0].CloneVT()
	first.GetDeployService().Spec.Replicas = new(uint32(step))
	groups := divideRestore(append([]*api.Operation{first}, operations[1:]...))
	for count := step; count < replicas; count += step {
		scale := &api.ScaleService{Name: spec.Name, Replicas: uint32(min(count+step, replicas))}
		groups = append(groups, OperationGroup{
			Operations: []*api.Operation{{Kind: &api.Operation_ScaleService{ScaleService: scale}}}, mountCount: maxCommandMounts,
		})
	}
	return groups
}
