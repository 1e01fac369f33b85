package store

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// CheckKeyPrefix rejects a new worker with the normalized workerSpec if routes or VXLAN could not tell it from an
// enrolled one. Only container workers must differ in their first directory.MACPrefixLength bytes, in which the random
// keys of a large fleet of stand-ins collide.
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
	if runtime == api.Runtime_RUNTIME_CONTAINER {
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

var keyCollisionProblem = &api.WorkerProblem{
	Message: "it cannot run containers, because its key starts with the same bytes as that of another worker; " +
		"join with a new key, from an empty data directory",
}

// causesKeyCollision reports whether condition would make w a container worker that CheckKeyPrefix rejects.
func (st *Store) causesKeyCollision(w *Worker, condition *statepb.WorkerCondition) bool {
	isChange := condition.GetRuntime() == api.Runtime_RUNTIME_CONTAINER && !runsContainers(w.Spec)
	return isChange && !st.IsBelowLevel4() && st.findKeyCollision(string(w.Spec.GetKey()), condition.GetRuntime()) != nil
}
