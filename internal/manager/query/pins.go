package query

import (
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/state"
)

// pinTable keeps states for the later pages of reads. Each pin belongs to one key, so no other key can use up its
// owner's quota by renewing it.
type pinTable struct {
	quota *fairshare.Quota[certificate.PublicKey]

	mutex sync.Mutex
	pins  map[pinID]pin
}

type pinID struct {
	key    certificate.PublicKey
	height uint64
}

type pin struct {
	state     *state.State
	expiresAt time.Time
}

func newPinTable(resource fairshare.Resource, limits fairshare.QuotaLimits) *pinTable {
	return &pinTable{quota: fairshare.NewQuota[certificate.PublicKey](resource, limits), pins: map[pinID]pin{}}
}

// pinState keeps pinned for pinDuration. It does nothing if the key has exhausted its share.
func (t *pinTable) pinState(id pinID, pinned *state.State, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, found := t.pins[id]; !found {
		err := t.quota.Acquire(id.key, 1)
		if err != nil {
			return
		}
	}
	t.pins[id] = pin{pinned, now.Add(pinDuration)}
}

// findState returns nil if id has no pin.
func (t *pinTable) findState(id pinID) *state.State {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pins[id].state
}

func (t *pinTable) removeExpired(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, held := range t.pins {
		if now.After(held.expiresAt) {
			delete(t.pins, id)
			t.quota.Release(id.key, 1)
		}
	}
}
