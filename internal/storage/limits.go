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
	// replaces it on vfs.MemFS.
	diskJournalSlotBytes   = 128 << 10
	memoryJournalSlotBytes = 1 << 10
	// diskSegmentBytes is the size past which Append starts a new segment.
	diskSegmentBytes = 64 << 20
	// diskPreallocationBytes is how far past the last record a segment is filled with zeros.
	diskPreallocationBytes = 256 << 10
	// memorySegmentBytes replaces diskSegmentBytes on vfs.MemFS, where every sync copies the whole file.
	memorySegmentBytes = 32 << 10
	// snapshotWritebackBytes is the interval at which a snapshot file starts writeback.
	snapshotWritebackBytes = 1 << 20
)
