// Package storage provides the durable primitives of managers and workers: an append-only log, a journal, a small
// crash-atomic value, atomic file replacement and checksummed snapshot files.
//
// Everything is synchronous and runs on a vfs.FS, so that a simulator can cut power at any write. The package
// assumes that a write interrupted by power loss changes no byte outside its own range.
package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// TemporarySuffix ends the name of a file that is still being written. A crash can leave one behind.
const TemporarySuffix = ".tmp"

// ErrDamaged reports that data which had been synced is missing or fails its checksum.
var ErrDamaged = errors.New("stored data is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// CreateDirectory durably creates directory and its missing parents, with mode 0700.
func CreateDirectory(fs vfs.FS, directory string) error {
	if directory != "" {
		directory = filepath.Clean(directory) // The Dir of a path with a trailing slash is that directory itself.
	}
	_, err := fs.Stat(directory)
	parent := filepath.Dir(directory)
	if err == nil && parent != directory {
		// An earlier process may have exited between creating directory and syncing parent. If this user cannot read
		// parent, or its file system is read-only, someone else provided directory.
		err = SyncDirectory(fs, parent)
		if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			return nil
		}
		return err
	}
	if !errors.Is(err, os.ErrNotExist) || parent == directory {
		return err
	}
	if err := CreateDirectory(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadFile returns the content of the file at path. A missing file gives an error that matches os.ErrNotExist.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readContent(file, nil)
}

// readContent reads all of file, into buffer if that is large enough.
func readContent(file vfs.File, buffer []byte) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if int64(cap(buffer)) < info.Size() {
		buffer = make([]byte, info.Size())
	}
	buffer = buffer[:info.Size()]
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size()), buffer)
	return buffer, err
}

// WriteFile atomically and durably replaces the file at path with content, with mode 0600.
func WriteFile(fs vfs.FS, path string, content []byte) error {
	pending, err := createPendingFile(fs, path)
	if err != nil {
		return err
	}
	defer pending.abort()
	if _, err := pending.file.WriteAt(content, 0); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return pending.commit()
}

// WriteUnsyncedFile replaces the file at path with content, with mode 0600. Other processes read the old or the new
// content, but a power loss can leave anything. modifiedAt is the file's modification time, unless it is zero.
func WriteUnsyncedFile(path string, content []byte, modifiedAt time.Time) error {
	newPath := path + ".new"
	err := os.WriteFile(newPath, content, 0o600)
	if err == nil && !modifiedAt.IsZero() {
		err = os.Chtimes(newPath, modifiedAt, modifiedAt)
	}
	if err != nil {
		return err
	}
	return os.Rename(newPath, path)
}

// RemoveFile durably removes the file at path. A missing file is not an error.
func RemoveFile(fs vfs.FS, path string) error {
	if err := fs.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return SyncDirectory(fs, filepath.Dir(path))
}

// MoveEntry durably renames the file or directory at oldPath.
func MoveEntry(fs vfs.FS, oldPath, newPath string) error {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	if err := SyncDirectory(fs, filepath.Dir(newPath)); err != nil {
		return err
	}
	return SyncDirectory(fs, filepath.Dir(oldPath))
}

// pendingFile is a temporary file that commit renames to path.
type pendingFile struct {
	fs     vfs.FS
	path   string
	file   vfs.File
	closed bool
}

func createPendingFile(fs vfs.FS, path string) (*pendingFile, error) {
	file, err := fs.Create(path + TemporarySuffix)
	if err != nil {
		return nil, err
	}
	return &pendingFile{fs: fs, path: path, file: file}, nil
}

func (p *pendingFile) commit() error {
	if err := p.file.Sync(); err != nil {
		return fmt.Errorf("sync %s: %w", p.path, err)
	}
	p.closed = true
	if err := p.file.Close(); err != nil {
		return err
	}
	if err := p.fs.Rename(p.path+TemporarySuffix, p.path); err != nil {
		return err
	}
	return SyncDirectory(p.fs, filepath.Dir(p.path))
}

// abort discards the temporary file. After commit it does nothing.
func (p *pendingFile) abort() {
	if !p.closed {
		p.closed = true
		_ = p.file.Close()
		_ = p.fs.Remove(p.path + TemporarySuffix)
	}
}

// readExactly fills buffer from offset. A file that ends earlier is damaged.
func readExactly(file vfs.File, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: file ends before offset %d", ErrDamaged, offset+int64(len(buffer)))
	}
	return err
}
