package table

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/quorate/quorate/internal/state/prefetch"
)

// Set is an ordered set of numbers. Most sets are tiny and are written in most versions that write their owner, so a
// tiny one is part of its owner. A larger one is a list of sorted slices without pointers. The zero value is empty.
type Set struct {
	// inlineKeys holds the inlineCount members unless overflow is set.
	inlineKeys  [maxInlineSetKeys]uint64
	overflow    *setOverflow
	inlineCount uint8
	// isOwned is false while overflow is shared with another version.
	isOwned bool
}

// setOverflow holds more than maxInlineSetKeys members.
type setOverflow struct {
	// chunks is sorted. It refers to inlineChunks if that has room.
	chunks       []setChunk
	inlineChunks [1]setChunk
	keyCount     int
}

// setChunk holds 1 to maxSetChunkKeys consecutive members. Two neighbors together have more than half of that limit.
type setChunk struct {
	keys []uint64
	// lastKey repeats the last of keys, so that a search reads only one chunk's keys.
	lastKey uint64
	// isOwned is false while keys is shared with another version.
	isOwned bool
}

// Fork returns an independent copy in O(1).
func (s *Set) Fork() Set {
	return Set{inlineKeys: s.inlineKeys, overflow: s.overflow, inlineCount: s.inlineCount}
}

// Len returns the number of members.
func (s *Set) Len() int {
	if s.overflow != nil {
		return s.overflow.keyCount
	}
	return int(s.inlineCount)
}

// countKeysBelow is slices.BinarySearch without the branches that the processor would mispredict.
func countKeysBelow(keys []uint64, key uint64) (position int) {
	for count := len(keys); count > 0; count /= 2 {
		_, isBelow := bits.Sub64(keys[position+count/2], key, 0)
		position += (count - count/2) & -int(isBelow)
	}
	return position
}

// findKey returns the index and the keys of the chunk in which key is or would be, and its position there. The position
// is the length of keys only if key is above all members.
func (s *Set) findKey(key uint64) (chunkIndex int, keys []uint64, position int) {
	if s.overflow == nil {
		keys = s.inlineKeys[:s.inlineCount]
		return 0, keys, countKeysBelow(keys, key)
	}
	chunks := s.overflow.chunks
	for end := len(chunks) - 1; chunkIndex < end; {
		if middle := (chunkIndex + end) / 2; chunks[middle].lastKey < key {
			chunkIndex = middle + 1
		} else {
			end = middle
		}
	}
	keys = chunks[chunkIndex].keys
	return chunkIndex, keys, countKeysBelow(keys, key)
}

// editChunk moves the members to an overflow that s may write, and returns its writable chunk with chunkIndex.
func (s *Set) editChunk(chunkIndex int) *setChunk {
	if !s.isOwned {
		overflow := &setOverflow{keyCount: s.Len()}
		if s.overflow == nil {
			keys := cloneKeys(s.inlineKeys[:s.inlineCount])
			overflow.chunks = append(overflow.inlineChunks[:0], setChunk{keys: keys, isOwned: true})
		} else {
			overflow.chunks = append(overflow.inlineChunks[:0], s.overflow.chunks...)
			for index := range overflow.chunks {
				overflow.chunks[index].isOwned = false
			}
		}
		*s = Set{overflow: overflow, isOwned: true}
	}
	chunk := &s.overflow.chunks[chunkIndex]
	if !chunk.isOwned {
		chunk.keys, chunk.isOwned = cloneKeys(chunk.keys), true
	}
	return chunk
}

func cloneKeys(keys []uint64) []uint64 {
	return append(make([]uint64, 0, len(keys)+spareSetKeys), keys...)
}

func (c *setChunk) setKeys(keys []uint64) { c.keys, c.lastKey = keys, keys[len(keys)-1] }

// Add makes key a member.
func (s *Set) Add(key uint64) {
	chunkIndex, keys, position := s.findKey(key)
	switch {
	case position < len(keys) && keys[position] == key:
	case s.overflow == nil && len(keys) < maxInlineSetKeys:
		copy(s.inlineKeys[position+1:], keys[position:])
		s.inlineKeys[position] = key
		s.inlineCount++
	default:
		chunk := s.editChunk(chunkIndex)
		chunk.setKeys(slices.Insert(chunk.keys, position, key))
		s.overflow.keyCount++
		if len(chunk.keys) > maxSetChunkKeys {
			upper := setChunk{keys: cloneKeys(chunk.keys[maxSetChunkKeys/2:]), lastKey: chunk.lastKey, isOwned: true}
			chunk.setKeys(chunk.keys[:maxSetChunkKeys/2])
			s.overflow.chunks = slices.Insert(s.overflow.chunks, chunkIndex+1, upper)
		}
	}
}

// Delete removes key if it is a member.
func (s *Set) Delete(key uint64) {
	chunkIndex, keys, position := s.findKey(key)
	switch {
	case position == len(keys) || keys[position] != key:
	case s.Len()-1 <= maxInlineSetKeys:
		// So few members are in one chunk.
		next := Set{inlineCount: uint8(len(keys) - 1)}
		copy(next.inlineKeys[:], keys[:position])
		copy(next.inlineKeys[position:], keys[position+1:])
		*s = next
	default:
		chunk := s.editChunk(chunkIndex)
		s.overflow.keyCount--
		if len(keys) == 1 {
			s.overflow.chunks = slices.Delete(s.overflow.chunks, chunkIndex, chunkIndex+1)
		} else {
			chunk.setKeys(slices.Delete(chunk.keys, position, position+1))
			s.mergeChunks(chunkIndex)
		}
		s.mergeChunks(chunkIndex - 1)
	}
}

// mergeChunks joins the chunk with chunkIndex and the next one, if both exist and are small.
func (s *Set) mergeChunks(chunkIndex int) {
	chunks := s.overflow.chunks
	if chunkIndex >= 0 && chunkIndex+1 < len(chunks) && len(chunks[chunkIndex].keys)+len(chunks[chunkIndex+1].keys) <= maxSetChunkKeys/2 {
		chunk := s.editChunk(chunkIndex)
		chunk.setKeys(append(chunk.keys, chunks[chunkIndex+1].keys...))
		s.overflow.chunks = slices.Delete(chunks, chunkIndex+1, chunkIndex+2)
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

// Prefetch prepares PrefetchKeys.
func (s *Set) Prefetch() { prefetch.Object(s.overflow) }

// PrefetchKeys prepares reads of a set that has one chunk.
func (s *Set) PrefetchKeys() {
	if s.overflow != nil {
		prefetch.Slice(s.overflow.inlineChunks[0].keys)
	}
}

// Min returns the lowest member.
func (s *Set) Min() (key uint64, found bool) { return s.Seek(0) }

// Max returns the highest member.
func (s *Set) Max() (key uint64, found bool) { return s.SeekLast(math.MaxUint64) }

// Seek returns the lowest member that is at least first.
func (s *Set) Seek(first uint64) (key uint64, found bool) {
	_, keys, position := s.findKey(first)
	if position == len(keys) {
		return 0, false
	}
	return keys[position], true
}

// SeekLast returns the highest member that is at most last.
func (s *Set) SeekLast(last uint64) (key uint64, found bool) {
	switch chunkIndex, keys, position := s.findKey(last); {
	case position < len(keys) && keys[position] == last:
		return last, true
	case position > 0:
		return keys[position-1], true
	case chunkIndex > 0:
		return s.overflow.chunks[chunkIndex-1].lastKey, true
	}
	return 0, false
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
