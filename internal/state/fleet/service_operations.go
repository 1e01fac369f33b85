package fleet

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/spec"
)

// SecretResolver returns the newest version of a secret.
type SecretResolver func(name string) (version uint64, digest []byte, found bool)

// ValidateName checks the name of an object. kind, such as "service", appears in the *Rejection.
func ValidateName(kind, name string) error { return rejectInvalid(spec.ValidateName(kind, name)) }

// NormalizeLabels validates labels and returns them sorted by key.
func NormalizeLabels(labels []*api.Label) ([]*api.Label, error) {
	sorted, err := spec.NormalizeLabels(labels)
	return sorted, rejectInvalid(err)
}

// DeployService creates a service or replaces its spec, and returns its spec version.
func (f *Fleet) DeployService(commandID certificate.Hash, operation *api.DeployService, secrets SecretResolver) (version uint64, err error) {
	normalize := spec.NormalizeService
	if f.isLevel1() {
		normalize = spec.NormalizeServiceAtLevel1
	}
	next, err := normalize(operation.GetSpec())
	if err != nil {
		return 0, rejectInvalid(err)
	}
	existing, _ := f.findServiceByName(next.GetName())
	replicas := next.GetReplicas()
	if next.Replicas == nil && !next.GetGlobal() {
		if replicas = spec.DefaultReplicas; existing != nil {
			replicas = existing.replicas
		}
	}
	next.Replicas = nil
	if err := cmp.Or(checkWriteMode(operation, existing), f.selectRuntime(existing, next), resolveSecrets(next, secrets),
		f.checkReplicaQuota(next.GetName(), existing, replicas), f.checkSpecQuota(existing, next), f.checkNames(existing, next)); err != nil {
		return 0, err
	}

	cause := f.acceptCommand(commandID)
	if existing == nil {
		created := f.createService(next, replicas, cause)
		f.publishService(created)
		return created.version, nil
	}
	s := f.editService(existing.getIndex())
	previousReplicas, beginsUpdate := s.replicas, replacesTasks(s.config.spec, next) && !f.isLevel1()
	revised, resized := f.updateSpec(s, next, cause), f.setReplicas(s, replicas, cause)
	if resized && beginsUpdate {
		s.fallbackReplicas = cmp.Or(s.fallbackReplicas, new(previousReplicas))
	} else if resized {
		s.fallbackReplicas = nil
	}
	if revised || resized {
		f.bumpVersion(s)
	}
	f.scheduleService(s, cause)
	// A later deploy in this block must see the ingress ports.
	f.publishService(s)
	return s.version, nil
}

func checkWriteMode(operation *api.DeployService, existing *service) error {
	name, mode, expected := operation.GetSpec().GetName(), operation.GetMode(), operation.GetExpectedVersion()
	_, known := api.WriteMode_name[int32(mode)]
	switch {
	case !known:
		return reject(api.ResultCode_RESULT_CODE_INVALID, "unknown write mode %d", int32(mode))
	case existing == nil && (mode == api.WriteMode_WRITE_MODE_UPDATE || expected != 0):
		return reject(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %q does not exist", name)
	case existing == nil:
		return nil
	case mode == api.WriteMode_WRITE_MODE_CREATE:
		return reject(api.ResultCode_RESULT_CODE_CONFLICT, "service %q already exists", name)
	case expected != 0 && expected != existing.version:
		return reject(api.ResultCode_RESULT_CODE_CONFLICT, "service %q has version %d, expected %d", name, existing.version, expected)
	case existing.isGlobal() != operation.GetSpec().GetGlobal():
		return reject(api.ResultCode_RESULT_CODE_CONFLICT,
			"service %q cannot change between replicated and global mode; remove it and create it again", name)
	}
	return nil
}

// resolveSecrets sets the secret references of next to the newest versions.
func resolveSecrets(next *api.ServiceSpec, secrets SecretResolver) error {
	for _, secret := range next.GetTask().GetSecrets() {
		var found bool
		if secret.Version, secret.Digest, found = secrets(secret.GetName()); !found {
			return reject(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %q: secret %q does not exist", next.GetName(), secret.GetName())
		}
	}
	return nil
}

func (f *Fleet) checkReplicaQuota(name string, existing *service, replicas uint32) error {
	if replicas > MaxServiceReplicas {
		return reject(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
			"service %q: %d replicas exceed the quota of %d per service", name, replicas, MaxServiceReplicas)
	}
	if existing != nil {
		return f.checkTotalReplicas(int(replicas) - int(existing.replicas))
	}
	return f.checkTotalReplicas(int(replicas))
}

// countReplicas returns the sum of the replica counts, in which a global service counts once for each worker.
func (f *Fleet) countReplicas() int {
	return f.totals.replicas + f.globalServices.Count()*f.workers.Len()
}

func (f *Fleet) checkTotalReplicas(added int) error {
	if total := f.countReplicas() + added; total > MaxTotalReplicas {
		return reject(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
			"all services together would have %d replicas, the quota is %d", total, MaxTotalReplicas)
	}
	return nil
}

func (f *Fleet) checkSpecQuota(existing *service, next *api.ServiceSpec) error {
	const code = api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED
	addedBytes := next.SizeVT()
	switch {
	case existing != nil:
		if revisions := existing.config.revisions; len(revisions) == maxRevisions {
			addedBytes -= revisions[0].GetSpec().SizeVT()
		}
	case f.services.Len() >= MaxServices:
		return reject(code, "the cluster has reached its quota of %d services", MaxServices)
	case next.GetGlobal() && f.globalServices.Count() >= MaxGlobalServices:
		return reject(code, "the cluster has reached its quota of %d global services", MaxGlobalServices)
	case next.GetGlobal():
		if err := f.checkTotalReplicas(f.workers.Len()); err != nil {
			return err
		}
	}
	if addedBytes > 0 && f.totals.specBytes+addedBytes > maxTotalSpecBytes {
		return reject(code, "the specs and revisions of all services would exceed the quota of %d MiB", maxTotalSpecBytes>>20)
	}
	return nil
}

func (f *Fleet) createService(next *api.ServiceSpec, replicas uint32, cause *api.Cause) *service {
	f.serviceSequence++
	s := f.insertService(f.serviceSequence<<serviceIndexBits | uint64(f.services.FindFreeIndex()))
	// A compare-and-set with the version of an earlier service of the same name must fail.
	s.createdAtMs, s.version = f.timeMs, f.removedServiceVersion
	first := &api.Revision{Revision: 1, Spec: next, CreatedAtMs: f.timeMs}
	f.setConfig(s, &config{parsedRevision: parseRevision(s.id, first), revisions: []*api.Revision{first}})
	f.indexName(s, true)
	f.setReplicas(s, replicas, cause)
	if s.isGlobal() {
		s.scan = scan{cause: cause}
	}
	f.bumpVersion(s)
	f.scheduleService(s, cause)
	return s
}

// bumpVersion follows every change of the spec or the replica count.
func (f *Fleet) bumpVersion(s *service) {
	s.version, s.updatedAtMs = s.version+1, f.timeMs
	f.updateFootprint(s, false)
}

// updateSpec makes next the current spec, and starts a rollout if tasks may be outdated. It reports whether the
// spec changed. A deploy also retries a paused rollout, and clears the outcome of a finished one.
func (f *Fleet) updateSpec(s *service, next *api.ServiceSpec, cause *api.Cause) (changed bool) {
	previous := s.config.spec
	if changed = !next.EqualVT(previous); changed {
		f.addRevision(s, next, false, cause)
	}
	if r := &s.rollout; replacesTasks(previous, next) || r.isPaused() {
		f.startRollout(s, previous, api.RolloutState_ROLLOUT_STATE_UPDATING, cause)
	} else if !r.isActive() {
		r.state, r.message = api.RolloutState_ROLLOUT_STATE_NONE, ""
	}
	return changed
}

// ScaleService sets the replica count, and returns the spec version.
func (f *Fleet) ScaleService(commandID certificate.Hash, operation *api.ScaleService) (version uint64, err error) {
	s, err := f.findReplicatedService(operation.GetName(), "scaled")
	if err != nil {
		return 0, err
	}
	if err := f.checkReplicaQuota(operation.GetName(), s, operation.GetReplicas()); err != nil {
		return 0, err
	}
	if s.replicas != operation.GetReplicas() {
		cause := f.acceptCommand(commandID)
		s = f.editService(s.getIndex())
		s.fallbackReplicas = nil
		f.setReplicas(s, operation.GetReplicas(), cause)
		f.bumpVersion(s)
		f.scheduleService(s, cause)
	}
	return s.version, nil
}

func (f *Fleet) findReplicatedService(name, action string) (*service, error) {
	s, err := f.findServiceByName(name)
	if err == nil && s.isGlobal() {
		return nil, reject(api.ResultCode_RESULT_CODE_INVALID, "service %q is global, so it runs one task per worker and cannot be %s", name, action)
	}
	return s, err
}

// RemoveService frees the name of a service at once, and stops its tasks.
func (f *Fleet) RemoveService(commandID certificate.Hash, operation *api.RemoveService) error {
	s, err := f.findServiceByName(operation.GetName())
	if err != nil {
		return err
	}
	cause := f.acceptCommand(commandID)
	s = f.editService(s.getIndex())
	f.indexName(s, false)
	f.setBlocked(s, false)
	f.setReplicas(s, 0, cause)
	if s.isGlobal() {
		s.resizes = []resize{{cause: cause}}
	}
	s.removed, s.rollout, s.scan = true, rollout{number: s.rollout.number + 1}, scan{}
	if !f.isLevel1() {
		f.removedServiceVersion = max(f.removedServiceVersion, s.version)
	}
	f.indexName(s, true)
	f.updateFootprint(s, false)
	f.scheduleService(s, cause)
	return nil
}

// RebalanceService starts to move tasks, at a limited rate, to the workers that the scheduler would choose now.
func (f *Fleet) RebalanceService(commandID certificate.Hash, operation *api.RebalanceService) error {
	s, err := f.findReplicatedService(operation.GetName(), "rebalanced")
	if err != nil {
		return err
	}
	cause := deferCause(f.acceptCommand(commandID))
	s = f.editService(s.getIndex())
	s.scan = scan{cause: cause, remainingPasses: rebalancePasses, resumeClockMs: s.scan.resumeClockMs}
	f.scheduleService(s, cause)
	return nil
}

// GetRevisionCost returns the cost of having stored the current spec of a service: one, and one for each whole KiB.
// It is 0 for an unknown service.
func (f *Fleet) GetRevisionCost(name string) int {
	s, err := f.findServiceByName(name)
	if err != nil {
		return 0
	}
	return measureRevisionCost(s.config.spec)
}

func measureRevisionCost(stored *api.ServiceSpec) int { return 1 + stored.SizeVT()>>10 }

// RollSecret starts a rollout, to the given version, of every service whose current spec uses the secret.
// It returns the sum of their GetRevisionCost.
func (f *Fleet) RollSecret(commandID certificate.Hash, name string, version uint64, digest []byte) (cost int) {
	cause := f.acceptCommand(commandID)
	for _, consumer := range slices.Collect(f.listSecretConsumers(name)) {
		current := f.findService(consumer.id).config.spec
		next := current.CloneVT()
		for _, secret := range next.GetTask().GetSecrets() {
			if secret.GetName() == name {
				secret.Version, secret.Digest = version, digest
			}
		}
		if !next.EqualVT(current) {
			cost += measureRevisionCost(next)
			s := f.editService(consumer.getIndex())
			f.updateSpec(s, next, cause)
			f.bumpVersion(s)
			f.scheduleService(s, cause)
		}
	}
	return cost
}
