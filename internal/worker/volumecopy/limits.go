package volumecopy

import "time"

const (
	// blockBytes is the unit in which files are compared. The index takes 32 bytes for each block, which is 0.1% of the data.
	blockBytes = 32 << 10
	// pageBytes is the unit in which the holes of a sparse file are preserved.
	pageBytes = 4 << 10
	// maxSmallFileBlocks is the number of blocks up to which a file travels as one entry.
	maxSmallFileBlocks = 16
	// blocksPerJob and namesPerJob divide large files and directories among goroutines.
	blocksPerJob = 256
	namesPerJob  = 512
	// maxGoroutines bounds the parallel jobs of one transfer, on either side.
	maxGoroutines = 16
	// maxQueuedSyncs is the number of changed inodes that one goroutine of the target syncs together.
	maxQueuedSyncs = 256

	// A frame is sent once its data or its header has the smaller of these sizes, and is refused above the larger.
	flushDataBytes   = 512 << 10
	maxDataBytes     = flushDataBytes + maxSmallFileBlocks*blockBytes
	flushHeaderBytes = 64 << 10
	maxHeaderBytes   = 1 << 20
	// maxAttributeBytes bounds the extended attributes of one inode, so that its entry fits in a header.
	maxAttributeBytes = 512 << 10
	// maxPathBytes is the longest path that a system call accepts.
	maxPathBytes = 4095
	// indexBytesPerEntry is about what the index takes for an entry, besides its name and its blocks. A manifest may take
	// manifestSlackBytes more than twice the index of the source, which may have shrunk since an earlier connection.
	indexBytesPerEntry = 200
	manifestSlackBytes = 256 << 20
	// The index of one directory may take the machine's memory divided by indexMemoryDivisor.
	indexMemoryDivisor = 8

	// timestampMargin exceeds the granularity of the change times of every file system in hasReliableTimestamps.
	timestampMargin = 2 * time.Second
)
