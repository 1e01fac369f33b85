package storage

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleLog is the alternative to Log: records are values under consecutive keys of a Pebble database.
type pebbleLog struct {
	database *pebble.DB
	batch    *pebble.Batch
	next     uint64
}

type pebbleLogger struct{ pebble.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func encodePebbleKey(position Position) []byte {
	return binary.BigEndian.AppendUint64(nil, position.Segment)
}

func openPebbleLog(fs vfs.FS, directory string, replay func(Position, []byte) error) (*pebbleLog, error) {
	options := &pebble.Options{FS: fs, MemTableSize: 16 << 20, FormatMajorVersion: pebble.FormatNewest, Logger: pebbleLogger{pebble.DefaultLogger}}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	log := &pebbleLog{database: database, batch: database.NewBatch(), next: 1}
	iterator, err := database.NewIter(nil)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		log.next = binary.BigEndian.Uint64(iterator.Key()) + 1
		err = replay(Position{Segment: log.next - 1}, bytes.Clone(iterator.Value()))
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

func (l *pebbleLog) Append(record []byte) (Position, error) {
	position := Position{Segment: l.next}
	l.next++
	return position, l.batch.Set(encodePebbleKey(position), record, nil)
}

func (l *pebbleLog) Sync() error {
	defer l.batch.Reset()
	return l.batch.Commit(pebble.Sync)
}

func (l *pebbleLog) Rotate() error { return nil }

func (l *pebbleLog) Read(position Position) ([]byte, error) {
	value, closer, err := l.database.Get(encodePebbleKey(position))
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func (l *pebbleLog) RemoveBefore(position Position) error {
	return l.database.DeleteRange(encodePebbleKey(Position{}), encodePebbleKey(position), pebble.Sync)
}

func (l *pebbleLog) Close() error { return errors.Join(l.batch.Close(), l.database.Close()) }
