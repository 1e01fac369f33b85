package orchestrator

import (
	"bytes"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// setSecretVersion returns a copy of current whose references to the secret name have the given version.
func setSecretVersion(current *api.ServiceSpec, name string, version uint64, digest []byte) *api.ServiceSpec {
	next := current.CloneVT()
	for _, secret := range next.GetTask().GetSecrets() {
		if secret.GetName() == name {
			secret.Version, secret.Digest = version, digest
			secret.SetAlternate(nil)
		}
	}
	return next
}

// rollEarlierCredentials gives a new version of registry credentials to the fallback and the retained revisions of s, whose tasks
// may yet have to pull. It returns the cost of the changed specs.
func (o currentOrchestratorRules) rollEarlierCredentials(s *store.Service, name string, version uint64, digest []byte, cause *api.Cause) (cost int) {
	hasBegunRollout := bytes.Equal(s.Rollout.Cause.GetCommandId(), cause.CommandId)
	// Credentials that come with a new spec may be wrong or limited to its image, so its rollback undoes them.
	comesWithSpec := hasBegunRollout && o.isSpecReplacedInBlock(s)
	current := s.Config.Spec.GetTask()
	rollSpec := func(earlier *api.ServiceSpec) (_ *api.ServiceSpec, isChanged bool) {
		// The service's own secret holds only its registry.
		if name == s.GetName()+api.RegistrySecretSuffix && earlier.GetTask().GetRegistryHost() != current.GetRegistryHost() {
			return earlier, false
		}
		var rolled *api.ServiceSpec
		// Credentials that retry an update may be limited to its repository.
		if comesWithSpec || hasBegunRollout && earlier.GetTask().GetRepository() != current.GetRepository() {
			rolled = earlier.CloneVT()
			o.rules.offerAlternateCredentials(rolled.GetTask(), &api.SecretReference{Name: name, Version: version, Digest: digest})
		} else if rolled = setSecretVersion(earlier, name, version, digest); earlier.GetTask().FindCredentials().GetName() == name {
			o.rules.offerAlternateCredentials(rolled.GetTask(), findOldestCredentials(earlier.GetTask()))
		}
		if rolled.EqualVT(earlier) || store.ReplacesTasks(earlier, rolled) {
			return earlier, false
		}
		cost += measureRevisionCost(rolled)
		return rolled, true
	}
	next := *s.Config
	if rolled, isChanged := rollSpec(next.Fallback.GetSpec()); isChanged {
		next.Fallback = next.Fallback.CloneVT()
		next.Fallback.Spec = rolled
	}
	next.Retained = slices.Clone(next.Retained)
	for index, r := range next.Retained {
		if rolled, isChanged := rollSpec(r.Spec); isChanged {
			next.Retained[index] = store.ParseRevision(s.ID, &api.Revision{Revision: r.Number, Spec: rolled})
		}
	}
	if cost > 0 {
		s = o.store.EditService(s.GetIndex())
		o.store.SetConfig(s, &next)
		o.store.UpdateFootprint(s, false)
		o.revisions.rules.retryUnplacedSlots(s)
		o.work.scheduleService(s, cause)
	}
	return cost
}

// isSpecReplacedInBlock reports whether the newest revision of s has this block's time, and replaces tasks for more than secret versions.
func (o *Orchestrator) isSpecReplacedInBlock(s *store.Service) bool {
	revisions := s.Config.Revisions
	if len(revisions) < 2 || revisions[len(revisions)-1].GetCreatedAtMs() != o.store.TimeMs {
		return false
	}
	previous := revisions[len(revisions)-2].GetSpec()
	return store.ReplacesTasks(previous, s.Config.Spec) && !spec.ServiceEqualsExceptSecretVersions(previous, s.Config.Spec)
}

// preferTargetCredentials returns the resolver for a rollback to target, given one that selects the versions in preferred. If target
// is in another registry, it selects the credentials that s had for that registry, provided that they are among storedCredentials.
func (o currentOrchestratorRules) preferTargetCredentials(
	s *store.Service, preferred, target *api.ServiceSpec, storedCredentials []*statepb.SecretVersion, secrets SecretResolver,
) SecretResolver {
	host := target.GetTask().GetRegistryHost()
	if host == preferred.GetTask().GetRegistryHost() {
		return secrets
	}
	credentials := s.FindRegistryCredentials(host)
	if !isVersionStored(credentials, storedCredentials) {
		return secrets
	}
	return preferSecretsOf(&api.ServiceSpec{Task: &api.TaskSpec{Secrets: []*api.SecretReference{credentials}}}, secrets)
}
