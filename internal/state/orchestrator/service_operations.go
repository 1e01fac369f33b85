package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// SecretResolver returns the newest version of a secret.
type SecretResolver func(name string) (version uint64, digest []byte, found bool)

// DeployService creates a service or replaces its spec, and returns its spec version.
func (o *Orchestrator) DeployService(commandID certificate.Hash, operation *api.DeployService, secrets SecretResolver) (version uint64, err error) {
	next, err := o.rules.normalizeService(operation.GetSpec())
	if err != nil {
		return 0, rejection.WrapInvalid(err)
	}
	existing, _ := o.store.FindServiceByName(next.GetName())
	replicas := next.GetReplicas()
	if next.Replicas == nil && !next.GetGlobal() {
		if replicas = spec.DefaultReplicas; existing != nil {
			replicas = existing.Replicas
		}
	}
	next.Replicas = nil
	if existing != nil {
		spec.ShareEnvironment(next.GetTask(), existing.Config.Spec.GetTask())
		secrets = o.rules.keepStatedSecrets(existing.Config.Spec, operation.GetSpec(), secrets)
	}
	if err := cmp.Or(checkWriteMode(operation, existing), o.selectRuntime(existing, next), resolveSecrets(next, secrets),
		o.checkReplicaQuota(next.GetName(), existing, replicas), o.checkSpecQuota(existing, next), o.store.CheckPortsAndNames(existing, next)); err != nil {
		return 0, err
	}
	if err := cmp.Or(o.checkCanaryUpdate(existing, next), checkJobChange(existing, next), o.checkJobConversion(existing, next)); err != nil {
		return 0, err
	}
	if existing != nil {
		o.inheritAlternateCredentials(existing.Config.Spec, next)
	} else if operation.GetRestoredRemovalNumber() != 0 && !o.store.IsBelowLevel6() {
		// The state machine has set the alternate of a restore.
		o.rules.offerAlternateCredentials(next.Task, operation.GetSpec().GetTask().FindCredentials().FindAlternate())
	}
	if err := o.volumes.checkDeploy(existing, next, replicas, operation); err != nil {
		return 0, err
	}

	cause := o.acceptCommand(commandID)
	if existing == nil {
		created := o.createService(next, replicas, cause)
		o.volumes.recordDesiredState(created, cause)
		o.store.PublishService(created)
		return created.Version, nil
	}
	s := o.store.EditService(existing.GetIndex())
	previousReplicas, previousRollout, previousSpec := s.Replicas, s.Rollout.Number, s.Config.Spec
	revised, resized := o.updateSpec(s, next, cause), o.revisions.setReplicas(s, replicas, cause)
	applyCanaryPolicy(s, previousSpec)
	o.rules.addReplicasToRollout(s, previousRollout)
	if resized {
		o.rules.updateFallbackReplicas(s, previousSpec, previousReplicas)
	}
	if resized && !revised {
		o.rules.recordCountChange(s, previousReplicas, false)
	}
	if revised || resized {
		o.revisions.incrementVersion(s)
	}
	o.volumes.recordDesiredState(s, cause)
	o.work.scheduleService(s, cause)
	// A later deploy in this block must see the ingress ports.
	o.store.PublishService(s)
	return s.Version, nil
}

// normalizeService validates requested, and returns it with its defaults. An error quotes no value of a variable.
func (currentOrchestratorRules) normalizeService(requested *api.ServiceSpec) (*api.ServiceSpec, error) {
	next, err := spec.NormalizeService(requested)
	if err != nil {
		return nil, spec.HideVariableValues(requested, err)
	}
	return next, nil
}

// addReplicasToRollout follows a deploy. If that has superseded the rollout with previousRollout as its number, the replicas
// that it adds belong to the new one.
func (currentOrchestratorRules) addReplicasToRollout(s *store.Service, previousRollout uint32) {
	if s.Rollout.Number != previousRollout {
		s.Rollout.Replicas = s.Replicas
	}
}

// updateFallbackReplicas follows a deploy that has changed the replica count. A rollback restores previousReplicas only if
// that deploy has also begun an update.
func (currentOrchestratorRules) updateFallbackReplicas(s *store.Service, previousSpec *api.ServiceSpec, previousReplicas uint32) {
	if store.ReplacesTasks(previousSpec, s.Config.Spec) && s.Config.Spec.GetSchedule() == nil {
		s.FallbackReplicas = cmp.Or(s.FallbackReplicas, new(previousReplicas))
	} else {
		s.FallbackReplicas = nil
	}
}

func checkWriteMode(operation *api.DeployService, existing *store.Service) error {
	name, mode, expected := operation.GetSpec().GetName(), operation.GetMode(), operation.GetExpectedVersion()
	_, known := api.WriteMode_name[int32(mode)]
	switch {
	case !known:
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "unknown write mode %d", int32(mode))
	case existing == nil && (mode == api.WriteMode_WRITE_MODE_UPDATE || expected != 0):
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %q does not exist", name)
	case existing == nil:
		return nil
	case mode == api.WriteMode_WRITE_MODE_CREATE:
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q already exists", name)
	case expected != 0 && expected != existing.Version:
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q has version %d, expected %d", name, existing.Version, expected)
	case existing.IsGlobal() != operation.GetSpec().GetGlobal():
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"service %q cannot change between replicated and global mode; remove it and create it again", name)
	}
	return nil
}

// keepStatedSecrets returns a resolver that selects the version in current of each secret for which requested states a
// version other than the newest. A spec that was read from the service thus does not undo the rollback of a secret.
func (currentOrchestratorRules) keepStatedSecrets(current, requested *api.ServiceSpec, newest SecretResolver) SecretResolver {
	inUse := preferSecretsOf(current, newest)
	return func(name string) (version uint64, digest []byte, found bool) {
		version, digest, found = newest(name)
		for _, reference := range requested.GetTask().GetSecrets() {
			if stated := reference.GetVersion(); reference.GetName() == name && stated != 0 && stated != version {
				return inUse(name)
			}
		}
		return version, digest, found
	}
}

// resolveSecrets sets the secret references of next to the versions that secrets selects.
func resolveSecrets(next *api.ServiceSpec, secrets SecretResolver) error {
	for _, secret := range next.GetTask().GetSecrets() {
		secret.SetAlternate(nil)
		var found bool
		if secret.Version, secret.Digest, found = secrets(secret.GetName()); !found {
			return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %q: secret %q does not exist", next.GetName(), secret.GetName())
		}
	}
	return nil
}

func (o *Orchestrator) createService(next *api.ServiceSpec, replicas uint32, cause *api.Cause) *store.Service {
	s := o.store.InsertService(o.store.AllocateServiceID())
	// A compare-and-set with the version of an earlier service of the same name must fail.
	s.CreatedAtMs, s.Version = o.store.TimeMs, o.store.RemovedServiceVersion
	first := o.revisions.rules.makeRevision(1, nil, next, cause)
	o.store.SetConfig(s, &store.ServiceConfig{ParsedRevision: store.ParseRevision(s.ID, first), Revisions: []*api.Revision{first}})
	o.store.IndexName(s, true)
	if next.GetSchedule() != nil {
		o.revisions.beginSchedule(s, next.GetSchedule(), cause)
	}
	o.volumes.recordCreation(s, cause)
	o.revisions.setReplicas(s, replicas, cause)
	if s.IsGlobal() && !s.IsScheduled() {
		s.Scan = store.Scan{Cause: cause}
	}
	o.revisions.incrementVersion(s)
	o.work.scheduleService(s, cause)
	return s
}

// updateSpec makes next the current spec, and starts a rollout if tasks may be outdated. It reports whether the
// spec changed. A deploy also retries a paused rollout, and clears the outcome of a finished one.
func (o *Orchestrator) updateSpec(s *store.Service, next *api.ServiceSpec, cause *api.Cause) (changed bool) {
	previous := s.Config.Spec
	if changed = !next.EqualVT(previous); changed {
		o.revisions.addRevision(s, next, false, cause)
	}
	if r := &s.Rollout; store.ReplacesTasks(previous, next) || r.IsPaused() {
		gate := getRolloutGate(s)
		o.revisions.startRollout(s, previous, api.RolloutState_ROLLOUT_STATE_UPDATING, cause)
		gate.applyTo(s)
	} else if !r.IsActive() {
		r.State, r.Message = api.RolloutState_ROLLOUT_STATE_NONE, ""
	}
	return changed
}

// ScaleService sets the replica count, and returns the spec version.
func (o *Orchestrator) ScaleService(commandID certificate.Hash, operation *api.ScaleService) (version uint64, err error) {
	s, err := o.findReplicatedService(operation.GetName(), "scaled")
	if err != nil {
		return 0, err
	}
	if err := o.checkReplicaQuota(operation.GetName(), s, operation.GetReplicas()); err != nil {
		return 0, err
	}
	if s.Replicas != operation.GetReplicas() {
		if err := o.volumes.checkScale(s, operation.GetReplicas()); err != nil {
			return 0, err
		}
		cause := o.acceptCommand(commandID)
		s = o.store.EditService(s.GetIndex())
		s.FallbackReplicas = nil
		o.rules.recordCountChange(s, s.Replicas, true)
		o.revisions.setReplicas(s, operation.GetReplicas(), cause)
		o.revisions.incrementVersion(s)
		o.volumes.recordDesiredState(s, cause)
		o.work.scheduleService(s, cause)
	} else {
		o.rules.confirmReplicaCount(s)
	}
	return s.Version, nil
}

// confirmReplicaCount applies a scale command that states the current count. That count then no longer belongs to an
// unfinished update, so a rollback keeps it.
func (o currentOrchestratorRules) confirmReplicaCount(s *store.Service) {
	if s.FallbackReplicas != nil {
		s = o.store.EditService(s.GetIndex())
		s.FallbackReplicas = nil
		o.store.UpdateFootprint(s, false)
	}
}

func (o *Orchestrator) findReplicatedService(name, action string) (*store.Service, error) {
	s, err := o.store.FindServiceByName(name)
	if err == nil && s.IsGlobal() {
		return nil, rejection.New(api.ResultCode_RESULT_CODE_INVALID, "service %q is global, so it runs one task per worker and cannot be %s", name, action)
	}
	return s, err
}

// RemoveService frees the name of a service at once, and stops its tasks.
func (o *Orchestrator) RemoveService(commandID certificate.Hash, operation *api.RemoveService) error {
	s, err := o.store.FindServiceByName(operation.GetName())
	if err != nil {
		return err
	}
	cause := o.acceptCommand(commandID)
	s = o.store.EditService(s.GetIndex())
	o.store.IndexName(s, false)
	o.store.SetBlocked(s, false)
	o.revisions.setReplicas(s, 0, cause)
	if s.IsGlobal() || s.Job != nil {
		s.Resizes, s.Job = []store.Resize{{Cause: cause}}, nil
	}
	s.Removed, s.Rollout, s.Scan = true, store.Rollout{Number: s.Rollout.Number + 1}, store.Scan{}
	if !o.store.IsLevel1() {
		o.store.RemovedServiceVersion = max(o.store.RemovedServiceVersion, s.Version)
	}
	o.store.IndexName(s, true)
	o.store.UpdateFootprint(s, false)
	o.volumes.recordRemoval(s)
	// The volume locations of s are orphaned from now on.
	o.store.Block.HasAffinityChange = true
	o.work.scheduleService(s, cause)
	return nil
}

// RebalanceService starts to move tasks, at a limited rate, to the workers that the scheduler would choose now.
func (o *Orchestrator) RebalanceService(commandID certificate.Hash, operation *api.RebalanceService) error {
	s, err := o.findReplicatedService(operation.GetName(), "rebalanced")
	if err != nil {
		return err
	}
	cause := store.DeferCause(o.acceptCommand(commandID))
	s = o.store.EditService(s.GetIndex())
	s.Scan = store.Scan{Cause: cause, RemainingPasses: rebalancePasses, ResumeClockMs: s.Scan.ResumeClockMs}
	o.work.scheduleService(s, cause)
	return nil
}

func measureRevisionCost(stored *api.ServiceSpec) int { return 1 + stored.SizeVT()>>10 }

// RollSecret starts a rollout, to the given version, of every service whose current spec uses the secret.
// It returns the sum of their GetRevisionCost.
func (o *Orchestrator) RollSecret(commandID certificate.Hash, name string, version uint64, digest []byte) (cost int) {
	cause := o.acceptCommand(commandID)
	for _, consumer := range slices.Collect(o.store.IterateSecretConsumers(name)) {
		cost += o.rules.rollEarlierCredentials(o.store.FindService(consumer.ID), name, version, digest, cause)
		current := o.store.FindService(consumer.ID).Config.Spec
		next := setSecretVersion(current, name, version, digest)
		if !next.EqualVT(current) {
			cost += measureRevisionCost(next)
			s := o.store.EditService(consumer.GetIndex())
			o.rules.applySecretVersion(s, next, name, cause)
			o.revisions.incrementVersion(s)
			o.work.scheduleService(s, cause)
		}
	}
	return cost
}

// applySecretVersion makes next, which has a new version of the secret with name, the current spec.
func (o currentOrchestratorRules) applySecretVersion(s *store.Service, next *api.ServiceSpec, name string, cause *api.Cause) {
	if !store.ReplacesTasks(s.Config.Spec, next) || o.isPausedByRestore(s) {
		// New registry credentials replace no task, so they neither retry a rollout nor clear its outcome. The retry of a
		// restored job's rollout could repeat the work of the old cluster.
		o.revisions.addRevision(s, next, false, cause)
		return
	}
	o.updateSpec(s, next, cause)
	o.warnOfDeferredRotation(s, name)
}

// GetRevisionCost returns the cost of having stored the current spec of a service: one, and one for each whole KiB.
// It is 0 for an unknown service.
func (o *Orchestrator) GetRevisionCost(name string) int {
	s, err := o.store.FindServiceByName(name)
	if err != nil {
		return 0
	}
	return measureRevisionCost(s.Config.Spec)
}
