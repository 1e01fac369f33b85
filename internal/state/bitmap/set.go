// Package bitmap provides sparse bit sets and bit-sliced counters, with which the scheduler filters and compares
// 64 workers per machine instruction.
package bitmap

import (
	"iter"
	"math"
	"math/bits"
	"slices"
)

// WordSize is the number of members that one Word covers.
const WordSize = 64

// Word holds the members from Index*WordSize up to the next multiple of WordSize.
type Word struct {
	Bits  uint64
	Index uint32
}

// First returns the lowest member of a word that is not empty.
func (w Word) First() uint32 { return w.Index*WordSize + uint32(bits.TrailingZeros64(w.Bits)) }

// Set is a list of non-empty words, sorted by index. Only AddInPlace and RemoveInPlace modify their receiver.
type Set []Word

// SkipTo returns the words whose index is at least index.
func (s Set) SkipTo(index uint32) Set {
	if len(s) > 0 && s[0].Index < index {
		s = s[1:]
	}
	if len(s) == 0 || s[0].Index >= index {
		return s
	}
	// The indexes rise by at least 1, so the word is no further away than in a set without gaps, which most are.
	low, high := 0, min(int(index-s[0].Index), len(s))
	if s[high-1].Index < index {
		return s[high:]
	}
	for low < high {
		if middle := (low + high) / 2; s[middle].Index < index {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return s[low:]
}

// Has reports whether member is in the set.
func (s Set) Has(member uint32) bool {
	rest := s.SkipTo(member / WordSize)
	return len(rest) > 0 && rest[0].Index == member/WordSize && rest[0].Bits>>(member%WordSize)&1 != 0
}

// With returns a set in which member is present or absent, and that is otherwise equal to s.
func (s Set) With(member uint32, present bool) Set {
	if s.Has(member) == present {
		return s
	}
	index, bit := member/WordSize, uint64(1)<<(member%WordSize)
	position := len(s) - len(s.SkipTo(index))
	switch {
	case position == len(s) || s[position].Index != index:
		return slices.Concat(s[:position], Set{{Index: index, Bits: bit}}, s[position:])
	case s[position].Bits == bit:
		return slices.Concat(s[:position], s[position+1:])
	}
	s = slices.Clone(s)
	s[position].Bits ^= bit
	return s
}

// AddInPlace is With for a new member of a set that nothing else refers to. It may modify s.
func (s Set) AddInPlace(member uint32) Set {
	position := len(s) - len(s.SkipTo(member/WordSize))
	if position == len(s) || s[position].Index != member/WordSize {
		s = slices.Insert(s, position, Word{Index: member / WordSize})
	}
	s[position].Bits |= 1 << (member % WordSize)
	return s
}

// RemoveInPlace is With for a member that leaves a set that nothing else refers to. It modifies s.
func (s Set) RemoveInPlace(member uint32) Set {
	position := len(s) - len(s.SkipTo(member/WordSize))
	if s[position].Bits &^= 1 << (member % WordSize); s[position].Bits == 0 {
		return slices.Delete(s, position, position+1)
	}
	return s
}

// Count returns the number of members.
func (s Set) Count() int {
	count := 0
	for _, word := range s {
		count += bits.OnesCount64(word.Bits)
	}
	return count
}

// All iterates over the members in order.
func (s Set) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, word := range s {
			for ; word.Bits != 0; word.Bits &= word.Bits - 1 {
				if !yield(word.First()) {
					return
				}
			}
		}
	}
}

// Union returns the members that are in s or in other.
func (s Set) Union(other Set) Set {
	union := make(Set, 0, max(len(s), len(other)))
	for _, word := range other {
		rest := s.SkipTo(word.Index)
		union, s = append(union, s[:len(s)-len(rest)]...), rest
		if len(s) > 0 && s[0].Index == word.Index {
			word.Bits, s = word.Bits|s[0].Bits, s[1:]
		}
		union = append(union, word)
	}
	return append(union, s...)
}

// covers reports whether s has each word from index 0 to the last of other, as most sets of workers do. A word's position in s
// is then its index.
func (s Set) covers(other Set) bool {
	if len(other) == 0 {
		return true
	}
	last := other[len(other)-1].Index
	return int(last) < len(s) && s[last].Index == last
}

// appendMasked appends to output the words of a, each masked with the word of covering that flippedBits has inverted.
func appendMasked(output, a, covering Set, flippedBits uint64) Set {
	length := len(output)
	output = slices.Grow(output, len(a))[:length+len(a)]
	for _, word := range a {
		word.Bits &= covering[word.Index].Bits ^ flippedBits
		output[length] = word
		if word.Bits != 0 {
			length++
		}
	}
	return output[:length]
}

// AppendIntersection appends to output the words of the members that are in both a and b.
func AppendIntersection(output, a, b Set) Set {
	if len(b) < len(a) {
		a, b = b, a
	}
	if b.covers(a) {
		return appendMasked(output, a, b, 0)
	}
	for _, word := range a {
		if b = b.SkipTo(word.Index); len(b) == 0 {
			break
		}
		if b[0].Index != word.Index {
			continue
		}
		word.Bits &= b[0].Bits
		b = b[1:]
		if word.Bits != 0 {
			output = append(output, word)
		}
	}
	return output
}

// AppendDifference appends to output the words of the members of a that are not in b.
func AppendDifference(output, a, b Set) Set {
	if b.covers(a) {
		return appendMasked(output, a, b, math.MaxUint64)
	}
	for _, word := range a {
		if b = b.SkipTo(word.Index); len(b) > 0 && b[0].Index == word.Index {
			word.Bits &^= b[0].Bits
		}
		if word.Bits != 0 {
			output = append(output, word)
		}
	}
	return output
}
