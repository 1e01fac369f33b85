package table

import (
	"iter"
	"math"
	"slices"

	"github.com/quorate/quorate/internal/state/prefetch"
)

// Set is an ordered set of numbers. Most sets are tiny and are written in most versions that write their owner, so a
// tiny one is part of its owner, and a small one is a sorted slice without pointers. The zero value is empty.
type Set struct {
	// inlineKeys holds the inlineCount members unless overflow is set.
	inlineKeys  [maxInlineSetKeys]uint64
	overflow    *setOverflow
	inlineCount uint8
	// isOwned is false while overflow is shared with another version.
	isOwned bool
}

type setOverflow struct {
	// keys holds the members unless large is set.
	keys  []uint64
	large *Map[uint64, struct{}]
}

// Fork returns an independent copy in O(1).
func (s *Set) Fork() Set {
	return Set{inlineKeys: s.inlineKeys, overflow: s.overflow, inlineCount: s.inlineCount}
}

// getMembers returns the members either as sorted keys or, for a large set, as a map.
func (s *Set) getMembers() (keys []uint64, large *Map[uint64, struct{}]) {
	if s.overflow == nil {
		return s.inlineKeys[:s.inlineCount], nil
	}
	return s.overflow.keys, s.overflow.large
}

// Len returns the number of members.
func (s *Set) Len() int {
	keys, large := s.getMembers()
	if large != nil {
		return large.Len()
	}
	return len(keys)
}

// editOverflow moves the members to an overflow that s may write, and returns that.
func (s *Set) editOverflow() *setOverflow {
	if s.isOwned {
		return s.overflow
	}
	overflow := &setOverflow{}
	if keys, large := s.getMembers(); large != nil {
		overflow.large = new(large.Fork())
	} else {
		overflow.keys = append(make([]uint64, 0, len(keys)+spareSetKeys), keys...)
	}
	*s = Set{overflow: overflow, isOwned: true}
	return overflow
}

// Add makes key a member.
func (s *Set) Add(key uint64) {
	keys, large := s.getMembers()
	position, found := slices.BinarySearch(keys, key)
	switch {
	case found:
	case large != nil:
		s.editOverflow().large.Set(key, struct{}{})
	case s.overflow == nil && len(keys) < maxInlineSetKeys:
		copy(s.inlineKeys[position+1:], keys[position:])
		s.inlineKeys[position] = key
		s.inlineCount++
	case len(keys) < maxSmallSetKeys:
		overflow := s.editOverflow()
		overflow.keys = slices.Insert(overflow.keys, position, key)
	default:
		large = &Map[uint64, struct{}]{}
		for _, member := range keys {
			large.Set(member, struct{}{})
		}
		large.Set(key, struct{}{})
		*s = Set{overflow: &setOverflow{large: large}, isOwned: true}
	}
}

// Delete removes key if it is a member.
func (s *Set) Delete(key uint64) {
	keys, large := s.getMembers()
	position, found := slices.BinarySearch(keys, key)
	switch {
	case large != nil:
		overflow := s.editOverflow()
		overflow.large.Take(key)
		// The gap between the two thresholds keeps a set from changing its form with every write.
		if overflow.large.Len() <= maxSmallSetKeys/4 {
			*overflow = setOverflow{keys: slices.Collect(s.Ascend(0))}
		}
	case !found:
	case len(keys)-1 <= maxInlineSetKeys:
		next := Set{inlineCount: uint8(len(keys) - 1)}
		copy(next.inlineKeys[:], keys[:position])
		copy(next.inlineKeys[position:], keys[position+1:])
		*s = next
	default:
		overflow := s.editOverflow()
		overflow.keys = slices.Delete(overflow.keys, position, position+1)
	}
}

// Replace deletes previous and adds next, unless they are equal. The key 0 stands for none.
func (s *Set) Replace(previous, next uint64) {
	if previous != next && previous != 0 {
		s.Delete(previous)
	}
	if previous != next && next != 0 {
		s.Add(next)
	}
}

// Prefetch prepares reads of a set that is not inline.
func (s *Set) Prefetch() { prefetch.Object(s.overflow) }

// Min returns the lowest member.
func (s *Set) Min() (key uint64, found bool) { return s.Seek(0) }

// Max returns the highest member.
func (s *Set) Max() (key uint64, found bool) { return s.SeekLast(math.MaxUint64) }

// Seek returns the lowest member that is at least first.
func (s *Set) Seek(first uint64) (key uint64, found bool) {
	keys, large := s.getMembers()
	if large != nil {
		key, _, found = large.Seek(first)
		return key, found
	}
	position, _ := slices.BinarySearch(keys, first)
	if position == len(keys) {
		return 0, false
	}
	return keys[position], true
}

// SeekLast returns the highest member that is at most last.
func (s *Set) SeekLast(last uint64) (key uint64, found bool) {
	keys, large := s.getMembers()
	if large != nil {
		key, _, found = large.SeekLast(last)
		return key, found
	}
	position, isMember := slices.BinarySearch(keys, last)
	if isMember {
		return last, true
	}
	if position == 0 {
		return 0, false
	}
	return keys[position-1], true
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
