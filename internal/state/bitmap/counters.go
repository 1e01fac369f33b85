package bitmap

import (
	"math/bits"
	"slices"

	"github.com/quorate/quorate/internal/state/prefetch"
)

// Planes holds WordSize counters in bit-sliced form: bit i of Planes[p] is bit p of counter i.
type Planes []uint64

// Get returns the counter at position.
func (p Planes) Get(position uint32) (value uint32) {
	for plane, word := range p {
		value |= uint32(word>>position&1) << plane
	}
	return value
}

// Set stores value, which must have at most len(p) bits, in the counter at position.
func (p Planes) Set(position, value uint32) {
	for plane := range p {
		p[plane] = p[plane]&^(1<<position) | uint64(value>>plane&1)<<position
	}
}

// SelectExtreme returns the lowest value, or the highest one, among the counters in the non-empty mask,
// and the mask of the counters that have it.
func (p Planes) SelectExtreme(mask uint64, highest bool) (value uint32, selected uint64) {
	for plane := len(p) - 1; plane >= 0; plane-- {
		ones := mask & p[plane]
		if ones == mask || highest && ones != 0 {
			value, mask = value|1<<plane, ones
		} else {
			mask &^= ones
		}
	}
	return value, mask
}

// SelectAtLeast returns the mask of the counters in mask that are at least minimum.
func (p Planes) SelectAtLeast(mask uint64, minimum uint32) uint64 {
	if bits.Len32(minimum) > len(p) {
		return 0
	}
	// selected holds the counters whose bits so far, from the lowest up, are at least those of minimum.
	selected := mask
	for plane := bits.TrailingZeros32(minimum); plane < len(p); plane++ {
		isZero := uint64(minimum>>plane&1) - 1
		selected = selected&(p[plane]|isZero) | p[plane]&isZero
	}
	return selected & mask
}

// Counters is a sparse array of counters. The zero value has all counters at zero.
type Counters struct {
	// rows holds, for each word that has a counter above zero, the word's index and then width planes.
	rows  []uint64
	width uint8
	// owned is false while rows is shared with another version.
	owned bool
}

// Fork returns a copy that shares its memory until the first write. c must not be written while the copy is in use.
func (c *Counters) Fork() Counters { return Counters{rows: c.rows, width: c.width} }

// IsZero reports whether all counters are 0.
func (c *Counters) IsZero() bool { return len(c.rows) == 0 }

func (c *Counters) getStride() int { return int(c.width) + 1 }

// Cursor reads the words of Counters in ascending order.
type Cursor struct {
	rows   []uint64
	stride int
}

// NewCursor returns a cursor before the first word. A write to c invalidates it.
func (c *Counters) NewCursor() Cursor { return Cursor{rows: c.rows, stride: c.getStride()} }

// Seek returns the planes of the word at index, which must be at least the previous one. They are empty if all
// its counters are zero.
func (c *Cursor) Seek(index uint32) Planes {
	// Gallop: most calls advance by at most one row, and a few skip many.
	for step := c.stride; len(c.rows) > 0 && c.rows[0] < uint64(index); {
		switch {
		case step < len(c.rows) && c.rows[step] <= uint64(index):
			c.rows, step = c.rows[step:], 2*step
		case step > c.stride:
			step /= 2
		default:
			c.rows = c.rows[step:]
		}
	}
	if len(c.rows) == 0 || c.rows[0] != uint64(index) {
		return nil
	}
	return c.rows[1:c.stride]
}

// Get returns the counter of member.
func (c *Counters) Get(member uint32) uint32 {
	cursor := c.NewCursor()
	return cursor.Seek(member / WordSize).Get(member % WordSize)
}

// Add adds delta to the counter of member, which must not become negative.
func (c *Counters) Add(member uint32, delta int) {
	cursor := c.NewCursor()
	planes := cursor.Seek(member / WordSize)
	value := uint32(int(planes.Get(member%WordSize)) + delta)
	if width := bits.Len32(value); width > int(c.width) {
		c.widen(width)
		c.Add(member, delta)
		return
	}
	start := len(c.rows) - len(cursor.rows)
	if !c.owned {
		c.rows, c.owned = append(make([]uint64, 0, len(c.rows)+cursor.stride), c.rows...), true
	}
	if planes == nil {
		var row [1 + 32]uint64
		row[0] = uint64(member / WordSize)
		c.rows = slices.Insert(c.rows, start, row[:cursor.stride]...)
	}
	planes = c.rows[start+1 : start+cursor.stride]
	planes.Set(member%WordSize, value)
	if mergePlanes(planes) == 0 {
		c.rows = slices.Delete(c.rows, start, start+cursor.stride)
	}
}

func (c *Counters) widen(width int) {
	rows := make([]uint64, len(c.rows)/c.getStride()*(width+1))
	for row := range len(c.rows) / c.getStride() {
		copy(rows[row*(width+1):], c.rows[row*c.getStride():(row+1)*c.getStride()])
	}
	*c = Counters{rows: rows, width: uint8(width), owned: true}
}

// Sum returns the sum of the counters of members.
func (c *Counters) Sum(members Set) (sum uint32) {
	for cursor := c.NewCursor(); len(cursor.rows) > 0; {
		if members = members.SkipTo(uint32(cursor.rows[0])); len(members) == 0 {
			break
		}
		if planes := cursor.Seek(members[0].Index); planes != nil {
			for plane, word := range planes {
				sum += uint32(bits.OnesCount64(word&members[0].Bits)) << plane
			}
			cursor.rows = cursor.rows[cursor.stride:]
		}
	}
	return sum
}

// AppendMembers appends to output the words of the members whose counter is above zero.
func (c *Counters) AppendMembers(output Set) Set {
	for row := range slices.Chunk(c.rows, c.getStride()) {
		output = append(output, Word{Index: uint32(row[0]), Bits: mergePlanes(row[1:])})
	}
	return output
}

func mergePlanes(planes Planes) (merged uint64) {
	for _, word := range planes {
		merged |= word
	}
	return merged
}

// Prefetch prepares reads of the counters.
func (c *Counters) Prefetch() { prefetch.Slice(c.rows) }
