package table

import (
	"iter"
	"math"
	"slices"
)

// Set is an ordered set of numbers. Most sets are tiny and are written in most versions that write their owner, so a
// small one is a sorted slice, whose copy is one allocation without pointers. The zero value is empty.
type Set struct {
	// keys holds the members unless large is set.
	keys  []uint64
	large *Map[uint64, struct{}]
	// isOwned is false while keys or large is shared with another version.
	isOwned bool
}

// Fork returns an independent copy in O(1).
func (s *Set) Fork() Set { return Set{keys: s.keys, large: s.large} }

// Len returns the number of members.
func (s *Set) Len() int {
	if s.large != nil {
		return s.large.Len()
	}
	return len(s.keys)
}

func (s *Set) prepareWrite() {
	switch {
	case s.isOwned:
	case s.large != nil:
		s.large = new(s.large.Fork())
	default:
		s.keys = append(make([]uint64, 0, len(s.keys)+spareSetKeys), s.keys...)
	}
	s.isOwned = true
}

// Add makes key a member.
func (s *Set) Add(key uint64) {
	s.prepareWrite()
	if len(s.keys) == maxSmallSetKeys {
		s.large = &Map[uint64, struct{}]{}
		for _, member := range s.keys {
			s.large.Set(member, struct{}{})
		}
		s.keys = nil
	}
	if s.large != nil {
		s.large.Set(key, struct{}{})
	} else if position, found := slices.BinarySearch(s.keys, key); !found {
		s.keys = slices.Insert(s.keys, position, key)
	}
}

// Delete removes key if it is a member.
func (s *Set) Delete(key uint64) {
	if s.large != nil {
		s.prepareWrite()
		s.large.Delete(key)
		// The gap between the two thresholds keeps a set from changing its form with every write.
		if s.large.Len() <= maxSmallSetKeys/4 {
			*s = Set{keys: slices.Collect(s.Ascend(0)), isOwned: true}
		}
		return
	}
	switch position, found := slices.BinarySearch(s.keys, key); {
	case !found:
	case len(s.keys) == 1:
		*s = Set{}
	case position == 0:
		// Shared keys stay as they are, so they need no copy.
		s.keys = s.keys[1:]
	default:
		s.prepareWrite()
		s.keys = slices.Delete(s.keys, position, position+1)
	}
}

// Min returns the lowest member.
func (s *Set) Min() (key uint64, found bool) { return s.Seek(0) }

// Max returns the highest member.
func (s *Set) Max() (key uint64, found bool) { return s.SeekLast(math.MaxUint64) }

// Seek returns the lowest member that is at least first.
func (s *Set) Seek(first uint64) (key uint64, found bool) {
	if s.large != nil {
		key, _, found = s.large.Seek(first)
		return key, found
	}
	position, _ := slices.BinarySearch(s.keys, first)
	if position == len(s.keys) {
		return 0, false
	}
	return s.keys[position], true
}

// SeekLast returns the highest member that is at most last.
func (s *Set) SeekLast(last uint64) (key uint64, found bool) {
	if s.large != nil {
		key, _, found = s.large.SeekLast(last)
		return key, found
	}
	position, isMember := slices.BinarySearch(s.keys, last)
	if isMember {
		return last, true
	}
	if position == 0 {
		return 0, false
	}
	return s.keys[position-1], true
}

// Ascend iterates in order over the members that are at least first.
func (s *Set) Ascend(first uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		key, found := s.Seek(first)
		for found && yield(key) && key != math.MaxUint64 {
			key, found = s.Seek(key + 1)
		}
	}
}

// Descend iterates in reverse order over the members that are at most last.
func (s *Set) Descend(last uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		key, found := s.SeekLast(last)
		for found && yield(key) && key != 0 {
			key, found = s.SeekLast(key - 1)
		}
	}
}
