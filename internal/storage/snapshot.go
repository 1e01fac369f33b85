package storage

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// A snapshot file is the content, its SHA-256 digest, and snapshotMagic.
const (
	snapshotMagic       = "QRTSNP\x00\x01" // The last byte is the format version.
	snapshotTrailerSize = int64(sha256.Size + len(snapshotMagic))
	snapshotBufferBytes = 32 << 10
)

// SnapshotWriter writes a snapshot file, which appears at its path only after Commit.
type SnapshotWriter struct {
	pending *pendingFile
	buffer  *bufio.Writer
	hasher  hash.Hash
	size    int64
}

// CreateSnapshot starts the snapshot file at path. The caller defers Abort.
func CreateSnapshot(fs vfs.FS, path string) (*SnapshotWriter, error) {
	pending, err := createPendingFile(fs, path)
	if err != nil {
		return nil, err
	}
	var output io.Writer = pending.file
	if pending.file.IsOnDisk() {
		// Gradual writeback keeps the final sync of a large snapshot from stalling the log's syncs.
		output = &writebackWriter{file: pending.file}
	}
	return &SnapshotWriter{pending: pending, buffer: bufio.NewWriterSize(output, snapshotBufferBytes), hasher: sha256.New()}, nil
}

// Write appends to the content. After one error, every later Write and Commit fails.
func (w *SnapshotWriter) Write(data []byte) (int, error) {
	start := w.size
	// vfs.File.Write may modify its argument, and bufio would pass it a slice larger than the buffer directly.
	for chunk := range slices.Chunk(data, snapshotBufferBytes) {
		if _, err := w.buffer.Write(chunk); err != nil {
			return int(w.size - start), err
		}
		w.hasher.Write(chunk)
		w.size += int64(len(chunk))
	}
	return len(data), nil
}

// Size returns the number of bytes written so far.
func (w *SnapshotWriter) Size() int64 { return w.size }

// Digest returns the SHA-256 digest of the bytes written so far.
func (w *SnapshotWriter) Digest() [sha256.Size]byte { return [sha256.Size]byte(w.hasher.Sum(nil)) }

// Commit atomically and durably moves the file to its path.
func (w *SnapshotWriter) Commit() error {
	if _, err := w.buffer.Write(append(w.hasher.Sum(nil), snapshotMagic...)); err != nil {
		return err
	}
	if err := w.buffer.Flush(); err != nil {
		return err
	}
	return w.pending.commit()
}

// Abort discards the file. After Commit it does nothing.
func (w *SnapshotWriter) Abort() { w.pending.abort() }

// Snapshot is an open snapshot file. The embedded reader covers the content, and its ReadAt is safe for
// concurrent use.
type Snapshot struct {
	*io.SectionReader
	file   vfs.File
	digest [sha256.Size]byte
}

// OpenSnapshot opens the snapshot file at path, and reads it once to verify its digest.
// On a mismatch the error matches ErrDamaged.
func OpenSnapshot(fs vfs.FS, path string) (*Snapshot, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{file: file}
	if err := snapshot.verifyContent(); err != nil {
		return nil, errors.Join(fmt.Errorf("snapshot %s: %w", path, err), file.Close())
	}
	return snapshot, nil
}

func (s *Snapshot) verifyContent() error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	size := max(info.Size()-snapshotTrailerSize, 0)
	var trailer [snapshotTrailerSize]byte
	if err := readExactly(s.file, trailer[:], size); err != nil {
		return err
	}
	if magic := string(trailer[sha256.Size:]); magic != snapshotMagic {
		return fmt.Errorf("%w: trailer has format %q, expected %q", ErrDamaged, magic, snapshotMagic)
	}
	hasher := sha256.New()
	if _, err := io.Copy(hasher, io.NewSectionReader(s.file, 0, size)); err != nil {
		return err
	}
	if s.digest = [sha256.Size]byte(hasher.Sum(nil)); s.digest != [sha256.Size]byte(trailer[:]) {
		return fmt.Errorf("%w: digest mismatch", ErrDamaged)
	}
	s.SectionReader = io.NewSectionReader(s.file, 0, size)
	return nil
}

// Digest returns the SHA-256 digest of the content.
func (s *Snapshot) Digest() [sha256.Size]byte { return s.digest }

// Close closes the file.
func (s *Snapshot) Close() error { return s.file.Close() }
