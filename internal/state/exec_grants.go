package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The invariant of this file: a key gets an exec grant only for a task that it could have deployed on that worker. The grant
// therefore gives it no secret, volume, network or machine that a deploy would not.

const (
	execGrantLifetimeMs = 60_000
	// With these limits, the event of a grant fits maxMessageBytes.
	maxExecProgramBytes = 200
	maxExecUserBytes    = 64
)

func defineExecOperation() operationDefinition[*api.Operation] {
	return defineOperation((*api.Operation).GetGrantExecAccess, operationDefinition[*api.GrantExecAccess]{
		action: "task.exec", featureLevel: api.ExecFeatureLevel, role: roleDeployer, class: eventClassWorkload, flags: flagScansState,
		getTarget: func(access *api.GrantExecAccess) string { return access.GetTask().GetService() },
		authorize: func(signer authority, access *api.GrantExecAccess) error {
			return signer.checkExecRights(access.GetTask())
		},
		apply: (*State).grantExecAccess,
	})
}

func (a authority) checkExecRights(reference *api.TaskReference) error {
	if a.operator.NoExec {
		return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
			"operator %q has no access to tasks; an administrator allows it with 'operator update --no-exec=false'", a.operator.Name)
	}
	if reference.GetId() != 0 {
		// findAccessibleTask checks the name of the task's service.
		return nil
	}
	return a.checkName(reference.GetService())
}

// FindExecTask returns the ID and the worker of the task for which operatorKey would get an exec grant, or else the rejection.
func (s *State) FindExecTask(operatorKey certificate.PublicKey, reference *api.TaskReference) (taskID uint64, workerIndex uint32, _ error) {
	operator, found := s.FindOperator(operatorKey)
	if !found {
		return 0, 0, fmt.Errorf("key %s %sis not the key of an operator", operatorKey, s.ExplainInactiveKey(operatorKey))
	}
	signer := s.getAuthority(operator)
	operation := &api.Operation{Kind: &api.Operation_GrantExecAccess{GrantExecAccess: &api.GrantExecAccess{Task: reference}}}
	if err := signer.checkOperation(operator.Name, findDefinition(operation), operation); err != nil {
		return 0, 0, err
	}
	task, _, err := s.findAccessibleTask(signer, reference)
	if err != nil {
		return 0, 0, err
	}
	return task.ID, store.GetWorkerIndex(task.ID), nil
}

func (s *State) grantExecAccess(request *request, access *api.GrantExecAccess) error {
	if request.execGrant != nil {
		return errors.New("a command may hold only one task.exec operation")
	}
	if err := validateExecAccess(access); err != nil {
		return err
	}
	operator := request.signer.operator
	task, scanCost, err := s.findAccessibleTask(s.getAuthority(operator), access.Task)
	if request.scanCost += scanCost; err != nil {
		return err
	}
	worker := s.Fleet().GetWorkerSpec(store.GetWorkerIndex(task.ID))
	grant := &api.ExecGrant{
		Access: access.CloneVT(), WorkerKey: worker.Key, OperatorKey: operator.Key, ExpiresAtMs: s.header.TimeMs + execGrantLifetimeMs,
	}
	grant.Access.Task, request.execGrant = &api.TaskReference{Id: task.ID}, grant
	// Workers learn of the revocation of this key as of that of a log reader.
	reader, _ := s.logReaders.Get(string(operator.Key))
	s.logReaders.Set(string(operator.Key), &statepb.LogReader{ExpiresAtMs: max(reader.GetExpiresAtMs(), grant.ExpiresAtMs)})

	// The operation names the service or the task, and its event names both.
	event, service, message := request.events[len(request.events)-1].event, task.Template.ServiceName, describeExecAccess(access, task, worker)
	request.eventCompletions = append(request.eventCompletions, func() { event.Target, event.Message = service, message })
	return nil
}

func validateExecAccess(access *api.GrantExecAccess) error {
	if _, err := certificate.ParsePublicKey(access.ClientKey); err != nil {
		return fmt.Errorf("client_key %.32x is not a valid Ed25519 key", access.ClientKey)
	}
	switch {
	case (access.Program == "") == (access.Port == 0) || access.Port != 0 && access.User != "":
		return errors.New("the operation must have either a program and an optional user, or a port")
	case access.Port > 65535:
		return fmt.Errorf("port is %d, expected 1 to 65535", access.Port)
	}
	if strings.Contains(access.User, " ") {
		return errors.New("user must have no space")
	}
	return cmp.Or(checkExecText("program", access.Program, maxExecProgramBytes), checkExecText("user", access.User, maxExecUserBytes))
}

// checkExecText refuses what an event could not record exactly.
func checkExecText(name, text string, maxBytes int) error {
	if len(text) > maxBytes || !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r == 0x7f }) {
		return fmt.Errorf("%s must be UTF-8 without control characters, and have at most %d bytes", name, maxBytes)
	}
	return nil
}

// describeExecAccess puts the program last, because it may contain any text.
func describeExecAccess(access *api.GrantExecAccess, task *store.Task, worker *api.WorkerSpec) string {
	message := fmt.Sprintf("task %d of slot %d on %s", task.ID, task.GetPublicSlot(), worker.Name)
	if access.IsRenewal {
		message += ", renewal"
	}
	if access.Port != 0 {
		return fmt.Sprintf("%s, port %d", message, access.Port)
	}
	if access.User != "" {
		message += ", user " + access.User
	}
	return message + ", program " + access.Program
}

// findAccessibleTask needs a signer that has passed checkExecRights.
func (s *State) findAccessibleTask(signer authority, reference *api.TaskReference) (_ *store.Task, scanCost int, _ error) {
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	task, err := s.findReferencedTask(signer, reference)
	switch {
	case err != nil:
		return nil, 0, err
	case !task.Template.IsContainer:
		return nil, 0, rejection.New(conflict, "task %d is a stand-in, and only a container can be entered", task.ID)
	case task.IsStopping():
		return nil, 0, rejection.New(conflict, "task %d is stopping", task.ID)
	case !task.Started:
		return nil, 0, rejection.New(conflict, "task %d has not started yet", task.ID)
	}
	// The template has the secrets of this task, and only the revision has the volumes that its mounts state.
	name := task.Template.ServiceName
	revision := s.getStore().LookUpService(name).Config.ResolveRevision(task.Revision).Spec
	scanCost = measureHashCost(revision)
	if err := cmp.Or(signer.checkSpecNames(&api.ServiceSpec{Name: name, Task: task.Template.Spec}), signer.checkSpecNames(revision)); err != nil {
		return nil, scanCost, stable.Errorf("task %d uses what its deployer may not: %w", task.ID, err)
	}
	required, _ := spec.ParsePlacement(&api.Placement{Constraints: signer.operator.GetBounds().GetConstraints()})
	terms := s.getStore().Workers.Get(store.GetWorkerIndex(task.ID)).Terms
	for _, constraint := range required.Constraints {
		if slices.Contains(terms, constraint.Term) == constraint.Negated {
			return nil, scanCost, rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
				"operator %q may enter tasks only where %q holds, and the worker of task %d is no such worker", signer.operator.Name, constraint.Expression, task.ID)
		}
	}
	return task, scanCost, nil
}

// findReferencedTask gives the same rejection for another tenant's task as for one that does not exist.
func (s *State) findReferencedTask(signer authority, reference *api.TaskReference) (*store.Task, error) {
	const notFound = api.ResultCode_RESULT_CODE_NOT_FOUND
	if id := reference.GetId(); id != 0 {
		if reference.Service != "" || reference.Slot != 0 {
			return nil, errors.New("the task must be named by either its ID, or its service and slot")
		}
		task := s.getStore().FindTask(id)
		if task == nil || !signer.scope.Covers(task.Template.ServiceName) ||
			s.getStore().Services.Get(store.GetServiceIndex(task.Template.ServiceID)).Removed {
			return nil, rejection.New(notFound, "task %d does not exist, or has ended", id)
		}
		return task, nil
	}
	service, err := s.getStore().FindServiceByName(reference.GetService())
	if err != nil {
		return nil, err
	}
	if service.IsGlobal() {
		return nil, stable.Errorf("service %q is global, so name the task by the ID that 'quorate service ps' shows", reference.Service)
	}
	if slot := service.GetSlot(reference.Slot); reference.Slot != 0 && slot != nil {
		// During a start-first update, the predecessor serves until the new task is ready.
		for _, id := range [...]uint64{slot.PredecessorID, slot.TaskID} {
			if task := s.getStore().FindTask(id); task != nil && (id == slot.TaskID || !task.IsStopping()) {
				return task, nil
			}
		}
	}
	return nil, rejection.New(notFound, "service %q has no task in slot %d; 'quorate service ps' lists its tasks", reference.Service, reference.Slot)
}
