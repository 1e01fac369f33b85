package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// ErrRemoved reports a position in a segment that RemoveBefore has removed.
var ErrRemoved = errors.New("log position was removed")

var preallocationZeros [diskPreallocationBytes]byte

// Position locates a record. The zero Position precedes every record.
type Position struct {
	Segment uint64
	Offset  uint32
}

// Compare orders positions by the time of their Append.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Segment, other.Segment), cmp.Compare(p.Offset, other.Offset))
}

// Log is an append-only sequence of records in segment files. It is safe for concurrent use, and Read does not wait
// for a write or sync. After one write or sync has failed, every later one fails: the kernel may have dropped the
// dirty pages, so a retry that succeeds would prove nothing.
type Log struct {
	fs        vfs.FS
	directory string
	lock      io.Closer

	writeMutex sync.Mutex
	failure    error
	active     *segment
	// end, syncedOffset and fileSize are offsets in the active segment.
	end, syncedOffset, fileSize uint32
	frameBuffer                 []byte

	// segments has consecutive numbers. Changing it takes both mutexes.
	segmentsMutex sync.RWMutex
	segments      []*segment
}

// Append writes record, which must not be empty. It is durable after the next Sync or Rotate.
func (l *Log) Append(record []byte) (Position, error) {
	if len(record) == 0 || len(record) > MaxRecordBytes {
		return Position{}, fmt.Errorf("log record has %d bytes, expected 1 to %d", len(record), MaxRecordBytes)
	}
	var position Position
	err := l.runWrite(func() error {
		if l.isSegmentFull() {
			if err := l.rotateSegment(); err != nil {
				return err
			}
		}
		position = Position{l.active.number, l.end}
		if err := l.writeFrame(record); err != nil {
			return err
		}
		l.end += uint32(frameHeaderSize + len(record))
		return l.preallocateSpace()
	})
	return position, err
}

// Sync makes all appended records durable, with at most one fdatasync.
func (l *Log) Sync() error { return l.runWrite(l.syncSegment) }

// Rotate syncs and starts a new segment, so that RemoveBefore can remove exactly the records appended so far.
func (l *Log) Rotate() error { return l.runWrite(l.rotateSegment) }

// Read returns the record at position, synced or not. Its errors include ErrRemoved and ErrDamaged.
func (l *Log) Read(position Position) ([]byte, error) {
	l.segmentsMutex.RLock()
	defer l.segmentsMutex.RUnlock()
	if len(l.segments) == 0 {
		return nil, os.ErrClosed
	}
	first := l.segments[0].number
	if position.Segment < first {
		return nil, fmt.Errorf("read segment %d: %w", position.Segment, ErrRemoved)
	}
	if position.Segment-first >= uint64(len(l.segments)) {
		return nil, fmt.Errorf("read segment %d: the log ends before it", position.Segment)
	}
	record, err := l.segments[position.Segment-first].readRecord(position.Offset)
	if err != nil {
		return nil, fmt.Errorf("read segment %d at offset %d: %w", position.Segment, position.Offset, err)
	}
	return record, nil
}

// RemoveBefore syncs, then removes the segments before the one that holds position. Earlier records of that
// segment stay. A crash leaves a contiguous suffix of the log.
func (l *Log) RemoveBefore(position Position) error {
	return l.runWrite(func() error {
		if err := l.syncSegment(); err != nil {
			return err
		}
		for oldest := l.segments[0]; oldest != l.active && oldest.number < position.Segment; oldest = l.segments[0] {
			l.segmentsMutex.Lock()
			l.segments = l.segments[1:]
			l.segmentsMutex.Unlock()
			if err := errors.Join(oldest.file.Close(), RemoveFile(l.fs, l.getSegmentPath(oldest.number))); err != nil {
				return err
			}
		}
		return nil
	})
}

// Close releases the files and the directory lock. It does not sync, and may be called repeatedly.
func (l *Log) Close() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.segmentsMutex.Lock()
	defer l.segmentsMutex.Unlock()
	if l.lock == nil {
		return nil
	}
	var err error
	for _, segment := range l.segments {
		err = errors.Join(err, segment.file.Close())
	}
	err = errors.Join(err, l.lock.Close())
	l.failure, l.segments, l.lock = os.ErrClosed, nil, nil
	return err
}

func (l *Log) runWrite(write func() error) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.failure == nil {
		if err := write(); err != nil {
			l.failure = fmt.Errorf("log %s: %w", l.directory, err)
		}
	}
	return l.failure
}

func (l *Log) getSegmentPath(number uint64) string {
	return filepath.Join(l.directory, formatSegmentName(number))
}

func (l *Log) isSegmentFull() bool {
	if l.active.file.IsOnDisk() {
		return l.end >= diskSegmentBytes
	}
	return l.end >= memorySegmentBytes
}

func (l *Log) writeFrame(record []byte) error {
	l.frameBuffer = l.active.appendFrame(l.frameBuffer[:0], l.syncedOffset, record)
	_, err := l.active.file.WriteAt(l.frameBuffer, int64(l.end))
	return err
}

// preallocateSpace writes zeros ahead of the records, so that most syncs change neither the file's size nor its
// extents and need no file system journal commit. fallocate would not do: it leaves extents marked as unwritten.
func (l *Log) preallocateSpace() error {
	if l.end+frameHeaderSize <= l.fileSize || !l.active.file.IsOnDisk() {
		return nil
	}
	l.fileSize = l.end + diskPreallocationBytes
	_, err := l.active.file.WriteAt(preallocationZeros[:], int64(l.end))
	return err
}

func (l *Log) syncSegment() error {
	if l.syncedOffset == l.end {
		return nil
	}
	if err := l.active.file.SyncData(); err != nil {
		return err
	}
	l.syncedOffset = l.end
	return l.writeFrame(nil)
}

func (l *Log) rotateSegment() error {
	if err := l.syncSegment(); err != nil {
		return err
	}
	return l.startSegment(l.active.number + 1)
}

func (l *Log) startSegment(number uint64) error {
	next, err := createSegment(l.fs, l.directory, number, l.end)
	if err != nil {
		return err
	}
	l.segmentsMutex.Lock()
	defer l.segmentsMutex.Unlock()
	l.segments, l.active = append(l.segments, next), next
	l.end, l.syncedOffset, l.fileSize = segmentHeaderSize, segmentHeaderSize, segmentHeaderSize
	return nil
}
