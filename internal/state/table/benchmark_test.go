package table

import (
	"math/rand/v2"
	"testing"
)

const benchmarkEntryCount = 20_000

// BenchmarkForkAndSet measures what a block pays for its first write to a collection.
func BenchmarkForkAndSet(b *testing.B) {
	var array Array[int]
	var entries Map[uint32, *int]
	value, random := new(int), rand.New(rand.NewPCG(1, 1))
	for index := range uint32(benchmarkEntryCount) {
		array.Set(index, value)
		entries.Set(index, value)
	}
	b.Run("Array", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			array = array.Fork()
			array.Set(random.Uint32N(benchmarkEntryCount), value)
		}
	})
	b.Run("Map", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			entries = entries.Fork()
			entries.Set(random.Uint32N(benchmarkEntryCount), value)
		}
	})
}
