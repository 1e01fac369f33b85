package history

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// BuildFilter returns the blocked Bloom filter of the keys in a verified, encoded segment. All bits of a key are in one
// block, so that a lookup is one small read. A key that an attacker has made collide costs only a scan.
func BuildFilter(encoded []byte) []byte {
	filter := make([]byte, FilterBlockCount*FilterBlockBytes)
	var keys []Key
	for record := range splitRecords(encoded[segmentHeaderBytes:]) {
		var event api.Event
		// The state machine has encoded the event.
		_ = event.UnmarshalVT(record)
		keys = appendKeys(keys[:0], &event)
		for _, key := range keys {
			blockIndex, bits := key.locateBits()
			for _, bit := range bits {
				filter[blockIndex*FilterBlockBytes+bit/8] |= 1 << (bit % 8)
			}
		}
	}
	return filter
}

// locateBits derives the key's block and its bits in that block from FNV-1a and SplitMix64.
func (k Key) locateBits() (blockIndex int, bits [filterProbeCount]int) {
	const fnvOffset, fnvPrime = 0xcbf29ce484222325, 0x100000001b3
	state := (fnvOffset ^ uint64(k.kind)) * fnvPrime
	for index := range len(k.value) {
		state = (state ^ uint64(k.value[index])) * fnvPrime
	}
	drawBelow := func(bound uint64) int {
		state += 0x9e3779b97f4a7c15
		mixed := (state ^ state>>30) * 0xbf58476d1ce4e5b9
		mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
		return int((mixed ^ mixed>>31) % bound)
	}
	blockIndex = drawBelow(FilterBlockCount)
	for probe := range bits {
		bits[probe] = drawBelow(8 * FilterBlockBytes)
	}
	return blockIndex, bits
}

// mayContainKeys reports whether the filter of the segment of record has all keys.
func mayContainKeys(archive Archive, record *statepb.SegmentRecord, keys []Key) (bool, error) {
	for _, key := range keys {
		blockIndex, bits := key.locateBits()
		block, err := archive.ReadFilterBlock(record, blockIndex)
		if err != nil {
			return false, err
		}
		for _, bit := range bits {
			if block[bit/8]&(1<<(bit%8)) == 0 {
				return false, nil
			}
		}
	}
	return true, nil
}
