package store

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/wire/directory"
)

// CheckKeyPrefix rejects a new worker with the normalized workerSpec if routes or VXLAN could not tell it from an
// enrolled one. Only container workers must differ in their first directory.MACPrefixLength bytes, in which the random
// keys of a large fleet of stand-ins collide.
func (st *Store) CheckKeyPrefix(workerSpec *api.WorkerSpec) error {
	if st.IsBelowLevel4() {
		return nil
	}
	key, prefixLength := string(workerSpec.GetKey()), directory.KeyPrefixLength
	if runsContainers(workerSpec) {
		prefixLength = directory.MACPrefixLength
	}
	for otherKey, index := range st.WorkersByKey.Ascend(key[:prefixLength]) {
		if !strings.HasPrefix(otherKey, key[:prefixLength]) {
			break
		}
		if other := st.Workers.Get(index).Spec; runsContainers(other) || strings.HasPrefix(otherKey, key[:directory.KeyPrefixLength]) {
			return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
				"the key of worker %q starts with the same bytes as that of worker %q; join with a new key, from an empty data directory",
				workerSpec.GetName(), other.GetName())
		}
	}
	return nil
}
