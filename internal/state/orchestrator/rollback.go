package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
)

// RollbackService makes an earlier spec the current one, as a new revision, and returns the spec version.
func (o *Orchestrator) RollbackService(commandID certificate.Hash, operation *api.RollbackService, secrets SecretResolver) (version uint64, err error) {
	s, err := o.store.FindServiceByName(operation.GetName())
	if err != nil {
		return 0, err
	}
	target, secrets, err := o.rules.findRollbackTarget(s, operation.GetRevision(), secrets)
	if err != nil {
		return 0, err
	}
	next := target.GetSpec().CloneVT()
	if err := cmp.Or(o.selectRuntime(s, next), resolveSecrets(next, secrets), o.checkSpecQuota(s, next), o.store.CheckDirectoryNames(s, next)); err != nil {
		return 0, err
	}
	s = o.store.EditService(s.GetIndex())
	o.revisions.rules.rollBack(s, next, o.acceptCommand(commandID))
	o.revisions.incrementVersion(s)
	o.store.PublishService(s)
	return s.Version, nil
}

// findRollbackTarget returns the revision with number, or the default target if that is 0, and the resolver of its secrets.
func (o *Orchestrator) findRollbackTarget(s *store.Service, number uint64, newest SecretResolver) (*api.Revision, SecretResolver, error) {
	target, err := s.FindRollbackTarget(number)
	return target, preferWorkingSecrets(s.Config, newest), err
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

// preferWorkingSecrets returns a resolver that selects the secret versions of the newest revision that succeeded, so
// that a rollback also undoes a secret update that failed. Other secrets resolve to their newest versions.
func preferWorkingSecrets(c *store.ServiceConfig, newest SecretResolver) SecretResolver {
	return func(name string) (version uint64, digest []byte, found bool) {
		for _, reference := range cmp.Or(c.Fallback.GetSpec(), c.Spec).GetTask().GetSecrets() {
			if reference.GetName() == name {
				return reference.GetVersion(), reference.GetDigest(), true
			}
		}
		return newest(name)
	}
}
