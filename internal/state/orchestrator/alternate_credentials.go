package orchestrator

import (
	"bytes"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The state machine cannot read registry credentials, so it cannot know whether an earlier image needs the version that came
// with it or a later one. From feature level 5, the spec of an earlier revision therefore also names the version that was not
// selected, and a worker tries both. The first write that revises the current spec ends that.

// offerAlternateCredentials makes the first of candidates that is another version of the registry credentials of task their
// alternate. It modifies task. A candidate may be nil, and must otherwise be stored.
func (o currentOrchestratorRules) offerAlternateCredentials(task *api.TaskSpec, candidates ...*api.SecretReference) {
	selected := task.FindCredentials()
	if selected == nil {
		return
	}
	if index := slices.IndexFunc(candidates, func(candidate *api.SecretReference) bool {
		return candidate.GetName() == selected.Name && candidate.GetVersion() != selected.Version
	}); index >= 0 {
		selected.SetAlternate(candidates[index])
	}
}

// offerRollbackCredentials gives target, the resolved spec to which s may roll back, its alternate credentials. recentSpecs are
// specs of s whose secret versions are stored, best first.
func (o *Orchestrator) offerRollbackCredentials(s *store.Service, target *api.ServiceSpec, stored []*statepb.SecretVersion, recentSpecs ...*api.ServiceSpec) {
	var candidates []*api.SecretReference
	if written := s.FindRepositoryCredentials(target.GetTask().GetRepository()); isVersionStored(written, stored) {
		candidates = append(candidates, written)
	}
	for _, recent := range recentSpecs {
		credentials := recent.GetTask().FindCredentials()
		candidates = append(candidates, credentials, credentials.FindAlternate())
	}
	o.rules.offerAlternateCredentials(target.GetTask(), candidates...)
}

// inheritAlternateCredentials keeps the alternate of current in next, the resolved spec of a deploy, if that keeps the selected
// version too.
func (o *Orchestrator) inheritAlternateCredentials(current, next *api.ServiceSpec) {
	if credentials := current.GetTask().FindCredentials(); credentials != nil && credentials.Version == next.GetTask().FindCredentials().GetVersion() {
		o.rules.offerAlternateCredentials(next.GetTask(), credentials.FindAlternate())
	}
}

// findOldestCredentials returns the lower of the two versions of the registry credentials of task, or nil without any.
func findOldestCredentials(task *api.TaskSpec) *api.SecretReference {
	credentials := task.FindCredentials()
	if alternate := credentials.FindAlternate(); alternate != nil && alternate.Version < credentials.Version {
		return alternate
	}
	return credentials
}

// isVersionStored reports whether reference, which may be nil, is one of stored.
func isVersionStored(reference *api.SecretReference, stored []*statepb.SecretVersion) bool {
	return slices.ContainsFunc(stored, func(version *statepb.SecretVersion) bool {
		return version.Version == reference.GetVersion() && bytes.Equal(version.Digest, reference.GetDigest())
	})
}
