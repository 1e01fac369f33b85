package bitmap

import (
	"slices"
)

// Arena allocates the temporary sets of one search.
type Arena struct{ words Set }

// Build returns the set that appendWords appends to its argument.
func (a *Arena) Build(appendWords func(Set) Set) Set {
	start := len(a.words)
	a.words = appendWords(a.words)
	return slices.Clip(a.words[start:])
}

// Allocate returns wordCount empty words.
func (a *Arena) Allocate(wordCount int) Set {
	return a.Build(func(words Set) Set { return append(words, make(Set, wordCount)...) })
}

// Intersect returns the members of both x and y.
func (a *Arena) Intersect(x, y Set) Set {
	return a.Build(func(words Set) Set { return AppendIntersection(words, x, y) })
}

// Subtract returns the members of x that y lacks.
func (a *Arena) Subtract(x, y Set) Set {
	return a.Build(func(words Set) Set { return AppendDifference(words, x, y) })
}

// Reset invalidates all sets of the arena, and keeps their memory.
func (a *Arena) Reset() { a.words = a.words[:0] }
