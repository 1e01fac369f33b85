package dispatcher

import "time"

// expiringCache holds at most capacity values. Each insertion drops those that have been unused for lifetime. It is not safe for
// concurrent use.
type expiringCache[K comparable, V any] struct {
	capacity int
	lifetime time.Duration
	entries  map[K]*cacheEntry[V]
}

type cacheEntry[V any] struct {
	value  V
	usedAt time.Time
}

func newExpiringCache[K comparable, V any](capacity int, lifetime time.Duration) expiringCache[K, V] {
	return expiringCache[K, V]{capacity, lifetime, map[K]*cacheEntry[V]{}}
}

// getValue returns the zero value if key has none.
func (c *expiringCache[K, V]) getValue(key K) (value V) {
	if entry := c.entries[key]; entry != nil {
		value, entry.usedAt = entry.value, time.Now()
	}
	return value
}

// setValue evicts the least recently used value if the cache is full.
func (c *expiringCache[K, V]) setValue(key K, value V) {
	delete(c.entries, key)
	now := time.Now()
	var oldestKey K
	var oldest *cacheEntry[V]
	for candidate, entry := range c.entries {
		if now.Sub(entry.usedAt) > c.lifetime {
			delete(c.entries, candidate)
		} else if oldest == nil || entry.usedAt.Before(oldest.usedAt) {
			oldestKey, oldest = candidate, entry
		}
	}
	if len(c.entries) >= c.capacity {
		delete(c.entries, oldestKey)
	}
	c.entries[key] = &cacheEntry[V]{value, now}
}
