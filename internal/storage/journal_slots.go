package storage

import (
	"bytes"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// A journal file is two slots and then a segment. After a power loss, a segment alone cannot tell damage to its last
// record from a torn write. The slots therefore hold, in turn, a copy of each record's frame, which the record's own
// sync makes durable. For a record that is larger than a slot, they hold a sync marker, which takes a second sync.
const journalSlotCount = 2

func getJournalSlotBytes(fs vfs.FS) int {
	if !fs.IsOnDisk() {
		return memoryJournalSlotBytes
	}
	return diskJournalSlotBytes
}

// journalContent is the content of one journal file.
type journalContent struct {
	slots   [journalSlotCount][]byte
	segment []byte
	// repairOffset is the lowest offset at which segment has been repaired, or maxJournalFileBytes.
	repairOffset uint32
}

func splitJournalContent(content []byte, slotBytes int) journalContent {
	return journalContent{[...][]byte{content[:slotBytes], content[slotBytes : 2*slotBytes]}, content[2*slotBytes:], maxJournalFileBytes}
}

// generationScan describes the valid prefix of a generation, after the repairs from its slots.
type generationScan struct {
	segmentScan
	// rewriteOffset is the offset from which the records may differ from those on disk.
	rewriteOffset uint32
	// olderSlot is the index of the slot that the next write may replace.
	olderSlot int
}

// scanGeneration repairs c.segment from the slots, and passes its records of the generation with header to replay.
func (c *journalContent) scanGeneration(header segmentHeader, replay func([]byte) error) (generationScan, error) {
	var slotEnds [journalSlotCount]uint32
	var syncedOffset uint32
	for index, slot := range c.slots {
		copied, valid := header.decodeFrame(slot)
		if !valid {
			continue
		}
		// Each frame of a journal is written when all before it are synced, so its synced offset is its own offset.
		offset, size := int(copied.syncedOffset), frameHeaderSize+int(copied.recordSize)
		syncedOffset = max(syncedOffset, copied.syncedOffset)
		if size > len(slot) || offset < segmentHeaderSize || offset > len(c.segment) || computeChecksum(slot[frameHeaderSize:size]) != copied.recordChecksum {
			continue
		}
		slotEnds[index] = copied.syncedOffset + copied.recordSize
		if copied.recordSize > 0 && !bytes.HasPrefix(c.segment[offset:], slot[:size]) {
			c.segment = append(c.segment, slot[copy(c.segment[offset:], slot[:size]):size]...)
			c.repairOffset = min(c.repairOffset, copied.syncedOffset)
		}
	}
	segment, err := header.scanRecords(c.segment, func(_ Position, record []byte) error { return replay(record) })
	segment.syncedOffset = max(segment.syncedOffset, syncedOffset)
	scan := generationScan{segmentScan: segment, rewriteOffset: min(c.repairOffset, segment.syncedOffset)}
	if slotEnds[1] < slotEnds[0] {
		scan.olderSlot = 1
	}
	return scan, err
}

// writeSlot replaces the older slot of the current file with frame.
func (j *Journal) writeSlot(frame []byte) error {
	_, err := j.getCurrentFile().WriteAt(frame, int64(j.olderSlot*j.slotBytes))
	j.olderSlot = 1 - j.olderSlot
	return err
}

// syncMarker durably records, in a slot, that the current generation is synced to its end.
func (j *Journal) syncMarker() error {
	if err := j.writeSlot(j.header.appendFrame(j.buffer[:0], j.end, nil)); err != nil {
		return err
	}
	return j.syncThrough(j.end)
}
