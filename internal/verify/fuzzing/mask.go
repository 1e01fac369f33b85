// Package fuzzing lets a fuzz target mutate a fixture that holds random keys. Each process of the fuzzer builds its
// own fixture, so the corpus holds differences from it instead of copies.
package fuzzing

import (
	"crypto/subtle"
	"slices"
)

// NewMask returns the mask that leaves fixture unchanged.
func NewMask(fixture []byte) []byte { return make([]byte, len(fixture)) }

// ApplyMask returns fixture, truncated or padded with zeros to the length of mask, XOR mask.
func ApplyMask(fixture, mask []byte) []byte {
	mutated := slices.Clone(mask)
	subtle.XORBytes(mutated, mask, fixture)
	return mutated
}
