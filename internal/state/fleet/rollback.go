package fleet

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// RollbackService makes an earlier spec the current one, as a new revision, and returns the spec version.
func (f *Fleet) RollbackService(commandID certificate.Hash, operation *api.RollbackService, secrets SecretResolver) (version uint64, err error) {
	s, err := f.findServiceByName(operation.GetName())
	if err != nil {
		return 0, err
	}
	number := operation.GetRevision()
	if f.isLevel1() {
		number = cmp.Or(number, s.config.revision-1)
	} else {
		secrets = s.config.preferWorkingSecrets(secrets)
	}
	target, err := s.findRollbackTarget(number)
	if err != nil {
		return 0, err
	}
	next := target.GetSpec().CloneVT()
	if err := cmp.Or(f.selectRuntime(s, next), resolveSecrets(next, secrets), f.checkSpecQuota(s, next), f.checkNames(s, next)); err != nil {
		return 0, err
	}
	s = f.editService(s.getIndex())
	f.rollBack(s, next, f.acceptCommand(commandID))
	f.bumpVersion(s)
	f.publishService(s)
	return s.version, nil
}

// findRollbackTarget returns the earlier revision with number or, for 0, the newest one that succeeded. If none did,
// it returns the newest one that has not failed.
func (s *service) findRollbackTarget(number uint64) (*api.Revision, error) {
	const notFound = api.ResultCode_RESULT_CODE_NOT_FOUND
	earlier, oldest := s.config.revisions[:len(s.config.revisions)-1], s.config.revisions[0].GetRevision()
	switch {
	case len(earlier) == 0:
		return nil, reject(notFound, "service %q has no earlier revision", s.getName())
	case number >= oldest && number < s.config.revision:
		return earlier[number-oldest], nil
	case number != 0:
		return nil, reject(notFound, "service %q has no earlier revision %d; it keeps %d to %d", s.getName(), number, oldest, s.config.revision-1)
	}
	var unproven *api.Revision
	for _, candidate := range slices.Backward(earlier) {
		if candidate.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED {
			return candidate, nil
		}
		// A revision that differs from a failed one only in labels or policies has the same tasks.
		hasFailed := slices.ContainsFunc(earlier, func(other *api.Revision) bool {
			return other.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_FAILED && !replacesTasks(candidate.GetSpec(), other.GetSpec())
		})
		isUnfinished := len(s.config.retained) > 0 && !replacesTasks(candidate.GetSpec(), s.config.spec)
		if unproven == nil && !hasFailed && !isUnfinished {
			unproven = candidate
		}
	}
	if target := cmp.Or(s.config.fallback, unproven); target != nil {
		return target, nil
	}
	return nil, reject(notFound, "every earlier revision of service %q (%d to %d) has failed; name a revision to restore it anyway",
		s.getName(), oldest, s.config.revision-1)
}

// preferWorkingSecrets returns a resolver that selects the secret versions of the newest revision that succeeded, so
// that a rollback also undoes a secret update that failed. Other secrets resolve to their newest versions.
func (c *config) preferWorkingSecrets(newest SecretResolver) SecretResolver {
	return func(name string) (version uint64, digest []byte, found bool) {
		for _, reference := range cmp.Or(c.fallback.GetSpec(), c.spec).GetTask().GetSecrets() {
			if reference.GetName() == name {
				return reference.GetVersion(), reference.GetDigest(), true
			}
		}
		return newest(name)
	}
}

// rollBack makes target the current spec, and rolls it out under its rollback policy. It also undoes the change of the
// replica count that came with an unfinished update, as far as the quota allows.
func (f *Fleet) rollBack(s *service, target *api.ServiceSpec, cause *api.Cause) {
	previous := s.config.spec
	f.addRevision(s, target, true, cause)
	if replicas := s.fallbackReplicas; replicas != nil {
		s.fallbackReplicas = nil
		f.setReplicas(s, min(*replicas, s.replicas+uint32(max(0, MaxTotalReplicas-f.countReplicas()))), cause)
	}
	f.startRollout(s, previous, api.RolloutState_ROLLOUT_STATE_ROLLING_BACK, cause)
	f.scheduleService(s, cause)
}
