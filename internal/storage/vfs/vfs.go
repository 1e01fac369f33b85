// Package vfs defines the file system that the storage layer runs on, and implements it on the operating system's.
// Tests substitute a file system that can lose power or fail at any operation.
package vfs

import (
	"io"
	"os"
)

// FS is a file system. A change of a directory's entries is durable only after a Sync of that directory.
type FS interface {
	// Create replaces any file at path with an empty one that only its owner can access, and opens it for writing.
	Create(path string) (File, error)
	// Open opens the file or directory at path for reading.
	Open(path string) (File, error)
	// OpenReadWrite opens the file at path for reading and writing, and creates it if it is missing.
	OpenReadWrite(path string) (File, error)
	// OpenDir opens the directory at path, so that it can be synced.
	OpenDir(path string) (File, error)
	// Lock creates the file at path and locks it, until the result is closed or the process exits. It fails at once if
	// any process, including this one, holds the lock.
	Lock(path string) (io.Closer, error)
	// List returns the names of the entries of the directory at path, in no particular order.
	List(path string) ([]string, error)
	// IsOnDisk is false for a file system in memory, on which the storage layer uses smaller files.
	IsOnDisk() bool

	// The remaining methods behave as the functions of package os do.
	Stat(path string) (os.FileInfo, error)
	MkdirAll(path string, mode os.FileMode) error
	Rename(oldPath, newPath string) error
	Remove(path string) error
	RemoveAll(path string) error
}

// File is an open file or directory. Write may modify its argument.
type File interface {
	io.ReaderAt
	io.Writer
	io.WriterAt
	io.Closer
	Stat() (os.FileInfo, error)
	// Sync makes the content and all metadata durable.
	Sync() error
	// SyncData makes the content durable, and only the metadata that is needed to read it.
	SyncData() error
	// StartWriteback starts to write the first size bytes to the disk, and promises no durability. isComplete is true
	// if it has written the whole file instead.
	StartWriteback(size int64) (isComplete bool, err error)
	// IsOnDisk returns the IsOnDisk of the file's FS.
	IsOnDisk() bool
}
