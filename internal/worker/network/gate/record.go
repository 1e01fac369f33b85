package gate

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// recordContent is the layout of a record file, which the gate maps into its memory. Unlike a write, a store does not
// depend on the task's RLIMIT_FSIZE. The file is zero until the gate changes it, and another layout needs another file name.
type recordContent struct {
	hasStarted, hasExited, waitStatus, _ uint32
	signalMask                           uint64
}

// Record is what a gate has recorded. A container's root can reach the file through /proc, so it is evidence of nothing
// but that container's own outcome.
type Record struct {
	// IsLocked is set from the release until the gate exits or replaces itself with the command. The other fields can
	// change during that time.
	IsLocked bool
	// HasStarted is synced before the command runs.
	HasStarted bool
	// HasExited is set by a gate that remains as the init. ExitCode is then that of the command, or 128 plus the number
	// of the signal that has killed it.
	HasExited bool
	ExitCode  int
	// SignalMask has bit n-1 set if the init has forwarded signal n from outside the container.
	SignalMask uint64
}

// CreateRecord durably creates the file that Release passes to a gate. It allocates the file's block, so that a full disk
// does not lose an exit.
func CreateRecord(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	_, err = file.Write(make([]byte, unsafe.Sizeof(recordContent{})))
	return errors.Join(err, file.Sync(), directory.Sync())
}

// openLockedRecord locks the open file description, so the lock passes to the gate with the descriptor.
func openLockedRecord(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, errors.Join(&os.PathError{Op: "lock", Path: path, Err: err}, file.Close())
	}
	return file, nil
}

// ReadRecord fails for a file that is missing or truncated.
func ReadRecord(path string) (Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return Record{}, err
	}
	defer file.Close()
	// The test precedes the read, so the content of an unlocked record is final.
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
		return Record{}, &os.PathError{Op: "test the lock of", Path: path, Err: err}
	}
	var layout recordContent
	content := make([]byte, unsafe.Sizeof(layout))
	if _, err := io.ReadFull(file, content); err != nil {
		return Record{}, &os.PathError{Op: "read", Path: path, Err: err}
	}
	status := syscall.WaitStatus(binary.NativeEndian.Uint32(content[unsafe.Offsetof(layout.waitStatus):]))
	record := Record{
		IsLocked:   lock.Type != unix.F_UNLCK,
		HasStarted: binary.NativeEndian.Uint32(content[unsafe.Offsetof(layout.hasStarted):]) != 0,
		HasExited:  binary.NativeEndian.Uint32(content[unsafe.Offsetof(layout.hasExited):]) != 0 && (status.Exited() || status.Signaled()),
		ExitCode:   status.ExitStatus(),
		SignalMask: binary.NativeEndian.Uint64(content[unsafe.Offsetof(layout.signalMask):]),
	}
	if status.Signaled() {
		record.ExitCode = signalExitCodeBase + int(status.Signal())
	}
	return record, nil
}
