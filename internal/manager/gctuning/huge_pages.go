package gctuning

import (
	"context"
	"reflect"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/async/wait"
)

// adviseHugePages asks the kernel to back the next hugePageHeapBytes of the heap with transparent huge pages. Execution
// and marking follow pointers across the whole heap, and with 4 KiB pages most of those loads also miss the TLB.
//
// The runtime offers no such setting, and maps its heap as that grows. So this grows the heap by untouched
// allocations, advises their range and frees them. The runtime keeps the mapping, and fills it from its lowest address.
// It returns the addresses of the advised chunks.
func adviseHugePages() (addresses []uintptr) {
	// The runtime would abort where this fails: under a limit on the address space or on committed memory.
	if !canMapMemory(2 * hugePageHeapBytes) {
		return nil
	}
	// The runtime clears, and so touches, all of an allocation that overlaps used memory. Chunks limit that to a few MiB.
	chunks := make([][]byte, hugePageHeapBytes/hugePageChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugePageChunkBytes)
		// A kernel without huge pages rejects the advice.
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE)
		addresses = append(addresses, reflect.ValueOf(chunks[index]).Pointer())
	}
	clear(chunks)
	debug.FreeOSMemory()
	slices.Sort(addresses)
	return addresses
}

func canMapMemory(byteCount uint64) bool {
	for range byteCount / probeBytes {
		probe, err := unix.Mmap(-1, 0, probeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			return false
		}
		// Unmapping a whole mapping cannot fail.
		defer func() { _ = unix.Munmap(probe) }()
	}
	return true
}

// computePopulatedBytes returns the size of the heap to populate. After a collection that finds a much larger live heap,
// the runtime's goal still results from the GOGC of the smaller one, until runTuningLoop lowers that.
func computePopulatedBytes(heap heapSample, history *heapHistory) uint64 {
	history.record(heap)
	goalBytes := min(heap.goalBytes, heap.liveBytes+history.computeHeadroomBytes())
	return max(goalBytes*populatedGoalPercent/100, subtractOrZero(goalBytes, maxUnpopulatedBytes))
}

// populateHeap has the kernel back the chunks at addresses before the heap reaches them, up to a size that it reaches
// before the next collection. In a virtual machine, the first touch of a page faults in the host as well. That would otherwise happen on
// the one goroutine that loads the snapshot or executes blocks, while the heap grows (journal/manager-heap.md).
func populateHeap(ctx context.Context, addresses []uintptr) {
	var populators errgroup.Group
	populators.SetLimit(maxPopulators)
	var history heapHistory
	startedAt := time.Now()
	for index := 0; index < len(addresses) && ctx.Err() == nil; {
		if uint64(index+1)*hugePageChunkBytes > computePopulatedBytes(readHeap(), &history) {
			_ = wait.Sleep(ctx, min(max(time.Since(startedAt)/100, minPopulateInterval), gcTuningInterval))
			continue
		}
		address := addresses[index]
		index++
		populators.Go(func() error {
			// The advice changes no content. A kernel before 5.14 rejects it.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageChunkBytes, unix.MADV_POPULATE_WRITE)
			return nil
		})
	}
}
