package volumecopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Receive applies the passes of a Sender to directory, which may hold the result of earlier calls, even after a power loss. After
// the last pass, once directory is durable, it calls finish, confirms that to the source, and returns nil. It changes nothing outside
// directory, whatever it receives.
func Receive(ctx context.Context, stream Stream, directory string, finish func() error) error {
	r, err := openRoot(directory)
	if err != nil {
		return err
	}
	defer r.close()
	frames, jobs, syncs := &frameStream{stream: stream}, newJobGroup(ctx), &syncQueue{descriptors: map[uint64]int{}}
	defer syncs.close()
	if err = sendManifest(r, frames, jobs, syncs); err == nil {
		err = receivePasses(r, frames, jobs, syncs)
	}
	// A job's error, such as a full disk, precedes the failure of the connection.
	if jobErr := jobs.waitForJobs(); jobErr != nil {
		err = jobErr
	}
	if jobs.fail(nil); err != nil {
		return err
	}
	if err := finish(); err != nil {
		return err
	}
	return frames.writeStep(stepFinish)
}

// RefuseCompleteCopy replaces Receive once that has called finish. The first pass of the source then ends with ErrComplete.
func RefuseCompleteCopy(stream Stream) error {
	return (&frameStream{stream: stream}).writeStep(stepFinish)
}

func receivePasses(r *root, frames *frameStream, jobs *jobGroup, syncs *syncQueue) error {
	for jobs.ctx.Err() == nil {
		buffer := getDataBuffer()
		frame, data, err := frames.readFrame(buffer[:])
		if err != nil {
			return err
		}
		applyFrame := func() error {
			defer dataBuffers.Put(buffer)
			return r.applyEntries(frame.Entries, data, syncs)
		}
		switch frame.Step {
		case stepParallel:
			jobs.queueJob(applyFrame)
		case stepOrdered:
			jobs.runJob(applyFrame)
		case stepBarrier, stepSync, stepFinish:
			dataBuffers.Put(buffer)
			if err := endStep(r, frames, jobs, syncs, frame.Step); err != nil || frame.Step == stepFinish {
				return err
			}
		default:
			return fmt.Errorf("the source sent the unexpected step %v", frame.Step)
		}
	}
	return context.Cause(jobs.ctx)
}

func endStep(r *root, frames *frameStream, jobs *jobGroup, syncs *syncQueue, step workerpb.TransferStep) error {
	if err := jobs.waitForJobs(); err != nil || step == stepBarrier {
		return err
	}
	if err := syncs.syncAll(r); err != nil {
		return err
	}
	if step == stepSync {
		return frames.writeStep(stepSync)
	}
	return nil
}

// entryWriter applies the entries of one frame.
type entryWriter struct {
	*root
	syncs *syncQueue
	// data is what remains of the frame's data.
	data []byte
	// parent is the open directory at parentPath, unless that is empty.
	parent     int
	parentPath string
	// hasChangedParent is set if an entry of parent has been created or removed since it was opened.
	hasChangedParent bool
}

func (r *root) applyEntries(entries []*workerpb.TransferEntry, data []byte, syncs *syncQueue) (err error) {
	if err := r.checkFreeSpace(); err != nil {
		return err
	}
	w := entryWriter{root: r, syncs: syncs, data: data}
	defer func() { err = cmp.Or(err, w.closeParent()) }()
	for _, entry := range entries {
		if err := w.applyEntry(entry); err != nil {
			return annotatePath(string(entry.Path), err)
		}
	}
	return nil
}

func (w *entryWriter) closeParent() (err error) {
	if w.hasChangedParent {
		err = w.syncs.addDirectory(w.parent, ".")
	}
	if w.parentPath != "" {
		closeDescriptor(w.parent)
	}
	w.parentPath, w.hasChangedParent = "", false
	return err
}

// openParent makes w.parent the directory that contains name, and returns the last element of name.
func (w *entryWriter) openParent(name string) (base string, err error) {
	if err := checkPath(name); err != nil {
		return "", err
	}
	directory, base := splitPath(name)
	if directory != w.parentPath {
		if err := w.closeParent(); err != nil {
			return "", err
		}
		if w.parent, err = openBeneath(w.descriptor, directory, unix.O_PATH|unix.O_DIRECTORY); err != nil {
			return "", err
		}
		w.parentPath = directory
	}
	return base, nil
}

func (w *entryWriter) applyEntry(entry *workerpb.TransferEntry) error {
	base, err := w.openParent(string(entry.Path))
	switch {
	case err != nil:
		return err
	case base == "." && (entry.Type != unix.S_IFDIR || entry.IsNew || len(entry.LinkPath) > 0):
		return errors.New("the root cannot be replaced")
	case entry.Type == 0:
		w.hasChangedParent = true
		return removeTree(w.parent, base)
	case len(entry.LinkPath) > 0:
		w.syncs.addUnsyncableChange()
		return w.createLink(base, string(entry.LinkPath))
	case entry.Type != unix.S_IFREG && (entry.Size != nil || len(entry.Extents) > 0):
		return errors.New("only a regular file has content")
	}
	opened, err := w.openEntry(base, entry)
	if err != nil {
		return err
	}
	defer closeDescriptor(opened.descriptor)
	if err = w.writeContent(&opened, entry); err == nil && entry.Metadata != nil {
		err = opened.writeMetadata(entry.Metadata)
	}
	if err != nil {
		return err
	}
	if !opened.isOpenForIO() {
		w.syncs.addUnsyncableChange()
		return nil
	}
	return w.syncs.addInode(opened.descriptor)
}

// replaceEntry calls create, which fails if base exists. It removes an entry that is no directory, and then calls create again.
func (w *entryWriter) replaceEntry(base string, create func() error) error {
	w.hasChangedParent = true
	if err := create(); !errors.Is(err, unix.EEXIST) {
		return err
	}
	if err := unix.Unlinkat(w.parent, base, 0); err != nil {
		return err
	}
	return create()
}

func (w *entryWriter) createLink(base, linkPath string) error {
	linked := entryWriter{root: w.root}
	defer linked.closeParent() //nolint:errcheck // It has no change to sync.
	linkedBase, err := linked.openParent(linkPath)
	if err != nil {
		return err
	}
	// Without flags, a link to a symbolic link does not follow it.
	return w.replaceEntry(base, func() error { return unix.Linkat(linked.parent, linkedBase, w.parent, base, 0) })
}

func (w *entryWriter) openEntry(base string, entry *workerpb.TransferEntry) (opened inode, err error) {
	if entry.IsNew {
		err = w.replaceEntry(base, func() (err error) {
			switch entry.Type {
			case unix.S_IFREG:
				opened.descriptor, err = unix.Openat(w.parent, base, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
				return err
			case unix.S_IFDIR:
				return unix.Mkdirat(w.parent, base, 0o700)
			case unix.S_IFLNK:
				return unix.Symlinkat(string(entry.SymlinkTarget), w.parent, base)
			case unix.S_IFIFO, unix.S_IFSOCK, unix.S_IFCHR:
				// The character device 0:0 is a whiteout of overlayfs, and has no driver. No entry can state another number.
				return unix.Mknodat(w.parent, base, entry.Type|0o600, 0)
			}
			return fmt.Errorf("an entry of the type %#o cannot be created", entry.Type)
		})
		if err != nil || entry.Type == unix.S_IFREG {
			opened.status.Mode = entry.Type
			return opened, err
		}
	}
	return w.openInode(w.parent, base, entry.Type, unix.O_WRONLY)
}

func (w *entryWriter) writeContent(file *inode, entry *workerpb.TransferEntry) error {
	size := file.status.Size
	for _, extent := range entry.Extents {
		if extent.Offset < 0 || extent.Length <= 0 || extent.Offset+extent.Length < 0 || !extent.IsHole && extent.Length > int64(len(w.data)) {
			return fmt.Errorf("the extent of %d bytes at %d is invalid", extent.Length, extent.Offset)
		}
		if extent.IsHole {
			if err := file.punchHole(extent.Offset, extent.Length); err != nil {
				return err
			}
			continue
		}
		data, write := w.data[:extent.Length], file.writeData
		if w.data = w.data[extent.Length:]; entry.IsSparse {
			write = file.writeSparseData
		} else {
			size = max(size, extent.Offset+extent.Length)
		}
		if err := write(extent.Offset, data); err != nil {
			return err
		}
	}
	if entry.Size != nil && (*entry.Size != size || entry.IsSparse) {
		return unix.Ftruncate(file.descriptor, *entry.Size)
	}
	if entry.Size == nil && len(entry.Extents) > 0 {
		// This is a part of a large file. Starting its writeback now shortens the sync, which reports any error.
		first, last := entry.Extents[0], entry.Extents[len(entry.Extents)-1]
		_ = unix.SyncFileRange(file.descriptor, first.Offset, last.Offset+last.Length-first.Offset, unix.SYNC_FILE_RANGE_WRITE)
	}
	return nil
}

func (i *inode) writeData(offset int64, data []byte) error {
	for len(data) > 0 {
		count, err := unix.Pwrite(i.descriptor, data, offset)
		if err != nil {
			return err
		}
		offset, data = offset+int64(count), data[count:]
	}
	return nil
}

func (i *inode) punchHole(offset, length int64) error {
	if err := unix.Fallocate(i.descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length); err != nil {
		return fmt.Errorf("punch a hole: %w", err)
	}
	return nil
}

var zeroPage [pageBytes]byte

// writeSparseData writes each run of pages of zeros as a hole.
func (i *inode) writeSparseData(offset int64, data []byte) error {
	isZeroAt := func(start int) bool {
		page := data[start:min(start+pageBytes, len(data))]
		return bytes.Equal(page, zeroPage[:len(page)])
	}
	for start := 0; start < len(data); {
		isZero, end := isZeroAt(start), start+pageBytes
		for end < len(data) && isZeroAt(end) == isZero {
			end += pageBytes
		}
		end = min(end, len(data))
		var err error
		if isZero {
			err = i.punchHole(offset+int64(start), int64(end-start))
		} else {
			err = i.writeData(offset+int64(start), data[start:end])
		}
		if start = end; err != nil {
			return err
		}
	}
	return nil
}
