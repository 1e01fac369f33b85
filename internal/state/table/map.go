// Package table provides the copy-on-write collections that hold the replicated state.
//
// Every collection is a value with an O(1) Fork method. A fork shares its nodes with the parent and copies the ones
// that it writes. Fork only reads the parent, so any number of goroutines may read and fork one version at once.
// The parent must not be written while a fork of it is in use. Stored values are shared between versions:
// replace a value instead of modifying it.
package table

import (
	"iter"

	"github.com/tidwall/btree"
)

// Key is the set of key types.
type Key interface{ string | uint32 | uint64 }

// Map is an ordered map without write tracking, for indexes that are derived from a Table. The zero value is empty.
type Map[K Key, V any] struct {
	tree btree.Map[K, V]
	// shared is set from a Fork until the first write.
	shared bool
}

// Fork returns an independent copy in O(1).
func (m *Map[K, V]) Fork() Map[K, V] { return Map[K, V]{tree: m.tree, shared: true} }

// prepareWrite gives a fork its own isolation ID, so that it copies the nodes that it writes. btree.Map.Copy also
// writes to its receiver, so it must run on the fork: on the parent it would race with other forks.
func (m *Map[K, V]) prepareWrite() {
	if m.tree.Len() == 0 {
		m.tree = *btree.NewMap[K, V](btreeDegree)
	} else if m.shared {
		m.tree = *m.tree.Copy()
	}
	m.shared = false
}

// Len returns the number of entries.
func (m *Map[K, V]) Len() int { return m.tree.Len() }

// Get returns the value of key.
func (m *Map[K, V]) Get(key K) (V, bool) { return m.tree.Get(key) }

// Has reports whether key is present.
func (m *Map[K, V]) Has(key K) bool {
	_, found := m.tree.Get(key)
	return found
}

// Set stores value under key.
func (m *Map[K, V]) Set(key K, value V) {
	m.prepareWrite()
	m.tree.Set(key, value)
}

// Delete removes key, and reports whether it was present.
func (m *Map[K, V]) Delete(key K) bool {
	// The tree would copy the path to a missing key too.
	if !m.Has(key) {
		return false
	}
	m.Take(key)
	return true
}

// Take removes key, and returns its value. It is cheaper than Delete for a key that is present, and costlier otherwise.
func (m *Map[K, V]) Take(key K) (V, bool) {
	m.prepareWrite()
	return m.tree.Delete(key)
}

// Min returns the entry with the lowest key.
func (m *Map[K, V]) Min() (K, V, bool) { return m.tree.Min() }

// Max returns the entry with the highest key.
func (m *Map[K, V]) Max() (K, V, bool) { return m.tree.Max() }

// GetAt returns the entry that has index entries before it, in O(log n).
func (m *Map[K, V]) GetAt(index int) (K, V, bool) { return m.tree.GetAt(index) }

// Seek returns the first entry whose key is at least first.
func (m *Map[K, V]) Seek(first K) (key K, value V, found bool) {
	m.tree.Ascend(first, func(k K, v V) bool {
		key, value, found = k, v, true
		return false
	})
	return key, value, found
}

// SeekLast returns the last entry whose key is at most last.
func (m *Map[K, V]) SeekLast(last K) (key K, value V, found bool) {
	m.tree.Descend(last, func(k K, v V) bool {
		key, value, found = k, v, true
		return false
	})
	return key, value, found
}

// All iterates over the entries in key order. The map must not be written during any iteration.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) { m.tree.Scan(yield) }
}

// Ascend iterates in key order over the entries whose key is at least first.
func (m *Map[K, V]) Ascend(first K) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) { m.tree.Ascend(first, yield) }
}

// Descend iterates in reverse key order over the entries whose key is at most last.
func (m *Map[K, V]) Descend(last K) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) { m.tree.Descend(last, yield) }
}
