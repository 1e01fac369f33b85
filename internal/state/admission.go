package state

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

// Authority is checked on the outcome of an operation, so that it holds however a spec came about: by a deploy, by a
// rollback or by the write of a secret. A command therefore runs on a fork, unless canApplyInPlace shows that no check
// of its outcome can fail.

// canApplyInPlace reports whether the only operation of request can fail only before it writes.
func (s *State) canApplyInPlace(request *request) bool {
	operation := request.command.Body.Operations[0]
	switch {
	case request.isDryRun() || s.getRules().needsVolumeAdmission(operation):
		return false
	case s.getRules().isBounded(request.signer):
		operator, scale := request.signer.operator, operation.GetScaleService()
		return s.isScaleWithinBounds(operator, scale) && s.isScaleWithinCopyQuota(operator, scale)
	}
	return s.getRules().isSpecAdmissionCertain(operation)
}

// isSpecAdmissionCertain reports whether applyAdmittedOperation rejects no spec that operation produces.
func (s currentRules) isSpecAdmissionCertain(operation *api.Operation) bool {
	if operation.GetDeployService() != nil {
		requested := operation.GetDeployService().GetSpec()
		grant, _ := s.grants.Get(requested.GetName())
		return len(s.getPermissionRules().listMissing(requested.GetTask(), grant.GetPermissions())) == 0 &&
			len(spec.ListMissingServicePermissions(requested, grant.GetPermissions())) == 0
	}
	return !revisesStoredSpecs(operation)
}

// checkCommandOutcome checks the state after, to which all operations of request have led from before.
func checkCommandOutcome(before, after *State, request *request) error {
	if err := after.getRules().admitVolumes(before, request); err != nil {
		return err
	}
	if before.getRules().isBounded(request.signer) {
		if err := checkQuotas(before, after, request); err != nil {
			return err
		}
		if err := checkCopyQuota(before, after, request); err != nil {
			return err
		}
	}
	if request.isDryRun() {
		return rejection.New(api.ResultCode_RESULT_CODE_DRY_RUN, "the operations would have applied")
	}
	return nil
}

// isDryRun reports whether the command ends with an api.DryRun.
func (r *request) isDryRun() bool {
	operations := r.command.Body.Operations
	return len(operations) > 0 && operations[len(operations)-1].GetDryRun() != nil
}

// checkDryRunPosition keeps a command from applying although it holds an api.DryRun.
func (r *request) checkDryRunPosition() error {
	if !r.isDryRun() {
		return errors.New("command.dry-run must be the last operation of its command")
	}
	return nil
}

// applyAdmittedOperation applies operation, and checks every spec that it has produced. After an error, s must be
// discarded unless canApplyInPlace is true.
func (s currentRules) applyAdmittedOperation(request *request, operation *api.Operation) error {
	definition := findDefinition(operation)
	if definition.flags&flagProducesSpecs == 0 {
		return s.applyBoundedOperation(request, operation)
	}
	target := definition.getTarget(operation)
	previous, _, _ := s.Fleet().GetServiceValues(target)
	// A restored service has been in its stack.
	previousStack := cmp.Or(previous.GetStack(), getTombstoneStack(s.findRestoredTombstone(operation)))
	if err := s.applyBoundedOperation(request, operation); err != nil {
		return err
	}
	admission := specAdmission{state: s.State, request: request, signer: s.getAuthority(request.signer.operator)}
	if operation.GetPutSecret() != nil {
		return admission.admitSecretConsumers(target)
	}
	produced, _, _ := s.Fleet().GetServiceValues(target)
	if operation.GetDeployService() != nil {
		secrets := s.getSecrets()
		s.orchestrator.RestoreFallback(previous, secrets.resolveSecret, secrets.listRegistryCredentials(target), func(fallback *api.ServiceSpec) bool {
			// A fallback counts against the quotas, and must not get the deploy rejected.
			return admission.checkGrant(fallback) == nil && (!s.getRules().isBounded(request.signer) || !store.ExceedsFootprint(fallback.Task, produced.Task))
		})
		request.scanCost += s.orchestrator.TakeScanCost()
		admission.warnOfRejectedLabels(produced)
	}
	return admission.admitSpec(produced, previousStack)
}

// specAdmission checks the specs that one operation has produced in state.
type specAdmission struct {
	state   *State
	request *request
	signer  authority
}

// admitSecretConsumers checks the services that the write of a secret has revised. A secret can hold a script or a
// configuration, so its writer controls them as their deployer does.
func (a specAdmission) admitSecretConsumers(secretName string) error {
	isWritten := func(reference *api.SecretReference) bool { return reference.GetName() == secretName }
	for _, name := range a.state.getStore().ListSecretConsumers(secretName) {
		produced, _, _ := a.state.Fleet().GetServiceValues(name)
		if !slices.ContainsFunc(produced.GetTask().GetSecrets(), isWritten) {
			// RollSecret has copied this spec too, without a revision cost.
			a.request.scanCost += measureHashCost(produced)
			continue
		}
		if err := a.admitSpec(produced, produced.GetStack()); err != nil {
			return stable.Errorf("the write of secret %q changes service %q: %w", secretName, name, err)
		}
	}
	return nil
}

// admitSpec checks the current spec of a service, and the one that an automatic rollback would produce.
func (a specAdmission) admitSpec(produced *api.ServiceSpec, previousStack string) error {
	err := cmp.Or(a.signer.checkSpecNames(produced), a.signer.checkStack(produced.GetStack(), previousStack), a.checkGrant(produced))
	if err == nil {
		a.restrictAutomaticRollback(produced)
	}
	return err
}

func (a specAdmission) checkGrant(produced *api.ServiceSpec) error {
	grant, _ := a.state.grants.Get(produced.GetName())
	missing := spec.ListMissingServicePermissions(produced, grant.GetPermissions())
	if produced.GetTask().IsContainer() {
		missing = append(a.state.getPermissionRules().listMissing(produced.Task, grant.GetPermissions()), missing...)
	}
	return cmp.Or(newMissingGrantError(produced.GetName(), missing), a.state.checkShares(produced))
}

func newMissingGrantError(service string, missing []string) error {
	if len(missing) == 0 {
		return nil
	}
	return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
		"service %q needs an administrator's grant: quorate grant add %s %s", service, service, strings.Join(missing, " "))
}

// restrictAutomaticRollback makes a failed update pause if its rollback would exceed a key's authority. No key signs an
// automatic rollback, but whoever controls the service's code can cause one. The grant covers its target already.
func (a specAdmission) restrictAutomaticRollback(current *api.ServiceSpec) {
	target := a.state.Fleet().GetAutomaticRollbackTarget(current.Name)
	if target == nil {
		return
	}
	config := a.state.getStore().LookUpService(current.Name).Config
	a.request.scanCost += measureHashCost(target.Spec)
	excess := cmp.Or(a.describeRestoredObject(current, target.Spec), a.describeDroppedConstraint(config.FallbackConstraints), a.describeDroppedTeamConstraint(config))
	if excess == "" {
		return
	}
	a.state.orchestrator.DiscardFallback(current.Name)
	a.request.addEvent(eventClassWorkload, "rollout.rollback-disabled", current.Name,
		stable.Sprintf("a failed update will pause, because a return to revision %d would %s", target.Revision, excess))
}

// describeRestoredObject names what target has and current lacks, if a deployer of the service may not use it.
func (a specAdmission) describeRestoredObject(current, target *api.ServiceSpec) string {
	kept := listSharedObjects(current.GetTask())
	restored := slices.DeleteFunc(listSharedObjects(target.GetTask()), func(object sharedObject) bool {
		return slices.Contains(kept, object)
	})
	if len(restored) == 0 && target.GetStack() == current.GetStack() {
		return ""
	}
	a.request.scanCost += a.state.operators.byName.Len() / store.RowsPerScanCost
	for _, operator := range a.state.operators.byName.All() {
		deployer := a.state.getAuthority(operator)
		if operator.Role != roleDeployer || !deployer.scope.Covers(current.Name) {
			continue
		}
		if deployer.checkStack(target.GetStack(), current.GetStack()) != nil {
			return stable.Sprintf("restore the stack %q, which operator %q may not use", target.GetStack(), operator.Name)
		}
		for _, object := range restored {
			if !deployer.scope.Covers(object.name) {
				return stable.Sprintf("restore the %s %q, which operator %q may not use", object.kind, object.name, operator.Name)
			}
		}
	}
	return ""
}

// describeDroppedConstraint names a constraint of the signer that target lacks.
func (a specAdmission) describeDroppedConstraint(target []spec.Constraint) string {
	required, _ := spec.ParsePlacement(&api.Placement{Constraints: a.signer.operator.GetBounds().GetConstraints()})
	if missing := spec.ListMissingConstraints(target, required.Constraints); len(missing) > 0 {
		return stable.Sprintf("drop the constraint %q of operator %q", missing[0], a.signer.operator.Name)
	}
	return ""
}

// checkExpectedRevision is the compare-and-set of a deploy that ignores scaling.
func (s *State) checkExpectedRevision(deploy *api.DeployService) error {
	if deploy.ExpectedServiceId == 0 && deploy.ExpectedRevision == 0 {
		return nil
	}
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	name := deploy.GetSpec().GetName()
	service, err := s.getStore().FindServiceByName(name)
	switch {
	case err != nil:
		return err
	case deploy.ExpectedServiceId != 0 && deploy.ExpectedServiceId != service.ID:
		return rejection.New(conflict, "service %q has the ID %d, expected %d: it has been removed and created again",
			name, service.ID, deploy.ExpectedServiceId)
	case deploy.ExpectedRevision != 0 && deploy.ExpectedRevision != service.Config.Number:
		return rejection.New(conflict, "service %q has revision %d, expected %d", name, service.Config.Number, deploy.ExpectedRevision)
	}
	return nil
}
