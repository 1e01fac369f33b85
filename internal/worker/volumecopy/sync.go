package volumecopy

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// syncQueue makes the changes of a receiver durable, without writing back the files of other programs. It keeps a descriptor of each
// changed inode until its fsync, because the kernel may forget a failed write of a closed file.
type syncQueue struct {
	mutex sync.Mutex
	// descriptors holds those that no fsync has begun for, by inode number.
	descriptors map[uint64]int
	// hasUnsyncableChange is set after a change of an inode that cannot be opened for an fsync, or of a link count.
	hasUnsyncableChange bool
}

// addInode queues the fsync of the open regular file or directory with descriptor, after its last change. The caller keeps descriptor.
func (q *syncQueue) addInode(descriptor int) error {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return err
	}
	q.mutex.Lock()
	var err error
	if _, isQueued := q.descriptors[status.Ino]; !isQueued {
		if descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			q.descriptors[status.Ino] = descriptor
		}
	}
	var full map[uint64]int
	if len(q.descriptors) >= maxQueuedSyncs {
		full, q.descriptors = q.descriptors, map[uint64]int{}
	}
	q.mutex.Unlock()
	return errors.Join(err, syncAndClose(full))
}

// addDirectory is addInode for the directory at name below the descriptor parent.
func (q *syncQueue) addDirectory(parent int, name string) error {
	descriptor, err := openBeneath(parent, name, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeDescriptor(descriptor)
	return q.addInode(descriptor)
}

func (q *syncQueue) addUnsyncableChange() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasUnsyncableChange = true
}

// syncAndClose starts the writeback of all descriptors before it waits for one, so that they share a commit of the journal.
func syncAndClose(descriptors map[uint64]int) (err error) {
	for _, descriptor := range descriptors {
		// The fsync reports any error.
		_ = unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	}
	for _, descriptor := range descriptors {
		if err == nil {
			err = unix.Fsync(descriptor)
		}
		closeDescriptor(descriptor)
	}
	if err != nil {
		return fmt.Errorf("sync the received files: %w", err)
	}
	return nil
}

// syncAll makes all that was added below r durable. No other method may run meanwhile.
func (q *syncQueue) syncAll(r *root) error {
	err := syncAndClose(q.descriptors)
	if clear(q.descriptors); err != nil || !q.hasUnsyncableChange {
		return err
	}
	q.hasUnsyncableChange = false
	if err := r.commitMetadata(); err != nil {
		return fmt.Errorf("sync the received links and special files: %w", err)
	}
	return nil
}

// close releases the descriptors without syncing them.
func (q *syncQueue) close() {
	for _, descriptor := range q.descriptors {
		closeDescriptor(descriptor)
	}
}
