package bitmap

import (
	"slices"
)

// The sizes from which an Arena remembers a result, and at which Trim forgets all.
const (
	minRememberedWords   = 16
	maxRememberedResults = 64
	maxTrimmedWords      = 1 << 17
)

// Arena allocates temporary sets. It remembers the results of Intersect and Subtract by the addresses of their
// operands, because the searches of a block combine the same few sets of workers. Neither an operand nor a result of
// these may therefore be modified until Reset.
type Arena struct {
	words   Set
	results []rememberedResult
}

type rememberedResult struct {
	key    operationKey
	result Set
}

type operationKey struct {
	x, y                   *Word
	xWordCount, yWordCount int
	isDifference           bool
}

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
func (a *Arena) Intersect(x, y Set) Set { return a.combine(x, y, false) }

// Subtract returns the members of x that y lacks.
func (a *Arena) Subtract(x, y Set) Set { return a.combine(x, y, true) }

func (a *Arena) combine(x, y Set, isDifference bool) Set {
	appendResult := func(words Set) Set {
		if isDifference {
			return AppendDifference(words, x, y)
		}
		return AppendIntersection(words, x, y)
	}
	if min(len(x), len(y)) < minRememberedWords || len(a.results) == maxRememberedResults {
		return a.Build(appendResult)
	}
	key := operationKey{&x[0], &y[0], len(x), len(y), isDifference}
	for index := range a.results {
		if remembered := &a.results[index]; remembered.key == key {
			return remembered.result
		}
	}
	result := a.Build(appendResult)
	a.results = append(a.results, rememberedResult{key, result})
	return result
}

// Reset invalidates all sets of the arena, and keeps their memory.
func (a *Arena) Reset() {
	clear(a.results)
	a.words, a.results = a.words[:0], a.results[:0]
}

// Trim is Reset for an arena that has grown large, and does nothing otherwise.
func (a *Arena) Trim() {
	if len(a.words) > maxTrimmedWords || len(a.results) == maxRememberedResults {
		a.Reset()
	}
}
