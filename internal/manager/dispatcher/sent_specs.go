package dispatcher

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/quorate/quorate/certificate"
)

// specSet holds the sorted hashes of the specs that a worker keeps for a stream: those that the stream has carried, and
// that each assignment update since has referred to.
type specSet []certificate.Hash

// findHash returns the index of hash, and whether s has it. It runs for each task of each update, and takes a third of
// the time of slices.BinarySearchFunc, because it compares integers without a call.
func (s specSet) findHash(hash *certificate.Hash) (index int, found bool) {
	prefix := binary.BigEndian.Uint64(hash[:])
	for count := len(s); count > 1; count -= count / 2 {
		middle := index + count/2
		if binary.BigEndian.Uint64(s[middle][:]) < prefix {
			index = middle
		}
	}
	for ; index < len(s) && binary.BigEndian.Uint64(s[index][:]) <= prefix; index++ {
		if s[index] == *hash {
			return index, true
		}
	}
	return 0, false
}

// applyAssignment changes s as an update with tasks does, and returns the sorted hashes of the specs that the update
// must carry. The tasks up to lastStartedTaskID need none. Afterwards s is not nil.
func (s *specSet) applyAssignment(tasks iter.Seq2[uint64, *certificate.Hash], lastStartedTaskID uint64) (unsent []certificate.Hash) {
	previous := *s
	isReferenced := append(make([]bool, 0, typicalWorkerTasks), make([]bool, len(previous))...)
	for taskID, hash := range tasks {
		if index, found := previous.findHash(hash); found {
			isReferenced[index] = true
		} else if taskID > lastStartedTaskID {
			unsent = append(unsent, *hash)
		}
	}
	slices.SortFunc(unsent, compareHashes)
	unsent = slices.Compact(unsent)

	kept := previous[:0]
	for index := range previous {
		if isReferenced[index] {
			kept = append(kept, previous[index])
		}
	}
	*s = mergeHashes(kept, unsent)
	return unsent
}

// mergeHashes inserts added into kept, in place. Both are sorted, and the result is not nil.
func mergeHashes(kept specSet, added []certificate.Hash) specSet {
	if kept == nil {
		return append(specSet{}, added...)
	}
	merged := slices.Grow(kept, len(added))[:len(kept)+len(added)]
	for end := len(kept); len(added) > 0; added = added[:len(added)-1] {
		last := added[len(added)-1]
		position, _ := slices.BinarySearchFunc(merged[:end], last, compareHashes)
		copy(merged[position+len(added):], merged[position:end])
		merged[position+len(added)-1], end = last, position
	}
	return merged
}

func compareHashes(left, right certificate.Hash) int { return bytes.Compare(left[:], right[:]) }
