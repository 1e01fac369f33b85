package consensus

import (
	"cmp"

	"github.com/quorate/quorate/certificate"
)

// Position orders the blocks of one epoch. Heights alone do not: they stay constant after the block that ends it.
type Position struct{ View, Height uint64 }

// Compare returns a negative number if p precedes other, and a positive one if it follows other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.View, other.View), cmp.Compare(p.Height, other.Height))
}

// Reaches reports whether p is at or past other.
func (p Position) Reaches(other Position) bool { return p.Compare(other) >= 0 }

func locateCheckpoint(checkpoint *certificate.Checkpoint) Position {
	return Position{checkpoint.View, checkpoint.Height}
}

// reference names a block that may not be held.
type reference struct {
	Position
	hash certificate.Hash
}
