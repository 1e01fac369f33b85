package gctuning

import "testing"

func TestGCPercentFallsAsTheHeapGrows(t *testing.T) {
	for liveMiB, expected := range map[uint64]int{0: 300, 10: 300, 32: 300, 56: 200, 80: 125, 112: 100, 4096: 100} {
		if percent := computeGCPercent(liveMiB << 20); percent != expected {
			t.Errorf("a live heap of %d MiB gives GOGC=%d, expected %d", liveMiB, percent, expected)
		}
	}
}
