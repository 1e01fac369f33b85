package store

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// CheckKeyPrefix rejects a new worker with the normalized workerSpec if routes could not tell it from an enrolled one.
// Random keys never share directory.KeyPrefixLength bytes.
func (st *Store) CheckKeyPrefix(workerSpec *api.WorkerSpec) error {
	if other := st.getRules().findKeyCollision(string(workerSpec.GetKey()), workerSpec.GetRuntime()); other != nil {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"the key of worker %q starts with the same bytes as that of worker %q; join with a new key, from an empty data directory",
			workerSpec.GetName(), other.GetName())
	}
	return nil
}

// findKeyCollision returns another worker whose key is too similar for a worker with key, whatever its runtime, or nil.
func (st currentRules) findKeyCollision(key string, _ api.Runtime) *api.WorkerSpec {
	prefix := key[:directory.KeyPrefixLength]
	for otherKey, index := range st.WorkersByKey.Ascend(prefix) {
		if !strings.HasPrefix(otherKey, prefix) {
			break
		}
		if otherKey != key {
			return st.Workers.Get(index).Spec
		}
	}
	return nil
}

// NeedsIndexMAC returns WorkerStatus.HasIndexMAC for a worker that has just got the runtime of workerSpec. The result lasts
// as long as that runtime, so no other worker's enrolment or removal changes a MAC address that is in use.
func (st *Store) NeedsIndexMAC(workerSpec *api.WorkerSpec) bool {
	if st.IsBelowLevel5() || !runsContainers(workerSpec) {
		return false
	}
	key := string(workerSpec.GetKey())
	for otherKey := range st.WorkersByKey.Ascend(key[:directory.MACPrefixLength]) {
		if otherKey != key {
			return strings.HasPrefix(otherKey, key[:directory.MACPrefixLength])
		}
	}
	return false
}

var keyCollisionProblem = &api.WorkerProblem{
	Message: "it cannot run containers, because its key starts with the same bytes as that of another worker; " +
		"join with a new key, from an empty data directory",
}

// causesKeyCollision reports whether condition would make w a container worker that CheckKeyPrefix rejects.
func (st *Store) causesKeyCollision(w *Worker, condition *statepb.WorkerCondition) bool {
	isChange := condition.GetRuntime() == api.Runtime_RUNTIME_CONTAINER && !runsContainers(w.Spec)
	return isChange && st.getRules().findKeyCollision(string(w.Spec.GetKey()), condition.GetRuntime()) != nil
}
