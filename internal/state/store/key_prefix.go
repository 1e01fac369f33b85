package store

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// CheckKeyPrefix rejects a new worker with the normalized workerSpec if routes could not tell it from an enrolled one.
// Random keys never share directory.KeyPrefixLength bytes. At feature level 4, container workers must also differ in the
// directory.MACPrefixLength bytes of their MAC addresses.
func (st *Store) CheckKeyPrefix(workerSpec *api.WorkerSpec) error {
	if st.IsBelowLevel4() {
		return nil
	}
	if other := st.findKeyCollision(string(workerSpec.GetKey()), workerSpec.GetRuntime()); other != nil {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"the key of worker %q starts with the same bytes as that of worker %q; join with a new key, from an empty data directory",
			workerSpec.GetName(), other.GetName())
	}
	return nil
}

// findKeyCollision returns another worker whose key is too similar for a worker with key and runtime, or nil.
func (st *Store) findKeyCollision(key string, runtime api.Runtime) *api.WorkerSpec {
	prefixLength := directory.KeyPrefixLength
	if runtime == api.Runtime_RUNTIME_CONTAINER && st.IsBelowLevel5() {
		prefixLength = directory.MACPrefixLength
	}
	for otherKey, index := range st.WorkersByKey.Ascend(key[:prefixLength]) {
		if !strings.HasPrefix(otherKey, key[:prefixLength]) {
			break
		}
		other := st.Workers.Get(index).Spec
		if otherKey != key && (runsContainers(other) || strings.HasPrefix(otherKey, key[:directory.KeyPrefixLength])) {
			return other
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
	return isChange && !st.IsBelowLevel4() && st.findKeyCollision(string(w.Spec.GetKey()), condition.GetRuntime()) != nil
}
