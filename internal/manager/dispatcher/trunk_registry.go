package dispatcher

import (
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
)

// trunkRegistry holds the newest trunk of each concentrator.
type trunkRegistry struct {
	mutex  sync.Mutex
	trunks map[certificate.PublicKey]registeredTrunk
	// expectedCount is the number of concentrators.
	expectedCount int
	// The manager's start counts as the loss of all trunks.
	addedAt, lostAt, refusedFallbackAt time.Time
}

func newTrunkRegistry(expectedCount int) *trunkRegistry {
	return &trunkRegistry{trunks: map[certificate.PublicKey]registeredTrunk{}, expectedCount: expectedCount, lostAt: time.Now()}
}

type registeredTrunk struct {
	connection transport.Stream
	epoch      uint64
}

// add closes the concentrator's previous trunk.
func (r *trunkRegistry) add(connection transport.Stream, epoch uint64) (remove func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := connection.PeerKey()
	if previous, found := r.trunks[key]; found {
		previous.connection.Close()
	}
	r.trunks[key], r.addedAt = registeredTrunk{connection, epoch}, time.Now()
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.lostAt = time.Now()
		if r.trunks[key].connection == connection {
			delete(r.trunks, key)
		}
	}
}

func (r *trunkRegistry) closeBefore(epoch uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, registered := range r.trunks {
		if registered.epoch < epoch {
			registered.connection.Close()
		}
	}
}

func (r *trunkRegistry) countMissing() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.expectedCount - len(r.trunks)
}

func (r *trunkRegistry) recordRefusedFallback() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.refusedFallbackAt = time.Now()
}

func (r *trunkRegistry) isDegraded() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasRecovered := len(r.trunks) == r.expectedCount && time.Since(r.addedAt) >= recoveryDuration
	return time.Since(r.lostAt) < maxDegradedDuration && !hasRecovered || time.Since(r.refusedFallbackAt) < maxDegradedDuration
}
