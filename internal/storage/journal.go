package storage

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// Journal is a short sequence of records, each of which is durable when its write returns. It is not safe for
// concurrent use. After one failed write or sync, every later one fails.
//
// It alternates between two preallocated files (see journal_slots.go), and overwrites them in place. A write
// therefore changes no file system metadata, also if it starts a generation. Generation g is in file g mod 2, with g as
// its segment number and a salt that is one more than that of generation g-1.
type Journal struct {
	path    string
	lock    io.Closer
	files   [2]journalFile
	header  segmentHeader
	end     uint32
	buffer  []byte
	failure error
	// olderSlot is the index of the slot that the next write replaces.
	slotBytes, olderSlot int
}

type journalFile struct {
	vfs.File
	// size is that of the segment.
	size int64
}

// ListJournalFiles returns the paths of the two files of the journal at path.
func ListJournalFiles(path string) [2]string { return [2]string{path + ".0", path + ".1"} }

// ResetJournal replaces any journal at path with one that holds record. A crash leaves the old journal, the new one,
// or one that OpenJournal reports as empty or damaged.
func ResetJournal(fs vfs.FS, path string, record []byte) (*Journal, error) {
	return lockJournal(fs, path, func(journal *Journal) error {
		paths, header := ListJournalFiles(path), segmentHeader{number: 2}
		rand.Read(header.salt[:])
		if err := RemoveFile(fs, paths[0]); err != nil {
			return err
		}
		zeros := make([]byte, getMinJournalFileBytes(fs))
		if err := WriteFile(fs, paths[1], zeros); err != nil {
			return err
		}
		content := append(make([]byte, journalSlotCount*journal.slotBytes), header.encode()...)
		content = header.appendFrame(content, segmentHeaderSize, record)
		if err := WriteFile(fs, paths[0], append(content, zeros[min(len(content), len(zeros)):]...)); err != nil {
			return err
		}
		return journal.recoverFiles(fs, func([]byte) error { return nil })
	})
}

// OpenJournal passes to replay what is left of the previous generation, and then all records of the current one.
// replay may keep a record. The error matches ErrEmpty if there is no journal, and ErrDamaged if a synced record of
// the current generation is unreadable.
func OpenJournal(fs vfs.FS, path string, replay func(record []byte) error) (*Journal, error) {
	return lockJournal(fs, path, func(journal *Journal) error { return journal.recoverFiles(fs, replay) })
}

func lockJournal(fs vfs.FS, path string, initialize func(*Journal) error) (*Journal, error) {
	lock, err := fs.Lock(path + ".lock")
	if err != nil {
		return nil, fmt.Errorf("lock journal %s, which another process may be using: %w", path, err)
	}
	journal := &Journal{path: path, lock: lock, slotBytes: getJournalSlotBytes(fs)}
	if err := initialize(journal); err != nil {
		return nil, errors.Join(fmt.Errorf("journal %s: %w", path, err), journal.Close())
	}
	return journal, nil
}

func getMinJournalFileBytes(fs vfs.FS) int {
	if !fs.IsOnDisk() {
		return journalSlotCount*memoryJournalSlotBytes + segmentHeaderSize
	}
	return journalSlotCount*diskJournalSlotBytes + JournalGenerationBytes + diskPreallocationBytes
}

// Append adds record, which must not be empty, to the current generation.
func (j *Journal) Append(record []byte) error {
	return j.runWrite(func() error { return j.writeRecord(j.end, j.buffer[:0], record) })
}

// Rotate starts a generation with record, and destroys the generation before the current one.
func (j *Journal) Rotate(record []byte) error {
	return j.runWrite(func() error {
		previous, previousFile, previousEnd := j.header, j.getCurrentFile(), j.end
		j.header, j.end = previous.deriveGeneration(previous.number+1), segmentHeaderSize
		if err := j.writeRecord(0, append(j.buffer[:0], j.header.encode()...), record); err != nil {
			return err
		}
		// With this marker, the previous generation counts as damaged if it is ever the newest one again.
		return j.writeSegment(previousFile, previous.appendFrame(j.buffer[:0], math.MaxUint32, nil), previousEnd)
	})
}

// Size returns the bytes of the current generation.
func (j *Journal) Size() int { return int(j.end) }

// Close releases the files and the lock. It may be called repeatedly.
func (j *Journal) Close() error {
	if j.lock == nil {
		return nil
	}
	var err error
	for _, file := range j.files {
		if file.File != nil {
			err = errors.Join(err, file.Close())
		}
	}
	err = errors.Join(err, j.lock.Close())
	j.lock, j.failure = nil, os.ErrClosed
	return err
}

func (j *Journal) runWrite(write func() error) error {
	if j.failure == nil {
		if err := write(); err != nil {
			j.failure = fmt.Errorf("journal %s: %w", j.path, err)
		}
	}
	return j.failure
}

func (j *Journal) getCurrentFile() *journalFile { return &j.files[j.header.number%2] }

func (j *Journal) writeSegment(file *journalFile, data []byte, offset uint32) error {
	_, err := file.WriteAt(data, int64(journalSlotCount*j.slotBytes)+int64(offset))
	return err
}

// writeRecord writes prefix and the frame of record at offset, and syncs them.
func (j *Journal) writeRecord(offset uint32, prefix, record []byte) error {
	if limit := maxJournalFileBytes - int(j.end); len(record) == 0 || len(record) > limit {
		return fmt.Errorf("record has %d bytes, expected 1 to %d", len(record), limit)
	}
	j.buffer = j.header.appendFrame(prefix, j.end, record)
	file, frame, end := j.getCurrentFile(), j.buffer[len(prefix):], offset+uint32(len(j.buffer))
	if int64(end)+frameHeaderSize > file.size && file.IsOnDisk() {
		j.buffer, file.size = append(j.buffer, preallocationZeros[:]...), int64(end)+diskPreallocationBytes
	}
	err, isCopied := j.writeSegment(file, j.buffer, offset), len(frame) <= j.slotBytes
	if err == nil && isCopied {
		err = j.writeSlot(frame)
	}
	if err == nil {
		err = j.syncThrough(end)
	}
	if err == nil && !isCopied {
		err = j.syncMarker()
	}
	return err
}

// syncThrough syncs the current file, whose records end at end, and leaves a sync marker there.
func (j *Journal) syncThrough(end uint32) error {
	if err := j.getCurrentFile().SyncData(); err != nil {
		return err
	}
	j.end = end
	return j.writeSegment(j.getCurrentFile(), j.header.appendFrame(j.buffer[:0], end, nil), end)
}

func (h *segmentHeader) deriveGeneration(number uint64) segmentHeader {
	derived := segmentHeader{number: number}
	binary.LittleEndian.PutUint64(derived.salt[:], binary.LittleEndian.Uint64(h.salt[:])+number-h.number)
	return derived
}

// readFiles opens both files, and returns their contents.
func (j *Journal) readFiles(fs vfs.FS) (contents [2]journalContent, err error) {
	var rawContents [2][]byte
	missingCount := 0
	for index, path := range ListJournalFiles(j.path) {
		if rawContents[index], err = ReadFile(fs, path); errors.Is(err, os.ErrNotExist) {
			missingCount++
		} else if err != nil {
			return contents, err
		}
	}
	if missingCount == len(contents) {
		return contents, ErrEmpty
	}
	for index, path := range ListJournalFiles(j.path) {
		if size := len(rawContents[index]); size < getMinJournalFileBytes(fs) {
			return contents, fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrDamaged, path, size, getMinJournalFileBytes(fs))
		}
		file, err := fs.OpenReadWrite(path)
		if err != nil {
			return contents, err
		}
		contents[index] = splitJournalContent(rawContents[index], j.slotBytes)
		j.files[index] = journalFile{file, int64(len(contents[index].segment))}
	}
	return contents, nil
}

// findCurrentGeneration returns the header of the newest generation that has a record. Any intact header yields the
// salts of its neighbors, so a generation is found even if its own header is torn.
func findCurrentGeneration(contents *[2]journalContent) (segmentHeader, error) {
	var newest segmentHeader
	for _, content := range contents {
		header, err := decodeSegmentHeader(content.segment, binary.LittleEndian.Uint64(content.segment[len(segmentMagic):]))
		if err != nil && !errors.Is(err, ErrDamaged) {
			return newest, err
		}
		if header.number > newest.number {
			newest = header
		}
	}
	for distance := uint64(0); newest.number != 0 && distance < 3; distance++ {
		header := newest.deriveGeneration(newest.number + 1 - distance)
		scan, _ := contents[header.number%2].scanGeneration(header, func([]byte) error { return nil })
		if scan.syncedOffset > scan.end {
			return header, fmt.Errorf("%w: synced records are missing after offset %d of generation %d", ErrDamaged, scan.end, header.number)
		}
		if scan.end > segmentHeaderSize {
			return header, nil
		}
	}
	return newest, fmt.Errorf("%w: no generation has a valid record", ErrDamaged)
}

func (j *Journal) recoverFiles(fs vfs.FS, replay func([]byte) error) error {
	contents, err := j.readFiles(fs)
	if err != nil {
		return err
	}
	if j.header, err = findCurrentGeneration(&contents); err != nil {
		return err
	}
	var scan generationScan
	for _, header := range [...]segmentHeader{j.header.deriveGeneration(j.header.number - 1), j.header} {
		if scan, err = contents[header.number%2].scanGeneration(header, replay); err != nil {
			return err
		}
	}
	// After a failed fdatasync, the last record can be in the page cache, marked clean, and not on disk. The marker
	// after it overwrites the frame of a torn record.
	file, unsynced := j.getCurrentFile(), contents[j.header.number%2].segment[scan.rewriteOffset:scan.end]
	if err := j.writeSegment(file, j.header.encode(), 0); err != nil {
		return err
	}
	if err := j.writeSegment(file, j.header.appendFrame(unsynced, scan.syncedOffset, nil), scan.rewriteOffset); err != nil {
		return err
	}
	if err := SyncDirectory(fs, filepath.Dir(j.path)); err != nil {
		return err
	}
	if err := j.syncThrough(scan.end); err != nil {
		return err
	}
	// The last record may lack its copy, and the caller may now rely on it.
	j.olderSlot = scan.olderSlot
	return j.syncMarker()
}
