package gctuning

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks the kernel to back the next hugePageHeapBytes of the heap with transparent huge pages. Execution
// and marking follow pointers across the whole heap, and with 4 KiB pages most of those loads also miss the TLB.
//
// The runtime offers no such setting, and maps its heap as that grows. So this grows the heap by untouched
// allocations, advises their range and frees them. The runtime keeps the mapping, and fills it from its lowest address.
func adviseHugePages() {
	// The runtime would abort where this fails: under a limit on the address space or on committed memory.
	probe, err := unix.Mmap(-1, 0, 2*hugePageHeapBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	// The runtime clears, and so touches, all of an allocation that overlaps used memory. Chunks limit that to a few MiB.
	chunks := make([][]byte, hugePageHeapBytes/hugePageChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugePageChunkBytes)
		// A kernel without huge pages rejects the advice.
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE)
	}
	clear(chunks)
	debug.FreeOSMemory()
}
