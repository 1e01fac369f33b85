package volumecopy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The target reads what its directory really has at the start of each connection. Nothing else is stored, so no crash of either
// side can leave a record that disagrees with the data. An earlier connection may not have synced what it has left, so all of that is synced again.

const encodedBlockBytes = 8 + len(block{}.hash)

// manifestWriter lists the target's directory. Each entry follows that of its directory.
type manifestWriter struct {
	*root
	frames *frameStream
	jobs   *jobGroup
	syncs  *syncQueue
}

func sendManifest(r *root, frames *frameStream, jobs *jobGroup, syncs *syncQueue) error {
	jobs.runJob(func() error { return manifestWriter{r, frames, jobs, syncs}.sendDirectory(".") })
	if err := jobs.waitForJobs(); err != nil {
		return err
	}
	return frames.writeStep(stepSync)
}

func (m manifestWriter) sendDirectory(directory string) error {
	entries, err := m.listPath(directory)
	if err == nil {
		err = m.syncs.addDirectory(m.descriptor, directory)
	}
	if err != nil {
		return annotatePath(directory, err)
	}
	for chunk := range slices.Chunk(entries, namesPerJob) {
		m.jobs.startJob(func() error { return m.sendEntries(directory, chunk) })
	}
	return nil
}

func (r *root) listPath(directory string) ([]fs.DirEntry, error) {
	descriptor, err := openBeneath(r.descriptor, directory, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer closeDescriptor(descriptor)
	return listDirectory(descriptor)
}

func (m manifestWriter) sendEntries(directory string, entries []fs.DirEntry) error {
	var deferred []func() error
	err := m.frames.sendBatch(stepManifest, func(b *batch) error {
		for _, listed := range entries {
			name := joinPath(directory, listed.Name())
			entry, job, err := m.describeEntry(b, name)
			if err != nil {
				return annotatePath(name, err)
			}
			if err := b.addEntry(entry); err != nil {
				return err
			}
			if job != nil {
				deferred = append(deferred, job)
			}
		}
		return nil
	})
	for index := 0; index < len(deferred) && err == nil; index++ {
		m.jobs.startJob(deferred[index])
	}
	return err
}

// describeEntry also returns the job, if any, that sends what must follow the entry.
func (m manifestWriter) describeEntry(b *batch, name string) (_ *workerpb.TransferEntry, job func() error, _ error) {
	var status unix.Stat_t
	if err := unix.Fstatat(m.descriptor, name, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return nil, nil, err
	}
	entry := &workerpb.TransferEntry{Path: []byte(name), Type: getType(&status)}
	if entry.Type == unix.S_IFDIR {
		return entry, func() error { return m.sendDirectory(name) }, nil
	}
	if status.Nlink > 1 {
		entry.Inode = status.Ino
	}
	if status.Nlink > 1 || entry.Type != unix.S_IFREG {
		m.syncs.addUnsyncableChange()
	}
	switch {
	case entry.Type != unix.S_IFREG:
		return entry, nil, nil
	case status.Size > maxSmallFileBlocks*blockBytes:
		return entry, func() error { return annotatePath(name, m.sendLargeFile(name)) }, nil
	}
	file, blocks, err := m.openBlocks(name)
	if err != nil {
		return nil, nil, err
	}
	defer closeDescriptor(file.descriptor)
	entry.BlockHashes, err = hashBlocks(b, &file, blocks)
	return entry, nil, err
}

func (m manifestWriter) openBlocks(name string) (file inode, blocks []block, err error) {
	if file, err = m.openInode(m.descriptor, name, unix.S_IFREG, unix.O_RDONLY); err != nil {
		return file, nil, err
	}
	if blocks, err = file.listBlocks(); err == nil {
		err = m.syncs.addInode(file.descriptor)
	}
	if err != nil {
		closeDescriptor(file.descriptor)
	}
	return file, blocks, err
}

func (m manifestWriter) sendLargeFile(name string) error {
	file, blocks, err := m.openBlocks(name)
	if err != nil {
		return err
	}
	m.jobs.startBlockJobs(&file, blocks, func(chunk []block) error {
		return m.frames.sendBatch(stepManifest, func(b *batch) error {
			hashes, err := hashBlocks(b, &file, chunk)
			if err != nil {
				return annotatePath(name, err)
			}
			return b.addEntry(&workerpb.TransferEntry{Path: []byte(name), Type: unix.S_IFREG, BlockHashes: hashes})
		})
	})
	return nil
}

func hashBlocks(b *batch, file *inode, blocks []block) (encoded []byte, _ error) {
	for _, hashed := range blocks {
		if err := file.readBlock(&hashed, b.getSpace(file.getBlockLength(hashed.index))); err != nil {
			return nil, err
		}
		encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(hashed.index)), hashed.hash[:]...)
	}
	return encoded, nil
}

// manifestReader builds the source's index from the manifest.
type manifestReader struct {
	directories map[string]*directoryNode
	linked      map[uint64]*fileObject
	// remainingBytes bounds the memory that a faulty target can make the source use.
	remainingBytes int64
	files          []*fileObject
}

// errManifestTooLarge is the error for a target that describes far more than the source has.
var errManifestTooLarge = errors.New("the new copy has far more files than the old one")

// readManifest returns the index of the target's directory. Its entries may take maxBytes.
func readManifest(frames *frameStream, maxBytes int64) (*directoryNode, error) {
	m := manifestReader{directories: map[string]*directoryNode{".": newDirectoryNode()}, linked: map[uint64]*fileObject{}, remainingBytes: maxBytes}
	for {
		frame, _, err := frames.readFrame(nil)
		switch {
		case err != nil:
			return nil, err
		case frame.Step == stepSync:
			for _, object := range m.files {
				object.sortBlocks()
			}
			return m.directories["."], nil
		case frame.Step == stepFinish:
			return nil, ErrComplete
		case frame.Step != stepManifest:
			return nil, fmt.Errorf("the target sent the unexpected step %v", frame.Step)
		}
		for _, entry := range frame.Entries {
			if err := m.addEntry(entry); err != nil {
				return nil, annotatePath(string(entry.Path), err)
			}
		}
	}
}

func (m *manifestReader) addEntry(entry *workerpb.TransferEntry) error {
	name := string(entry.Path)
	directory, base := splitPath(name)
	parent := m.directories[directory]
	if m.remainingBytes -= int64(indexBytesPerEntry + len(name) + len(entry.BlockHashes)); m.remainingBytes < 0 {
		return errManifestTooLarge
	}
	if checkPath(name) != nil || name == "." || parent == nil || len(entry.BlockHashes)%encodedBlockBytes != 0 {
		return errors.New("the target sent an invalid entry")
	}
	if entry.Type == unix.S_IFDIR {
		m.directories[name] = newDirectoryNode()
		parent.directories[base] = m.directories[name]
		return nil
	}
	node := parent.files[base]
	if node == nil {
		node = &fileNode{object: m.linked[entry.Inode]}
		if parent.files[base] = node; node.object == nil {
			node.object = &fileObject{fileType: entry.Type, isLinked: entry.Inode != 0}
			m.files = append(m.files, node.object)
		}
		if entry.Inode != 0 {
			m.linked[entry.Inode] = node.object
		}
	}
	for encoded := range slices.Chunk(entry.BlockHashes, encodedBlockBytes) {
		node.object.blocks = append(node.object.blocks, block{int64(binary.BigEndian.Uint64(encoded)), [24]byte(encoded[8:])})
	}
	return nil
}
