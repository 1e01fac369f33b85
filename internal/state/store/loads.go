package store

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/prefetch"
	"github.com/quorate/quorate/internal/state/table"
)

// loadChunkSize is the number of words that a search for a low load can skip at once.
const loadChunkSize = 16

// workerLoads indexes what the scheduler compares, for the 64 workers of each bitmap word. It is derived.
type workerLoads struct {
	rows table.DenseArray[loadRow]
	// levels holds the result of GetLoadLevel for each word, and chunkLevels their minimum for each loadChunkSize words.
	// A search reads these, and only the rows that they do not rule out.
	levels, chunkLevels []uint16
	// releasingCount is the number of workers in the masks loadRow.releasing.
	releasingCount int
	// owner marks the rows that this version may write. It is 0 while the slices are shared with another version.
	owner uint64
	// free is large, and is read only once a worker lacks room. So it is brought up to date only then.
	free table.DenseArray[freeResources]
}

// loadRow describes the workers of one word.
type loadRow struct {
	owner       uint64
	schedulable uint64
	// releasing is the mask of the workers on which stopping tasks reserve CPU or memory.
	releasing uint64
	// stale is the mask of the workers whose entries in workerLoads.free are outdated.
	stale uint64
	// taskCounts holds the numbers of assigned tasks. It refers to inlinePlanes if that has room.
	taskCounts   bitmap.Planes
	inlinePlanes [5]uint64
}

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
	fork.owner, fork.rows, fork.free = 0, l.rows.Fork(), l.free.Fork()
	return fork
}

// editRow returns the writable row of the word with wordIndex.
func (l *workerLoads) editRow(wordIndex uint32) *loadRow {
	if l.owner == 0 {
		l.levels, l.chunkLevels, l.owner = slices.Clone(l.levels), slices.Clone(l.chunkLevels), table.NewOwner()
	}
	for len(l.levels) <= int(wordIndex) {
		l.levels = append(l.levels, slices.Repeat([]uint16{math.MaxUint16}, loadChunkSize)...)
		l.chunkLevels = append(l.chunkLevels, math.MaxUint16)
	}
	row := l.rows.Get(wordIndex)
	if row == nil || row.owner != l.owner {
		row = new(*cmp.Or(row, &loadRow{}))
		row.owner, row.taskCounts = l.owner, append(row.inlinePlanes[:0], row.taskCounts...)
		l.rows.Set(wordIndex, row)
	}
	return row
}

// updateLevel follows each write to the task counts or the schedulable workers in row, which has wordIndex.
func (l *workerLoads) updateLevel(wordIndex uint32, row *loadRow) {
	level := uint16(math.MaxUint16)
	if row.schedulable != 0 {
		lowest, _ := row.taskCounts.SelectExtreme(row.schedulable, false)
		level = uint16(min(lowest, math.MaxUint16))
	}
	if level != l.levels[wordIndex] {
		l.levels[wordIndex] = level
		l.chunkLevels[wordIndex/loadChunkSize] = slices.Min(l.levels[wordIndex-wordIndex%loadChunkSize:][:loadChunkSize])
	}
}

// PublishLoad records a worker's task count, and that its free resources have changed.
func (l *workerLoads) PublishLoad(w *Worker) {
	row, position := l.editRow(w.Index/bitmap.WordSize), w.Index%bitmap.WordSize
	for len(row.taskCounts) < bits.Len32(w.AssignedCount) {
		row.taskCounts = append(row.taskCounts, 0)
	}
	row.taskCounts.Set(position, w.AssignedCount)
	row.stale |= 1 << position
	l.updateLevel(w.Index/bitmap.WordSize, row)
}

// toggleSchedulable records that the worker with index has become schedulable, or has ceased to be.
func (l *workerLoads) toggleSchedulable(index uint32) {
	row := l.editRow(index / bitmap.WordSize)
	row.schedulable ^= 1 << (index % bitmap.WordSize)
	l.updateLevel(index/bitmap.WordSize, row)
}

// setReleasing records whether stopping tasks reserve CPU or memory on the worker with index.
func (l *workerLoads) setReleasing(index uint32, isReleasing bool) {
	if l.IsReleasing(index) != isReleasing {
		l.editRow(index / bitmap.WordSize).releasing ^= 1 << (index % bitmap.WordSize)
		l.releasingCount += 2*CountIf(isReleasing) - 1
	}
}

// IsReleasing reports whether stopping tasks reserve CPU or memory on the existing worker with index.
func (l *workerLoads) IsReleasing(index uint32) bool {
	return l.rows.Get(index/bitmap.WordSize).releasing>>(index%bitmap.WordSize)&1 != 0
}

// HasReleasingWorkers reports whether IsReleasing holds for any worker.
func (l *workerLoads) HasReleasingWorkers() bool { return l.releasingCount > 0 }

// AppendReleasingWorkers appends to output the words of the workers for which IsReleasing holds.
func (l *workerLoads) AppendReleasingWorkers(output bitmap.Set) bitmap.Set {
	for wordIndex, row := range l.rows.Ascend(0) {
		if row.releasing != 0 {
			output = append(output, bitmap.Word{Index: wordIndex, Bits: row.releasing})
		}
	}
	return output
}

// GetTaskCounts returns the numbers of assigned tasks of the workers in the bitmap word with wordIndex.
func (l *workerLoads) GetTaskCounts(wordIndex uint32) bitmap.Planes {
	return l.rows.Get(wordIndex).taskCounts
}

// PrefetchTaskCounts prepares GetTaskCounts.
func (l *workerLoads) PrefetchTaskCounts(wordIndex uint32) { prefetch.Object(l.rows.Get(wordIndex)) }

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
	indexed, stale := loads.free.Get(wordIndex), bitmap.Word{Index: wordIndex, Bits: loads.rows.Get(wordIndex).stale}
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
		if loads.rows.Get(word.Index).stale != 0 {
			loads.free.Set(word.Index, st.getFreeResources(word.Index))
			loads.editRow(word.Index).stale = 0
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
