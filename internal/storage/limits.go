package storage

const (
	// MaxRecordBytes is the largest log record.
	MaxRecordBytes = 64 << 20
	// MaxMarkBytes is the largest value of a Mark. With its header it fits one 512-byte sector.
	MaxMarkBytes = 512 - markHeaderSize
	// JournalGenerationBytes is the size up to which a generation of a Journal fits its preallocated file.
	JournalGenerationBytes = 2 << 20

	// maxJournalFileBytes keeps the offsets of a Journal within 31 bits.
	maxJournalFileBytes = 1<<31 - 1<<20
	// diskJournalSlotBytes is the largest frame that a Journal copies, instead of syncing twice. memoryJournalSlotBytes
	// replaces it on a file system in memory.
	diskJournalSlotBytes   = 128 << 10
	memoryJournalSlotBytes = 1 << 10
	// diskSegmentBytes is the size past which Append starts a new segment.
	diskSegmentBytes = 64 << 20
	// diskPreallocationBytes is how far past the last record a segment is filled with zeros.
	diskPreallocationBytes = 256 << 10
	// memorySegmentBytes replaces diskSegmentBytes on a file system in memory, where every sync copies the whole file.
	memorySegmentBytes = 32 << 10
	// snapshotWritebackBytes is the interval at which a snapshot file starts writeback.
	snapshotWritebackBytes = 1 << 20
	// writebackMarginBytes at the end of a snapshot file are left out of writeback, so that it never blocks a write.
	writebackMarginBytes = 1 << 20
	// pageBytes is the unit of writeback.
	pageBytes = 4 << 10
)
