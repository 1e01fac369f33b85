package store

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
)

// level4Rules has the rules in which feature level 4 differs from level 5.
type level4Rules struct{ level5Rules }

// findKeyCollision also compares the directory.MACPrefixLength bytes from which container workers derive their MAC addresses.
func (st level4Rules) findKeyCollision(key string, runtime api.Runtime) *api.WorkerSpec {
	if runtime != api.Runtime_RUNTIME_CONTAINER {
		return st.currentRules.findKeyCollision(key, runtime)
	}
	macPrefix := key[:directory.MACPrefixLength]
	for otherKey, index := range st.WorkersByKey.Ascend(macPrefix) {
		if !strings.HasPrefix(otherKey, macPrefix) {
			break
		}
		other := st.Workers.Get(index).Spec
		if otherKey != key && (runsContainers(other) || strings.HasPrefix(otherKey, key[:directory.KeyPrefixLength])) {
			return other
		}
	}
	return nil
}

func (level4Rules) resolveAppliedTunnel(_ *Worker, stated *api.WorkerTunnel) *api.WorkerTunnel {
	return stated
}

func (level4Rules) resolveStoreStatus(w *Worker, _ *api.VolumeStoreStatus) *api.VolumeStoreStatus {
	return w.StoreStatus
}

// appendWorkerRequirements omits volumes, because a worker has no store.
func (level4Rules) appendWorkerRequirements(key []byte, r *ParsedRevision) []byte {
	if key = appendBlockingScope(key, r.Template); r.Template.Spec.HasSecretFiles() {
		key = append(key, secretFilesRequirement...)
	}
	return key
}

// mayPullWith ignores the repository.
func (level4Rules) mayPullWith(s *Service, task *api.TaskSpec, version uint64) bool {
	return s.FindRegistryCredentials(task.GetRegistryHost()).GetVersion() == version
}
