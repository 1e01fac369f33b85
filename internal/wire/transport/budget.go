package transport

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/certificate"
)

// ErrKeyBudget reports that the streams of the peer's key together hold too much memory.
var ErrKeyBudget = errors.New("the streams of this key hold too many bytes")

// keyBudget bounds the unsent messages, and the last received message, of all accepted streams of one key. The limits
// of one stream would not do, because a key may open many. A nil budget, that of a dialed stream, has no limit.
type keyBudget struct {
	maxBytes  int64
	usedBytes atomic.Int64
	// streamCount is guarded by budgetTable.mutex.
	streamCount int
}

func (b *keyBudget) reserveBytes(count int) error {
	if b != nil && b.usedBytes.Add(int64(count)) > b.maxBytes {
		b.releaseBytes(count)
		return fmt.Errorf("%w: limit %d", ErrKeyBudget, b.maxBytes)
	}
	return nil
}

func (b *keyBudget) releaseBytes(count int) {
	if b != nil {
		b.usedBytes.Add(-int64(count))
	}
}

// budgetTable holds the budget of each key that has a stream.
type budgetTable struct {
	mutex   sync.Mutex
	budgets map[certificate.PublicKey]*keyBudget
}

func (t *budgetTable) addStream(key certificate.PublicKey, maxBytes int64) *keyBudget {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.budgets[key] == nil {
		t.budgets[key] = &keyBudget{maxBytes: maxBytes}
	}
	t.budgets[key].streamCount++
	return t.budgets[key]
}

func (t *budgetTable) removeStream(key certificate.PublicKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.budgets[key].streamCount--; t.budgets[key].streamCount == 0 {
		delete(t.budgets, key)
	}
}
