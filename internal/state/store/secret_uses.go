package store

import (
	"encoding/binary"
	"strings"

	"github.com/quorate/quorate/api"
)

// retainSecrets counts the references of a service to the secret versions in taskSpec, which may be nil.
func (st *Store) retainSecrets(serviceID uint64, taskSpec *api.TaskSpec, delta int) {
	for _, secret := range taskSpec.ListSecretVersions() {
		key := string(binary.BigEndian.AppendUint64([]byte(makeSecretKey(secret.GetName(), secret.GetVersion())), serviceID))
		if count, _ := st.SecretUses.Get(key); count+delta == 0 {
			st.SecretUses.Delete(key)
		} else {
			st.SecretUses.Set(key, count+delta)
		}
	}
}

// makeSecretKey returns the prefix of the keys of SecretUses for one version. The service ID follows it.
func makeSecretKey(name string, version uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(name+"\x00"), version))
}

// IterateSecretConsumers iterates over the services that refer to any version of a secret, once for each version.
func (st *Store) IterateSecretConsumers(name string) func(yield func(*Service) bool) {
	return func(yield func(*Service) bool) {
		prefix := name + "\x00"
		for key := range st.SecretUses.Ascend(prefix) {
			if !strings.HasPrefix(key, prefix) {
				return
			}
			if s := st.findSecretUser(key); !s.Removed && !yield(s) {
				return
			}
		}
	}
}

// IsSecretVersionUsed reports whether a current spec, the target of an automatic rollback, a rollback to another
// registry or an assigned task needs this version of the secret.
func (st *Store) IsSecretVersionUsed(name string, version uint64) bool {
	return st.IsSecretVersionReferenced(name, version) || st.isNeededForRollback(name, version)
}

// IsSecretVersionReferenced is IsSecretVersionUsed without the rollbacks to another registry.
func (st *Store) IsSecretVersionReferenced(name string, version uint64) bool {
	prefix := makeSecretKey(name, version)
	for key, referenceCount := range st.SecretUses.Ascend(prefix) {
		if !strings.HasPrefix(key, prefix) {
			break
		}
		if st.IsBelowLevel4() || referenceCount > st.findSecretUser(key).countFinishedPulls(name, version) {
			return true
		}
	}
	return false
}

// findSecretUser returns the service in a key of SecretUses.
func (st *Store) findSecretUser(key string) *Service {
	return st.FindService(binary.BigEndian.Uint64([]byte(key[len(key)-8:])))
}

// countFinishedPulls returns the number of templates that have a version of a secret as their registry credentials, and
// whose tasks all run. Only a pull reads credentials.
func (s *Service) countFinishedPulls(name string, version uint64) (count int) {
	for _, use := range s.Uses {
		for _, secret := range use.Template.Spec.ListSecretVersions() {
			count += CountIf(use.running == use.assigned && secret.GetRegistryCredentials() && secret.GetName() == name && secret.GetVersion() == version)
		}
	}
	return count
}

// FindSecretConsumer returns a service that uses any version of the secret and has not been removed.
func (st *Store) FindSecretConsumer(name string) (service string, found bool) {
	for s := range st.IterateSecretConsumers(name) {
		return s.GetName(), true
	}
	return "", false
}

// ListSecretConsumers returns the names of the services that refer to a secret. They may repeat.
func (st *Store) ListSecretConsumers(name string) (names []string) {
	for s := range st.IterateSecretConsumers(name) {
		names = append(names, s.GetName())
	}
	return names
}
