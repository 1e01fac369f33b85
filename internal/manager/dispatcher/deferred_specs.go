package dispatcher

import (
	"cmp"
	"iter"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A small command can give a worker tasks with 12 MiB of specs. In one message, they would delay the tasks of all other
// operators on that worker by seconds. So a push carries a bounded part of the specs, and the others follow.

type unsentSpec struct {
	hash    certificate.Hash
	encoded []byte
}

func exceedsOnePush(specs [][]byte) bool {
	byteCount := 0
	for _, encoded := range specs {
		byteCount += len(encoded)
	}
	return byteCount > maxOldestSpecBytes+maxSmallestSpecBytes
}

// deferSpecs moves specs, whose sorted hashes are hashes, from sentSpecs to deferredSpecs. tasks is the assignment.
func (w *workerStream) deferSpecs(tasks iter.Seq2[uint64, *certificate.Hash], hashes specSet, specs [][]byte) {
	isDeferred := make([]bool, len(hashes))
	for _, hash := range tasks {
		index, found := hashes.findHash(hash)
		if found && !isDeferred[index] {
			isDeferred[index] = true
			w.deferredSpecs = append(w.deferredSpecs, unsentSpec{*hash, specs[index]})
		}
	}
	w.sentSpecs = slices.DeleteFunc(w.sentSpecs, func(hash certificate.Hash) bool {
		_, found := hashes.findHash(&hash)
		return found
	})
}

// takeDeferredSpecs returns the specs of the next message, and moves them to sentSpecs. It takes the smallest ones so that
// they do not wait for large ones, and the oldest ones so that no later spec can starve them.
func (w *workerStream) takeDeferredSpecs() (specs [][]byte) {
	isTaken := map[certificate.Hash]bool{}
	var takenHashes []certificate.Hash
	takeSpecs := func(candidates []unsentSpec, remainingBytes int) {
		for _, candidate := range candidates {
			if isTaken[candidate.hash] {
				continue
			}
			remainingBytes -= len(candidate.encoded)
			if remainingBytes < 0 && len(specs) > 0 {
				return
			}
			isTaken[candidate.hash] = true
			takenHashes, specs = append(takenHashes, candidate.hash), append(specs, candidate.encoded)
		}
	}
	compareSizes := func(left, right unsentSpec) int { return cmp.Compare(len(left.encoded), len(right.encoded)) }
	takeSpecs(w.deferredSpecs, maxOldestSpecBytes)
	takeSpecs(slices.SortedStableFunc(slices.Values(w.deferredSpecs), compareSizes), maxSmallestSpecBytes)

	w.deferredSpecs = slices.DeleteFunc(w.deferredSpecs, func(deferred unsentSpec) bool { return isTaken[deferred.hash] })
	slices.SortFunc(takenHashes, compareHashes)
	w.sentSpecs = mergeHashes(w.sentSpecs, takenHashes)
	return specs
}

// pushDeferredSpecs sends the next deferred specs, unless the worker has started their tasks with the specs of another
// manager. The caller holds sendMutex.
func (d *Dispatcher) pushDeferredSpecs(kind pacer.Kind, worker *workerStream) (isSent bool) {
	if len(worker.deferredSpecs) == 0 || worker.startedChangeCounter >= worker.sentChangeCounter {
		worker.deferredSpecs = nil
		return false
	}
	response := &workerpb.WorkerResponse{DeferredSpecs: worker.takeDeferredSpecs()}
	size := response.SizeVT()
	d.chargeResponse(worker, size)
	d.sendPacedResponse(kind, worker, response, size)
	return true
}
