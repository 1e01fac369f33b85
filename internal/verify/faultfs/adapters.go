package faultfs

import (
	"io"
	"os"

	pebblefs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// importedFS presents a file system of Pebble as a vfs.FS.
type importedFS struct {
	pebblefs.FS
	isOnDisk bool
}

func (f importedFS) importFile(file pebblefs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return importedFile{file, f.isOnDisk}, nil
}

func (f importedFS) Create(path string) (vfs.File, error) {
	return f.importFile(f.FS.Create(path, pebblefs.WriteCategoryUnspecified))
}

func (f importedFS) OpenReadWrite(path string) (vfs.File, error) {
	return f.importFile(f.FS.OpenReadWrite(path, pebblefs.WriteCategoryUnspecified))
}

func (f importedFS) Open(path string) (vfs.File, error)    { return f.importFile(f.FS.Open(path)) }
func (f importedFS) OpenDir(path string) (vfs.File, error) { return f.importFile(f.FS.OpenDir(path)) }
func (f importedFS) Stat(path string) (os.FileInfo, error) { return f.FS.Stat(path) }
func (f importedFS) IsOnDisk() bool                        { return f.isOnDisk }

type importedFile struct {
	pebblefs.File
	isOnDisk bool
}

func (f importedFile) Stat() (os.FileInfo, error)              { return f.File.Stat() }
func (f importedFile) StartWriteback(size int64) (bool, error) { return f.SyncTo(size) }
func (f importedFile) IsOnDisk() bool                          { return f.isOnDisk }

// exportedFS presents source as a file system of Pebble. It implements only what importedFS calls, and the embedded
// interface is nil.
type exportedFS struct {
	pebblefs.FS
	source vfs.FS
}

func (f exportedFS) Create(path string, _ pebblefs.DiskWriteCategory) (pebblefs.File, error) {
	return exportFile(f.source.Create(path))
}

func (f exportedFS) Open(path string, _ ...pebblefs.OpenOption) (pebblefs.File, error) {
	return exportFile(f.source.Open(path))
}

func (f exportedFS) OpenReadWrite(path string, _ pebblefs.DiskWriteCategory, _ ...pebblefs.OpenOption) (pebblefs.File, error) {
	return exportFile(f.source.OpenReadWrite(path))
}

func (f exportedFS) OpenDir(path string) (pebblefs.File, error) {
	return exportFile(f.source.OpenDir(path))
}
func (f exportedFS) Stat(path string) (pebblefs.FileInfo, error) {
	return exportInfo(f.source.Stat(path))
}
func (f exportedFS) Lock(path string) (io.Closer, error) { return f.source.Lock(path) }
func (f exportedFS) List(path string) ([]string, error)  { return f.source.List(path) }
func (f exportedFS) MkdirAll(path string, mode os.FileMode) error {
	return f.source.MkdirAll(path, mode)
}
func (f exportedFS) Rename(oldPath, newPath string) error { return f.source.Rename(oldPath, newPath) }
func (f exportedFS) Remove(path string) error             { return f.source.Remove(path) }
func (f exportedFS) RemoveAll(path string) error          { return f.source.RemoveAll(path) }

// exportedFile implements only what importedFile calls, and the embedded interface is nil.
type exportedFile struct {
	pebblefs.File
	source vfs.File
}

func exportFile(file vfs.File, err error) (pebblefs.File, error) {
	if err != nil {
		return nil, err
	}
	return exportedFile{source: file}, nil
}

func (f exportedFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.source.ReadAt(data, offset)
}
func (f exportedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.source.WriteAt(data, offset)
}
func (f exportedFile) Write(data []byte) (int, error)   { return f.source.Write(data) }
func (f exportedFile) Stat() (pebblefs.FileInfo, error) { return exportInfo(f.source.Stat()) }
func (f exportedFile) Sync() error                      { return f.source.Sync() }
func (f exportedFile) SyncData() error                  { return f.source.SyncData() }
func (f exportedFile) SyncTo(size int64) (bool, error)  { return f.source.StartWriteback(size) }
func (f exportedFile) Close() error                     { return f.source.Close() }

type exportedInfo struct{ os.FileInfo }

func exportInfo(info os.FileInfo, err error) (pebblefs.FileInfo, error) {
	if err != nil {
		return nil, err
	}
	return exportedInfo{info}, nil
}

func (exportedInfo) DeviceID() pebblefs.DeviceID { return pebblefs.DeviceID{} }
