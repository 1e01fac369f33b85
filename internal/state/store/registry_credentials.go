package store

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// FindRegistryCredentials returns the newest version of the service's own registry secret that was written for host, or nil.
// A version was written for the registry of the first revision that has it. Later revisions may have inherited it.
func (s *Service) FindRegistryCredentials(host string) *api.SecretReference {
	return s.findWrittenCredentials(func(task *api.TaskSpec) bool { return task.GetRegistryHost() == host })
}

// FindRepositoryCredentials is FindRegistryCredentials for one repository, to which credentials may be limited.
func (s *Service) FindRepositoryCredentials(repository string) *api.SecretReference {
	return s.findWrittenCredentials(func(task *api.TaskSpec) bool { return task.GetRepository() == repository })
}

func (s *Service) findWrittenCredentials(isMatch func(*api.TaskSpec) bool) (newest *api.SecretReference) {
	name := s.name + api.RegistrySecretSuffix
	var seen []*api.SecretReference
	for _, revision := range s.Config.Revisions {
		task := revision.GetSpec().GetTask()
		for _, reference := range task.GetSecrets() {
			if reference.AlternateVersion != 0 {
				reference = reference.CloneVT()
				reference.SetAlternate(nil)
			}
			if !reference.GetRegistryCredentials() || reference.GetName() != name || slices.ContainsFunc(seen, reference.EqualVT) {
				continue
			}
			if seen = append(seen, reference); isMatch(task) {
				newest = reference
			}
		}
	}
	return newest
}

// isNeededForRollback reports whether a rollback to an earlier revision may pull with this version of a secret.
func (st *Store) isNeededForRollback(name string, version uint64) bool {
	serviceName, hasSuffix := strings.CutSuffix(name, api.RegistrySecretSuffix)
	if !hasSuffix {
		return false
	}
	s := st.LookUpService(serviceName)
	return s != nil && slices.ContainsFunc(s.Config.Revisions, func(revision *api.Revision) bool {
		return st.getRules().mayPullWith(s, revision.GetSpec().GetTask(), version)
	})
}

// mayPullWith reports whether s has had this version of its credentials for the registry or the repository of task.
func (currentRules) mayPullWith(s *Service, task *api.TaskSpec, version uint64) bool {
	return s.FindRegistryCredentials(task.GetRegistryHost()).GetVersion() == version ||
		s.FindRepositoryCredentials(task.GetRepository()).GetVersion() == version
}
