package store

import (
	"math"
	"math/bits"
	"slices"

	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/table"
)

// workerLoads indexes what the scheduler compares, for the 64 workers of each bitmap word. It is derived.
//
// A block changes the loads of scattered workers, and every search reads all of them. So they are one flat array, which
// a version copies as a whole.
type workerLoads struct {
	// rows holds a loadRow of rowSize numbers for each word.
	rows    []uint64
	rowSize int
	// levels holds the result of GetLoadLevel for each word, and chunkLevels their minimum for each loadChunkSize words.
	levels, chunkLevels []uint16
	// releasingCount is the number of workers in the masks fieldReleasing.
	releasingCount int
	// isOwned is false while the slices are shared with another version.
	isOwned bool
	// free is large, and is read only once a worker lacks room. So it is brought up to date only then.
	free table.DenseArray[freeResources]
}

// loadChunkSize is the number of words that a search for a low load can skip at once.
const loadChunkSize = 16

// loadRow is the fields below, followed by the planes of the workers' numbers of assigned tasks.
type loadRow []uint64

const (
	fieldSchedulable = iota
	// fieldReleasing is the mask of the workers on which stopping tasks reserve CPU or memory.
	fieldReleasing
	// fieldStale is the mask of the workers whose entries in workerLoads.free are outdated.
	fieldStale
	fieldCount
)

// freeResources is an immutable copy of Worker.Free for the workers of one word.
type freeResources struct {
	// maximum has the highest amounts, which in a full fleet rule out most words.
	maximum              Resources
	cpuMillis, memoryMiB resourcePlanes
}

// resourcePlanes holds the amounts of one resource in bit-sliced form.
type resourcePlanes struct {
	// planeCount is at least the number of planes that are not zero.
	planeCount int
	planes     [32]uint64
}

func (r *resourcePlanes) getPlanes() bitmap.Planes { return r.planes[:r.planeCount] }

func (r *resourcePlanes) setAmount(position, amount uint32) {
	r.planeCount = max(r.planeCount, bits.Len32(amount))
	r.getPlanes().Set(position, amount)
}

func (l *workerLoads) fork() workerLoads {
	fork := *l
	fork.isOwned, fork.free = false, l.free.Fork()
	return fork
}

func (l *workerLoads) getRow(wordIndex uint32) loadRow {
	return l.rows[int(wordIndex)*l.rowSize:][:l.rowSize]
}

// editRow returns the writable row of a word, with at least planeCount planes.
func (l *workerLoads) editRow(wordIndex uint32, planeCount int) loadRow {
	if rowSize := fieldCount + planeCount; rowSize > l.rowSize {
		var widened []uint64
		for row := range slices.Chunk(l.rows, max(l.rowSize, 1)) {
			widened = append(append(widened, row...), make([]uint64, rowSize-l.rowSize)...)
		}
		l.rows, l.rowSize = widened, rowSize
	} else if !l.isOwned {
		l.rows = slices.Clone(l.rows)
	}
	if !l.isOwned {
		l.levels, l.chunkLevels, l.isOwned = slices.Clone(l.levels), slices.Clone(l.chunkLevels), true
	}
	if missingCount := int(wordIndex+1)*l.rowSize - len(l.rows); missingCount > 0 {
		l.rows = append(l.rows, make([]uint64, missingCount)...)
	}
	for len(l.levels) <= int(wordIndex) {
		l.levels = append(l.levels, slices.Repeat([]uint16{math.MaxUint16}, loadChunkSize)...)
		l.chunkLevels = append(l.chunkLevels, math.MaxUint16)
	}
	return l.getRow(wordIndex)
}

// updateLevel follows each write to the task counts or the schedulable workers of the word with wordIndex.
func (l *workerLoads) updateLevel(wordIndex uint32) {
	row, level := l.getRow(wordIndex), uint16(math.MaxUint16)
	if row[fieldSchedulable] != 0 {
		lowest, _ := bitmap.Planes(row[fieldCount:]).SelectExtreme(row[fieldSchedulable], false)
		level = uint16(min(lowest, math.MaxUint16))
	}
	if level != l.levels[wordIndex] {
		l.levels[wordIndex] = level
		l.chunkLevels[wordIndex/loadChunkSize] = slices.Min(l.levels[wordIndex-wordIndex%loadChunkSize:][:loadChunkSize])
	}
}

// PublishLoad records a worker's task count, and that its free resources have changed.
func (l *workerLoads) PublishLoad(w *Worker) {
	row, position := l.editRow(w.Index/bitmap.WordSize, bits.Len32(w.AssignedCount)), w.Index%bitmap.WordSize
	bitmap.Planes(row[fieldCount:]).Set(position, w.AssignedCount)
	row[fieldStale] |= 1 << position
	l.updateLevel(w.Index / bitmap.WordSize)
}

// toggleSchedulable records that the worker with index has become schedulable, or has ceased to be.
func (l *workerLoads) toggleSchedulable(index uint32) {
	row := l.editRow(index/bitmap.WordSize, 0)
	row[fieldSchedulable] ^= 1 << (index % bitmap.WordSize)
	l.updateLevel(index / bitmap.WordSize)
}

// setReleasing records whether stopping tasks reserve CPU or memory on the worker with index.
func (l *workerLoads) setReleasing(index uint32, isReleasing bool) {
	if l.IsReleasing(index) != isReleasing {
		l.editRow(index/bitmap.WordSize, 0)[fieldReleasing] ^= 1 << (index % bitmap.WordSize)
		l.releasingCount += 2*CountIf(isReleasing) - 1
	}
}

// IsReleasing reports whether stopping tasks reserve CPU or memory on the existing worker with index.
func (l *workerLoads) IsReleasing(index uint32) bool {
	return l.getRow(index / bitmap.WordSize)[fieldReleasing]>>(index%bitmap.WordSize)&1 != 0
}

// HasReleasingWorkers reports whether IsReleasing holds for any worker.
func (l *workerLoads) HasReleasingWorkers() bool { return l.releasingCount > 0 }

// AppendReleasingWorkers appends to output the words of the workers for which IsReleasing holds.
func (l *workerLoads) AppendReleasingWorkers(output bitmap.Set) bitmap.Set {
	for wordIndex := range uint32(len(l.rows) / max(l.rowSize, 1)) {
		if mask := l.getRow(wordIndex)[fieldReleasing]; mask != 0 {
			output = append(output, bitmap.Word{Index: wordIndex, Bits: mask})
		}
	}
	return output
}

// GetTaskCounts returns the numbers of assigned tasks of the workers in the bitmap word with wordIndex.
func (l *workerLoads) GetTaskCounts(wordIndex uint32) bitmap.Planes {
	return bitmap.Planes(l.getRow(wordIndex)[fieldCount:])
}

// GetLoadLevel returns the lowest number of assigned tasks of a schedulable worker in the word with wordIndex.
func (l *workerLoads) GetLoadLevel(wordIndex uint32) uint32 {
	return uint32(l.levels[wordIndex])
}

// SeekLoadLevel returns the lowest index from wordIndex on of a word whose GetLoadLevel is below limit. If there is none,
// it returns an index above all words.
func (l *workerLoads) SeekLoadLevel(wordIndex, limit uint32) uint32 {
	for int(wordIndex) < len(l.levels) {
		end := (wordIndex/loadChunkSize + 1) * loadChunkSize
		if uint32(l.chunkLevels[wordIndex/loadChunkSize]) < limit {
			for offset, level := range l.levels[wordIndex:end] {
				if uint32(level) < limit {
					return wordIndex + uint32(offset)
				}
			}
		}
		wordIndex = end
	}
	return wordIndex
}

// getFreeResources returns the current free resources of the workers in a word.
func (st *Store) getFreeResources(wordIndex uint32) *freeResources {
	loads := &st.WorkerSets.workerLoads
	indexed, stale := loads.free.Get(wordIndex), bitmap.Word{Index: wordIndex, Bits: loads.getRow(wordIndex)[fieldStale]}
	if stale.Bits == 0 {
		return indexed
	}
	free := &freeResources{}
	if indexed != nil {
		*free = *indexed
	}
	for ; stale.Bits != 0; stale.Bits &= stale.Bits - 1 {
		if w := st.Workers.Get(stale.First()); w != nil {
			free.cpuMillis.setAmount(w.Index%bitmap.WordSize, w.Free.CPUMillis)
			free.memoryMiB.setAmount(w.Index%bitmap.WordSize, w.Free.MemoryMiB)
		}
	}
	free.maximum.CPUMillis, _ = free.cpuMillis.getPlanes().SelectExtreme(math.MaxUint64, true)
	free.maximum.MemoryMiB, _ = free.memoryMiB.getPlanes().SelectExtreme(math.MaxUint64, true)
	return free
}

// IndexFreeResources makes later calls of FilterByResources for these workers cheap. It writes the store.
func (st *Store) IndexFreeResources(workers bitmap.Set) {
	loads := &st.WorkerSets.workerLoads
	for _, word := range workers {
		if loads.getRow(word.Index)[fieldStale] != 0 {
			loads.free.Set(word.Index, st.getFreeResources(word.Index))
			loads.editRow(word.Index, 0)[fieldStale] = 0
		}
	}
}

// FilterByResources clears, in place, the workers that lack the CPU or the memory of demand.
func (st *Store) FilterByResources(workers bitmap.Set, demand Resources) {
	for index, word := range workers {
		free := st.getFreeResources(word.Index)
		if free.maximum.CPUMillis < demand.CPUMillis || free.maximum.MemoryMiB < demand.MemoryMiB {
			workers[index].Bits = 0
			continue
		}
		fitting := free.cpuMillis.getPlanes().SelectAtLeast(word.Bits, demand.CPUMillis)
		if fitting != 0 {
			fitting = free.memoryMiB.getPlanes().SelectAtLeast(fitting, demand.MemoryMiB)
		}
		workers[index].Bits = fitting
	}
}
