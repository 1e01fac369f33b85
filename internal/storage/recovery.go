package storage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorate/quorate/internal/storage/vfs"
)

const lockFileName = "LOCK"

// ErrEmpty reports that a directory is missing or holds no log record.
var ErrEmpty = errors.New("log is empty")

// CreateLog creates a log in directory. If one exists, the error matches os.ErrExist.
func CreateLog(fs vfs.FS, directory string) (*Log, error) {
	return openDirectory(fs, directory, true, func(log *Log, numbers []uint64) error {
		if len(numbers) > 0 {
			return os.ErrExist
		}
		return log.startSegment(1)
	})
}

// ResetLog replaces any log in directory with an empty one. A crash can leave a suffix of the old log, so the caller
// first records durably that the old log is invalid.
func ResetLog(fs vfs.FS, directory string) (*Log, error) {
	return openDirectory(fs, directory, true, func(log *Log, numbers []uint64) error {
		for _, number := range numbers {
			if err := RemoveFile(fs, log.getSegmentPath(number)); err != nil {
				return err
			}
		}
		return log.startSegment(1)
	})
}

// OpenLog passes each record to replay, in order, and discards a torn tail. replay may keep the record. When OpenLog
// succeeds, all replayed records are durable.
//
// The error matches ErrEmpty if there is no record, and ErrDamaged if a synced record is unreadable; the records
// replayed before that are only a prefix, and the files are unchanged. The loss of whole leading segments, or of
// everything after some offset, leaves a valid log: the caller detects that by the content of the records.
func OpenLog(fs vfs.FS, directory string, replay func(position Position, record []byte) error) (*Log, error) {
	if _, err := fs.Stat(directory); errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("log %s: %w", directory, ErrEmpty)
	}
	return openDirectory(fs, directory, false, func(log *Log, numbers []uint64) error {
		return log.recoverSegments(numbers, replay)
	})
}

// openDirectory locks directory and passes its sorted segment numbers to initialize.
func openDirectory(fs vfs.FS, directory string, create bool, initialize func(*Log, []uint64) error) (*Log, error) {
	if create {
		if err := CreateDirectory(fs, directory); err != nil {
			return nil, err
		}
	}
	lock, err := fs.Lock(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock log %s, which another process may be using: %w", directory, err)
	}
	log := &Log{fs: fs, directory: directory, lock: lock}
	numbers, err := listSegments(fs, directory)
	if err == nil {
		err = initialize(log, numbers)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("log %s: %w", directory, err), log.Close())
	}
	return log, nil
}

func listSegments(fs vfs.FS, directory string) ([]uint64, error) {
	names, err := fs.List(directory)
	var numbers []uint64
	for _, name := range names {
		if number, valid := parseSegmentName(name); valid {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (l *Log) recoverSegments(numbers []uint64, replay func(Position, []byte) error) error {
	var content []byte
	hasRecords := false
	for _, number := range numbers {
		var err error
		if content, err = l.replaySegment(number, content, replay); err != nil {
			return fmt.Errorf("segment %s: %w", formatSegmentName(number), err)
		}
		hasRecords = hasRecords || l.end > segmentHeaderSize
	}
	if !hasRecords {
		return ErrEmpty
	}
	return l.repairTail(content)
}

// replaySegment makes segment number the active one, and returns its content, which reuses buffer.
func (l *Log) replaySegment(number uint64, buffer []byte, replay func(Position, []byte) error) ([]byte, error) {
	file, err := l.fs.OpenReadWrite(l.getSegmentPath(number))
	if err != nil {
		return nil, err
	}
	previous := l.active
	l.active = &segment{file: file}
	l.segments = append(l.segments, l.active)
	content, err := readContent(file, buffer)
	if err != nil {
		return nil, err
	}
	if l.active.segmentHeader, err = decodeSegmentHeader(content, number); err != nil {
		return nil, err
	}
	if previous != nil && previous.number != number-1 {
		return nil, fmt.Errorf("%w: the previous segment is missing", ErrDamaged)
	}
	if previous != nil && l.end != l.active.previousEnd {
		return nil, fmt.Errorf("%w: the previous segment is valid up to offset %d, expected %d", ErrDamaged, l.end, l.active.previousEnd)
	}
	scan, err := l.active.scanRecords(content, replay)
	if err != nil {
		return nil, err
	}
	if scan.syncedOffset > scan.end {
		return nil, fmt.Errorf("%w: invalid record at offset %d, synced up to offset %d", ErrDamaged, scan.end, scan.syncedOffset)
	}
	l.end, l.syncedOffset, l.fileSize = scan.end, scan.syncedOffset, uint32(len(content))
	return content, nil
}

// repairTail erases what follows the last valid record, or a later Append could make a discarded record reachable
// again. It also rewrites the records that are not known to be synced, because after a failed fdatasync they can be
// in the page cache, marked clean, and not on disk.
func (l *Log) repairTail(content []byte) error {
	usedSize := max(int(l.end), len(bytes.TrimRight(content, "\x00")))
	clear(content[l.end:usedSize])
	if _, err := l.active.file.WriteAt(content[l.syncedOffset:usedSize], int64(l.syncedOffset)); err != nil {
		return err
	}
	if err := l.active.file.SyncData(); err != nil {
		return err
	}
	// The previous process may have ended between the rename of the last segment and the directory sync.
	if err := SyncDirectory(l.fs, l.directory); err != nil {
		return err
	}
	l.syncedOffset = l.end
	return l.writeFrame(nil)
}
