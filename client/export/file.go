package export

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/apijson"
)

const (
	// maxRoundAttempts bounds the rounds of one Update whose events expire while it reads them.
	maxRoundAttempts = 5
	// searchBytes is the size of one read of the backward search for a line.
	searchBytes = 1 << 20
)

var errRoundIncomplete = errors.New("the cluster did not return every event: a key with a prefix cannot export")

// Source is the part of client.Client that an export reads from.
type Source interface {
	GetEventCheckpoint(ctx context.Context) (*api.ExportCheckpoint, error)
	ListEvents(ctx context.Context, query *api.Query) iter.Seq2[*api.Event, error]
}

// File is an export that is open for appending. It is not safe for concurrent use.
type File struct {
	file   *os.File
	lock   *flock.Flock
	output *bufio.Writer
	trust  *certificate.Trust
	// verifier has accepted every record in the file from its last checkpoint on. It is nil after a failed Update.
	verifier *verifier
	// certifiedBytes is the offset after the last checkpoint, or after the header.
	certifiedBytes int64
}

// Open opens or creates the export at path. A new file gets streams, or all if there are none. An existing one keeps
// its own, and is read only from its last checkpoint on.
func Open(path string, trust *certificate.Trust, streams ...api.EventStream) (_ *File, err error) {
	f := &File{trust: trust, lock: flock.New(path)}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("open the export %s: %w", path, err), f.Close())
		}
	}()
	if f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, err
	}
	if locked, err := f.lock.TryLock(); err != nil || !locked {
		return nil, errors.Join(errors.New("another process is writing to it"), err)
	}
	f.output = bufio.NewWriterSize(f.file, searchBytes)
	streams = slices.Compact(slices.Sorted(slices.Values(streams)))
	if size, err := f.file.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	} else if size == 0 {
		if err := f.writeHeader(streams); err != nil {
			return nil, err
		}
	}
	if err := f.resume(); err != nil {
		return nil, err
	}
	if len(streams) > 0 && !slices.Equal(streams, f.verifier.summary.Streams) {
		return nil, errors.New("it was created with other streams")
	}
	return f, nil
}

// Close releases the file.
func (f *File) Close() (err error) {
	if f.file != nil {
		err = f.file.Close()
	}
	return errors.Join(err, f.lock.Unlock())
}

func (f *File) writeHeader(streams []api.EventStream) error {
	clusterID := f.trust.ClusterID()
	header := &api.ExportHeader{FormatVersion: formatVersion, ClusterId: clusterID[:], Streams: defaultToAllStreams(streams)}
	if err := errors.Join(apijson.Write(f.file, &api.ExportRecord{Header: header}, false), f.file.Sync()); err != nil {
		return err
	}
	return storage.SyncDirectory(vfs.Default, filepath.Dir(f.file.Name()))
}

// findLast returns the offset of the last occurrence of text that ends at or before end, or -1.
func (f *File) findLast(text string, end int64) (int64, error) {
	buffer := make([]byte, min(end, searchBytes))
	for start := end; start > 0; end = start + int64(len(text)) - 1 {
		start = max(0, end-searchBytes)
		if _, err := f.file.ReadAt(buffer[:end-start], start); err != nil {
			return 0, err
		}
		if index := bytes.LastIndex(buffer[:end-start], []byte(text)); index >= 0 {
			return start + int64(index), nil
		}
	}
	return -1, nil
}

// readRecord decodes the line at offset, and returns the offset after it.
func (f *File) readRecord(offset int64) (*api.ExportRecord, int64, error) {
	line, err := bufio.NewReader(io.NewSectionReader(f.file, offset, maxLineBytes)).ReadBytes('\n')
	record := &api.ExportRecord{}
	if err == nil {
		err = apijson.Decode(line, record)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("the line at offset %d is not a record of an event export: %w", offset, err)
	}
	return record, offset + int64(len(line)), nil
}

// resume continues after the last complete line, or after the last checkpoint if a later line is damaged.
func (f *File) resume() error {
	header, certifiedBytes, err := f.readRecord(0)
	if err != nil {
		return err
	}
	v := &verifier{trust: f.trust}
	if err := v.addRecord(header); err != nil {
		return err
	}
	size, err := f.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	lastNewline, err := f.findLast("\n", size)
	if err != nil {
		return err
	}
	checkpointOffset, err := f.findLast("\n"+`{"checkpoint":`, lastNewline)
	if err != nil {
		return err
	}
	if checkpointOffset >= 0 {
		var record *api.ExportRecord
		if record, certifiedBytes, err = f.readRecord(checkpointOffset + 1); err != nil {
			return err
		}
		for _, stream := range v.streams {
			v.chains[stream].moveTo(findStream(record.Checkpoint.GetHistory(), stream).GetHead())
		}
		if err := v.addRecord(record); err != nil {
			return fmt.Errorf("the line at offset %d: %w", checkpointOffset+1, err)
		}
	}
	f.verifier, f.certifiedBytes = v, certifiedBytes
	f.output.Reset(f.file)
	if _, err := v.addLines(io.NewSectionReader(f.file, certifiedBytes, lastNewline+1-certifiedBytes)); err != nil {
		return f.discardRound()
	}
	return f.file.Truncate(lastNewline + 1)
}

// discardRound removes the records after the last checkpoint, which nothing certifies.
func (f *File) discardRound() error {
	f.verifier = nil
	if err := f.file.Truncate(f.certifiedBytes); err != nil {
		return err
	}
	return f.resume()
}

// Update appends every event that the file lacks, and a checkpoint, and makes them durable. After an error or a crash,
// the next Update continues with the events that this one has written.
func (f *File) Update(ctx context.Context, source Source) (summary *Summary, err error) {
	if f.verifier == nil {
		if err := f.resume(); err != nil {
			return nil, err
		}
	}
	for attemptCount := 1; ; attemptCount++ {
		if summary, err = f.writeRound(ctx, source); err == nil {
			return summary, nil
		}
		if !errors.Is(err, errRoundIncomplete) {
			f.verifier = nil
			return nil, errors.Join(err, f.output.Flush())
		}
		if discardErr := f.discardRound(); discardErr != nil || attemptCount == maxRoundAttempts {
			return nil, errors.Join(err, discardErr)
		}
	}
}

func (f *File) writeRecord(record *api.ExportRecord) error {
	if err := f.verifier.addRecord(record); err != nil {
		return fmt.Errorf("%w (%w)", errRoundIncomplete, err)
	}
	return apijson.Write(f.output, record, false)
}

func (f *File) writeRound(ctx context.Context, source Source) (*Summary, error) {
	certified, err := source.GetEventCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	for _, stream := range f.verifier.streams {
		if err := f.writeStream(ctx, source, stream, findStream(certified.History, stream).GetHead()); err != nil {
			return nil, err
		}
	}
	// A power loss must not keep the checkpoint without the events before it.
	if err := errors.Join(f.output.Flush(), f.file.Sync()); err != nil {
		return nil, err
	}
	if err := f.writeRecord(&api.ExportRecord{Checkpoint: certified}); err != nil {
		return nil, err
	}
	if err := errors.Join(f.output.Flush(), f.file.Sync()); err != nil {
		return nil, err
	}
	if f.certifiedBytes, err = f.file.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	summary := f.verifier.summary
	f.verifier.summary.EventCount, f.verifier.summary.Gaps = 0, nil
	return &summary, nil
}

// writeStream appends the events of stream up to head, after a gap if the first ones have expired.
func (f *File) writeStream(ctx context.Context, source Source, stream api.EventStream, head *api.StreamPosition) error {
	for target := f.verifier.chains[stream]; target.sequence < head.GetSequence(); {
		for event, err := range source.ListEvents(ctx, &api.Query{Stream: stream, AfterEvent: target.number, BeforeEvent: head.Number + 1}) {
			if err != nil {
				return err
			}
			if event.Stream != stream {
				// The query also returns the events of the overflow stream.
				continue
			}
			if event.Sequence != target.sequence+1 {
				break
			}
			if err := f.writeRecord(&api.ExportRecord{Event: event}); err != nil {
				return err
			}
		}
		if target.sequence == head.Sequence {
			break
		}
		current, err := source.GetEventCheckpoint(ctx)
		if err != nil {
			return err
		}
		// The verifier refuses this gap unless expiry explains the missing events.
		if err := f.writeRecord(&api.ExportRecord{Gap: &api.ExportGap{Stream: stream, Last: findStream(current.History, stream).GetExpired()}}); err != nil {
			return err
		}
	}
	return nil
}
