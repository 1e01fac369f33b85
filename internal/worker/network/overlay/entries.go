package overlay

import "slices"

// entries merges the key-value pairs that several owners contribute, and passes on each change of the result. If owners
// disagree on a value, the newest holds: they are copies of the directory that converge with the next update.
type entries[K comparable] struct {
	// write gets a nil value for a key that has no owner any more.
	write   func(key K, value *string)
	byOwner map[any]map[K]string
	// values holds one value for each owner of a key, oldest first.
	values map[K][]string
}

func newEntries[K comparable](write func(K, *string)) *entries[K] {
	return &entries[K]{write: write, byOwner: map[any]map[K]string{}, values: map[K][]string{}}
}

// replace sets all pairs of owner, which must be comparable. It keeps next.
func (e *entries[K]) replace(owner any, next map[K]string) {
	previous := e.byOwner[owner]
	for key, value := range next {
		if old, exists := previous[key]; !exists || old != value {
			e.values[key] = append(e.values[key], value)
			e.write(key, &value)
		}
	}
	for key, value := range previous {
		if current, exists := next[key]; !exists || current != value {
			e.removeValue(key, value)
		}
	}
	if len(next) == 0 {
		delete(e.byOwner, owner)
	} else {
		e.byOwner[owner] = next
	}
}

func (e *entries[K]) removeValue(key K, value string) {
	values := e.values[key]
	index := slices.Index(values, value)
	values = slices.Delete(values, index, index+1)
	if len(values) == 0 {
		delete(e.values, key)
		e.write(key, nil)
		return
	}
	e.values[key] = values
	e.write(key, new(values[len(values)-1]))
}
