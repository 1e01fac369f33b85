// Package archive stores a manager's sealed event segments, one file each. The replicated state names and certifies
// them, so a file that is lost or damaged is copied from any peer.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// DirectoryName is the name of the archive in a manager's data directory.
const DirectoryName = "events"

// fileNameFormat takes the stream and the number of the segment's last event.
const fileNameFormat = "%d-%020d.segment"

const writeRetryDelay = time.Second

// Archive implements history.Archive. It is safe for concurrent use.
type Archive struct {
	// Missing is notified when a read has found a segment missing or damaged.
	Missing wait.Signal

	directory string
	added     wait.Signal
	// writeMutex is held while a file is written.
	writeMutex sync.Mutex

	mutex sync.Mutex
	// pending holds the committed segments that have no durable file yet, oldest first.
	pending []*history.Segment
}

// New returns the archive in directory, which the first write creates.
func New(directory string) *Archive {
	return &Archive{Missing: wait.NewSignal(), directory: directory, added: wait.NewSignal()}
}

func getFileName(record *statepb.SegmentRecord) string {
	return fmt.Sprintf(fileNameFormat, int32(record.Stream), record.Last.GetNumber())
}

func (a *Archive) getPath(record *statepb.SegmentRecord) string {
	return filepath.Join(a.directory, getFileName(record))
}

// Add makes committed segments readable, and queues them for RunWriter. It does not block.
func (a *Archive) Add(segments []*history.Segment) {
	if len(segments) == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pending = append(a.pending, segments...)
	a.added.Notify()
}

func (a *Archive) listPending() []*history.Segment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.pending)
}

func (a *Archive) isPending(record *statepb.SegmentRecord) bool {
	return slices.ContainsFunc(a.listPending(), func(segment *history.Segment) bool { return segment.Record.EqualVT(record) })
}

// RunWriter writes the added segments until ctx ends. It passes each failure to onError, and retries after
// writeRetryDelay. Meanwhile the segments stay readable, and no snapshot replaces the blocks that hold their events.
func (a *Archive) RunWriter(ctx context.Context, onError func(error)) {
	for a.added.Wait(ctx) {
		for err := a.Flush(); err != nil; err = a.Flush() {
			if onError(err); wait.Sleep(ctx, writeRetryDelay) != nil {
				return
			}
		}
	}
}

// Flush makes all added segments durable.
func (a *Archive) Flush() error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	for _, segment := range a.listPending() {
		if err := a.writeFile(segment.Record, segment.Encode()); err != nil {
			return err
		}
		a.mutex.Lock()
		a.pending = slices.Delete(a.pending, 0, 1)
		a.mutex.Unlock()
	}
	return nil
}

func (a *Archive) writeFile(record *statepb.SegmentRecord, encoded []byte) error {
	err := storage.CreateDirectory(vfs.Default, a.directory)
	if err == nil {
		err = storage.WriteFile(vfs.Default, a.getPath(record), encodeFile(record, encoded))
	}
	if err != nil {
		return fmt.Errorf("write the event archive %s: %w", a.directory, err)
	}
	return nil
}

// AddCompressed stores what an untrusted peer's ReadCompressed has returned, if it is the segment of record.
func (a *Archive) AddCompressed(record *statepb.SegmentRecord, compressed []byte) error {
	encoded, err := decompressSegment(record, compressed, nil)
	if err == nil {
		err = history.VerifySegment(record, encoded)
	}
	if err != nil {
		return fmt.Errorf("segment %s: %w", getFileName(record), err)
	}
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	return a.writeFile(record, encoded)
}

func decompressSegment(record *statepb.SegmentRecord, compressed, buffer []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(compressed); err != nil || size != history.GetEncodedSize(record) {
		return nil, fmt.Errorf("the compressed data does not hold %d bytes", history.GetEncodedSize(record))
	}
	return s2.Decode(buffer, compressed)
}

// readFile calls read with the segment's file. It removes a damaged file, so that ListMissing lists it.
func (a *Archive) readFile(record *statepb.SegmentRecord, read func(*os.File) ([]byte, error)) (data []byte, err error) {
	if a.isPending(record) {
		err = a.Flush()
	}
	var file *os.File
	if err == nil {
		file, err = os.Open(a.getPath(record))
	}
	if err == nil {
		data, err = read(file)
		file.Close()
	}
	if errors.Is(err, storage.ErrDamaged) {
		err = errors.Join(err, os.Remove(a.getPath(record)))
	}
	if err != nil {
		a.Missing.Notify()
		return nil, fmt.Errorf("%w: events %d to %d, which this manager copies from its peers: %w",
			history.ErrUnavailable, record.FirstNumber, record.Last.GetNumber(), err)
	}
	return data, nil
}

// ReadFilterBlock implements history.Archive.
func (a *Archive) ReadFilterBlock(record *statepb.SegmentRecord, index int) ([]byte, error) {
	return a.readFile(record, func(file *os.File) ([]byte, error) { return readFilterBlock(file, record, index) })
}

// ReadCompressed returns the segment of record in the block format of S2, in buffer if that is large enough.
func (a *Archive) ReadCompressed(record *statepb.SegmentRecord, buffer []byte) ([]byte, error) {
	return a.readFile(record, func(file *os.File) ([]byte, error) { return readBody(file, record, buffer) })
}

var compressedBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ReadSegment implements history.Archive.
func (a *Archive) ReadSegment(record *statepb.SegmentRecord, buffer []byte) ([]byte, error) {
	compressed := compressedBuffers.Get().(*[]byte)
	defer compressedBuffers.Put(compressed)
	return a.readFile(record, func(file *os.File) (_ []byte, err error) {
		if *compressed, err = readBody(file, record, *compressed); err != nil {
			return nil, err
		}
		return decompressSegment(record, *compressed, buffer)
	})
}

// VerifyFile checks every checksum in the file of record, and removes the file if it is damaged.
func (a *Archive) VerifyFile(record *statepb.SegmentRecord) error {
	_, err := a.readFile(record, func(file *os.File) ([]byte, error) {
		for index := range history.FilterBlockCount {
			if _, err := readFilterBlock(file, record, index); err != nil {
				return nil, err
			}
		}
		return readBody(file, record, nil)
	})
	return err
}

// HasSegment reports whether the segment of record is pending or has a file.
func (a *Archive) HasSegment(record *statepb.SegmentRecord) bool {
	if a.isPending(record) {
		return true
	}
	_, err := os.Stat(a.getPath(record))
	return err == nil
}

func (a *Archive) listFiles() ([]string, error) {
	names, err := vfs.Default.List(a.directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

// ListMissing returns those of records for which HasSegment is false, the one with the newest event first.
func (a *Archive) ListMissing(records iter.Seq[*statepb.SegmentRecord]) (missing []*statepb.SegmentRecord, err error) {
	names, err := a.listFiles()
	if err != nil {
		return nil, err
	}
	for record := range records {
		if _, found := slices.BinarySearch(names, getFileName(record)); !found && !a.HasSegment(record) {
			missing = append(missing, record)
		}
	}
	slices.SortFunc(missing, func(left, right *statepb.SegmentRecord) int { return cmp.Compare(right.Last.Number, left.Last.Number) })
	return missing, nil
}

// RemoveExpired removes the segments that have expired in streams, and what interrupted writes have left.
func (a *Archive) RemoveExpired(streams []*api.StreamInfo) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	names, err := a.listFiles()
	for _, name := range names {
		var stream api.EventStream
		var lastNumber uint64
		_, parseErr := fmt.Sscanf(name, fileNameFormat, &stream, &lastNumber)
		isExpired := parseErr == nil && slices.ContainsFunc(streams, func(info *api.StreamInfo) bool {
			return info.Stream == stream && lastNumber <= info.Expired.GetNumber()
		})
		if isExpired || strings.HasSuffix(name, storage.TemporarySuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(a.directory, name)))
		}
	}
	return err
}
