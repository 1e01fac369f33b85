package vfs

import (
	"errors"
	"os"
)

// Default is the file system of the operating system.
var Default FS = diskFS{}

type diskFS struct{}

func openDiskFile(path string, flags int, mode os.FileMode) (File, error) {
	file, err := os.OpenFile(path, flags, mode)
	if err != nil {
		return nil, err
	}
	return diskFile{file}, nil
}

// Create makes a new file, because a chmod of the old one would not revoke a descriptor that another user had opened.
func (d diskFS) Create(path string) (File, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	created, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := created.Close(); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(path)
}

func (diskFS) Open(path string) (File, error) { return openDiskFile(path, os.O_RDONLY, 0) }

func (diskFS) OpenReadWrite(path string) (File, error) {
	return openDiskFile(path, os.O_RDWR|os.O_CREATE, 0o666)
}

func (d diskFS) OpenDir(path string) (File, error) { return d.Open(path) }

func (diskFS) List(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(0)
}

func (diskFS) IsOnDisk() bool                               { return true }
func (diskFS) Stat(path string) (os.FileInfo, error)        { return os.Stat(path) }
func (diskFS) MkdirAll(path string, mode os.FileMode) error { return os.MkdirAll(path, mode) }
func (diskFS) Rename(oldPath, newPath string) error         { return os.Rename(oldPath, newPath) }
func (diskFS) Remove(path string) error                     { return os.Remove(path) }
func (diskFS) RemoveAll(path string) error                  { return os.RemoveAll(path) }

type diskFile struct{ *os.File }

func (diskFile) IsOnDisk() bool { return true }
