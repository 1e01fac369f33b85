package store

import (
	"encoding/binary"
	"strings"
	"sync/atomic"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
)

// nameHints remembers the index at which a service with a name was last found, by the name's hash. A search of
// ServicesByName misses the cache once for each name that it compares, and a hint only once.
//
// All versions of a store and their readers share the hints. A hint is checked before it is used, so a wrong one costs
// only the search.
type nameHints [nameHintCount]atomic.Uint32

// getHint takes constant time also for a name that is too long to be valid.
func (h *nameHints) getHint(name string) *atomic.Uint32 {
	const fnvOffset, fnvPrime = 0x811c9dc5, 0x01000193
	hash := uint32(fnvOffset)
	for position := range min(len(name), spec.MaxNameLength) {
		hash = (hash ^ uint32(name[position])) * fnvPrime
	}
	return &h[(hash^hash>>16)%nameHintCount]
}

// LookUpService returns the service with name that has not been removed, or nil.
func (st *Store) LookUpService(name string) *Service {
	hint := st.nameHints.getHint(name)
	if s := st.Services.Get(hint.Load()); s != nil && s.name == name && !s.Removed {
		return s
	}
	index, found := st.ServicesByName.Get(name)
	if !found {
		return nil
	}
	hint.Store(index)
	return st.Services.Get(index)
}

// FindServiceByName returns the service with name, or a rejection with RESULT_CODE_NOT_FOUND.
func (st *Store) FindServiceByName(name string) (*Service, error) {
	s := st.LookUpService(name)
	if s == nil {
		return nil, rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %s does not exist", spec.Quote(name))
	}
	return s, nil
}

// IndexName adds a service to the indexes of names and of global services, or deletes it from them.
func (st *Store) IndexName(s *Service, present bool) {
	names, key := &st.ServicesByName, s.GetName()
	if s.Removed {
		names, key = &st.removedServices, makeRemovedKey(key, s.ID)
	}
	if present {
		names.Set(key, s.GetIndex())
		st.nameHints.getHint(key).Store(s.GetIndex())
	} else {
		names.Delete(key)
	}
	st.indexAddress(s, present)
	st.GlobalServices = st.GlobalServices.With(s.GetIndex(), present && !s.Removed && s.IsGlobal())
}

// makeRemovedKey returns a key of Store.removedServices. Among equal names, the newest service sorts first.
func makeRemovedKey(name string, id uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(name+"\x00"), ^id))
}

// FindRemovedService returns the newest removed service with name that still has tasks, or nil.
func (st *Store) FindRemovedService(name string) *Service {
	if key, index, _ := st.removedServices.Seek(name + "\x00"); strings.HasPrefix(key, name+"\x00") {
		return st.Services.Get(index)
	}
	return nil
}
