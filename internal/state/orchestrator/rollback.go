package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// RollbackService makes an earlier spec the current one, as a new revision, and returns the spec version.
// storedCredentials are the versions of the service's own registry secret.
func (o *Orchestrator) RollbackService(
	commandID certificate.Hash, operation *api.RollbackService, secrets SecretResolver, storedCredentials ...*statepb.SecretVersion,
) (version uint64, err error) {
	s, err := o.store.FindServiceByName(operation.GetName())
	if err != nil {
		return 0, err
	}
	if undoesCountChange(s, operation) {
		return o.undoCountChange(commandID, s)
	}
	preferred := cmp.Or(s.Config.Fallback.GetSpec(), s.Config.Spec)
	target, secrets, err := o.rules.selectRollbackTarget(s, operation.GetRevision(), preferred, secrets)
	if err != nil {
		return 0, err
	}
	if err := checkRepeatedRollback(s, operation, target); err != nil {
		return 0, err
	}
	next := target.GetSpec().CloneVT()
	o.scanCost += measureRevisionCost(next) + o.volumes.measureRollback(s, next)
	secrets = o.rules.preferTargetCredentials(s, preferred, next, storedCredentials, secrets)
	if err := cmp.Or(o.selectRuntime(s, next), resolveSecrets(next, secrets), o.checkSpecQuota(s, next), o.store.CheckPortsAndNames(s, next)); err != nil {
		return 0, err
	}
	if err := cmp.Or(checkJobChange(s, next), o.checkJobConversion(s, next), o.checkJobRollback(s, operation, target)); err != nil {
		return 0, err
	}
	if err := checkRollbackOfRotation(s, target, next); err != nil && !o.store.IsBelowLevel6() {
		return 0, err
	}
	o.offerRollbackCredentials(s, next, storedCredentials, preferred, s.Config.Spec)
	if err := o.volumes.checkRollback(s, next, false); err != nil {
		return 0, rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"service %q cannot return to revision %d: %s", s.GetName(), target.GetRevision(), err.Error())
	}
	s = o.store.EditService(s.GetIndex())
	o.revisions.rollBack(s, next, o.acceptCommand(commandID))
	o.revisions.incrementVersion(s)
	o.store.PublishService(s)
	return s.Version, nil
}

// checkRepeatedRollback rejects a rollback without a revision that follows another, if that has undone a spec that had succeeded, or if
// target is another release. The operator may then mean a retry, the undone spec, or an earlier one.
func checkRepeatedRollback(s *store.Service, operation *api.RollbackService, target *api.Revision) error {
	current, undone := s.Config.Revisions[len(s.Config.Revisions)-1], s.Config.Revisions[len(s.Config.Revisions)-2]
	if operation.GetRevision() != 0 || !current.GetIsRollback() {
		return nil
	}
	hasUndoneSuccess := undone.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED && !spec.ServiceEqualsExceptSecretVersions(undone.GetSpec(), current.GetSpec())
	if !hasUndoneSuccess && store.IsSameRelease(target.GetSpec(), current.GetSpec()) {
		return nil
	}
	return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
		"the newest change of service %q is a rollback, so another must name its revision: 'service inspect' lists them, "+
			"and 'service rollback --to-revision %d %s' undoes that rollback", s.GetName(), current.GetRevision()-1, s.GetName())
}

// checkRollbackOfRotation rejects a rollback to target, with next as the resulting spec, if the service differs from target
// only by finished rotations of secrets. It would keep their versions, and so change nothing. The operator may mean a rotation, or the release before it.
func checkRollbackOfRotation(s *store.Service, target *api.Revision, next *api.ServiceSpec) error {
	current, revisions := s.Config.Spec, s.Config.Revisions
	hasEqualVersion := func(a, b *api.SecretReference) bool { return a.GetVersion() == b.GetVersion() }
	hasCurrentVersions := func(other *api.ServiceSpec) bool {
		return slices.EqualFunc(other.GetTask().GetSecrets(), current.GetTask().GetSecrets(), hasEqualVersion)
	}
	if len(s.Config.Retained) > 0 && !s.IsRolloutSuspended() || hasCurrentVersions(target.GetSpec()) || !hasCurrentVersions(next) ||
		!spec.ServiceEqualsExceptSecretVersions(target.GetSpec(), current) {
		return nil
	}
	remedy := "'secret update' with the earlier value undoes a rotation"
	for _, release := range slices.Backward(revisions) {
		if release.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED && !spec.ServiceEqualsExceptSecretVersions(release.GetSpec(), current) {
			remedy += stable.Sprintf(", and 'service rollback --to-revision %d %s' restores the earlier spec", release.GetRevision(), s.GetName())
			break
		}
	}
	return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
		"service %q differs from revision %d only in secret versions, which a rollback keeps, so it would change nothing: %s",
		s.GetName(), target.GetRevision(), remedy)
}

// selectRollbackTarget returns the revision with number, or the default target if number is 0, and the resolver of its secrets.
// That selects the versions in preferred, so a rollback also undoes a secret update that failed.
func (currentOrchestratorRules) selectRollbackTarget(
	s *store.Service, number uint64, preferred *api.ServiceSpec, newest SecretResolver,
) (*api.Revision, SecretResolver, error) {
	target, err := s.FindRollbackTarget(number)
	return target, preferSecretsOf(preferred, newest), err
}

// RestoreFallback follows a deploy that has replaced the spec previous. An update that completes without any task drops its
// fallback, which would hold ports and secrets for good. If the deploy has begun an update that rolls back by itself and lacks a
// fallback, that gets the newest revision that succeeded, provided that it can still run and isAllowed accepts it.
func (o *Orchestrator) RestoreFallback(
	previous *api.ServiceSpec, secrets SecretResolver, storedCredentials []*statepb.SecretVersion, isAllowed func(target *api.ServiceSpec) bool,
) {
	s := o.store.LookUpService(previous.GetName())
	target := o.rules.findFallbackToRestore(s, previous).CloneVT()
	if target == nil {
		return
	}
	o.scanCost += measureRevisionCost(target.Spec)
	secrets = o.rules.preferTargetCredentials(s, previous, target.Spec, storedCredentials, preferSecretsOf(previous, secrets))
	if cmp.Or(resolveSecrets(target.Spec, secrets), o.store.CheckPortsAndNames(s, target.Spec)) != nil || !isAllowed(target.Spec) {
		return
	}
	o.offerRollbackCredentials(s, target.Spec, storedCredentials, previous, s.Config.Spec)
	s = o.store.EditService(s.GetIndex())
	next := *s.Config
	next.Fallback = target
	o.store.SetConfig(s, &next)
	o.store.UpdateFootprint(s, false)
	o.store.PublishService(s)
}

// findFallbackToRestore returns the candidate of RestoreFallback for s, which may be nil, or nil if s needs or has none.
func (currentOrchestratorRules) findFallbackToRestore(s *store.Service, previous *api.ServiceSpec) *api.Revision {
	if s == nil || s.Config.Fallback != nil || s.IsScheduled() || s.Replicas == 0 && !s.IsGlobal() {
		return nil
	}
	current := s.Config.Spec
	if current.GetUpdate().GetFailureAction() != api.FailureAction_FAILURE_ACTION_ROLLBACK || !store.ReplacesTasks(previous, current) {
		return nil
	}
	target, err := s.FindRollbackTarget(0)
	if err != nil || target.Outcome != api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED || current.Task.IsContainer() && !target.Spec.Task.IsContainer() {
		return nil
	}
	return target
}

// DiscardFallback makes the unfinished update of a service pause if it fails, instead of rolling back.
func (o *Orchestrator) DiscardFallback(name string) {
	s, err := o.store.FindServiceByName(name)
	if err != nil {
		return
	}
	s = o.store.EditService(s.GetIndex())
	next := *s.Config
	next.Fallback = nil
	o.store.SetConfig(s, &next)
	o.store.UpdateFootprint(s, false)
	o.store.Queues.Enqueue(s)
}

// preferSecretsOf returns a resolver that selects the secret versions in preferred. Other secrets resolve to their newest
// versions.
func preferSecretsOf(preferred *api.ServiceSpec, newest SecretResolver) SecretResolver {
	return func(name string) (version uint64, digest []byte, found bool) {
		for _, reference := range preferred.GetTask().GetSecrets() {
			if reference.GetName() == name {
				return reference.GetVersion(), reference.GetDigest(), true
			}
		}
		return newest(name)
	}
}
