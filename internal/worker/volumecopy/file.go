package volumecopy

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

var errDevice = errors.New("a device file cannot be moved, so remove it")

// sendFile makes the target's entry equal to the one that name has below parent. It changes previous, which is nil or the object
// of the entry's node, or else gives the node a new object. After an error for which hasVanished holds, it has changed nothing.
func (p *pass) sendFile(b *batch, parent int, name string, entry *fileEntry, previous *fileObject) error {
	if previous != nil && previous.stamp == entry.stamp {
		return nil
	}
	change := &workerpb.TransferEntry{Path: []byte(entry.getPath()), Type: entry.fileType}
	if err := checkPath(string(change.Path)); err != nil {
		return err
	}
	opened, err := p.root.openInode(parent, name, entry.fileType, unix.O_RDONLY)
	if err != nil {
		return err
	}
	nextStamp := p.takeStamp(&opened)
	blocks, err := describeInode(&opened, change)
	if err != nil {
		closeDescriptor(opened.descriptor)
		return err
	}
	object := previous
	if change.IsNew = previous == nil || previous.fileType != unix.S_IFREG || entry.fileType != unix.S_IFREG; change.IsNew {
		object = &fileObject{fileType: entry.fileType}
		entry.parent.node.isOutdated.Store(true)
	}
	previousBlocks := object.blocks
	entry.node.object, object.stamp, object.blocks = object, nextStamp, blocks
	holes := listNewHoles(&opened, previousBlocks, blocks)
	if len(blocks) > maxSmallFileBlocks || len(holes) > maxSmallFileBlocks {
		return p.sendLargeFile(&opened, change, holes, previousBlocks, blocks)
	}
	defer closeDescriptor(opened.descriptor)
	change.Extents = holes
	if err := p.addChangedBlocks(b, &opened, change, previousBlocks, blocks); err != nil {
		return err
	}
	return b.addEntry(change)
}

// describeInode sets all fields of change that describe opened, except for the extents, and returns the blocks of a regular file.
func describeInode(opened *inode, change *workerpb.TransferEntry) (blocks []block, err error) {
	if change.Metadata, err = opened.readMetadata(); err != nil {
		return nil, err
	}
	switch change.Type {
	case unix.S_IFREG:
		change.Size, change.IsSparse = new(opened.status.Size), opened.isSparse()
		return opened.listBlocks()
	case unix.S_IFLNK:
		buffer := make([]byte, maxPathBytes+1)
		length, err := unix.Readlinkat(opened.descriptor, "", buffer)
		change.SymlinkTarget = slices.Clone(buffer[:max(length, 0)])
		return nil, err
	case unix.S_IFBLK, unix.S_IFCHR:
		if change.Type == unix.S_IFBLK || opened.status.Rdev != 0 {
			return nil, errDevice
		}
	}
	return nil, nil
}

// listNewHoles returns the ranges within the file of the previous blocks that it no longer has.
func listNewHoles(file *inode, previous, blocks []block) (holes []*workerpb.TransferExtent) {
	for _, earlier := range previous {
		if earlier.index <= (file.status.Size-1)/blockBytes && file.status.Size > 0 && findBlock(blocks, earlier.index) == nil {
			holes = appendExtent(holes, earlier.index*blockBytes, blockBytes, true)
		}
	}
	return holes
}

// appendExtent extends the last of extents if the new one continues it.
func appendExtent(extents []*workerpb.TransferExtent, offset, length int64, isHole bool) []*workerpb.TransferExtent {
	if count := len(extents); count > 0 && extents[count-1].IsHole == isHole && extents[count-1].Offset+extents[count-1].Length == offset {
		extents[count-1].Length += length
		return extents
	}
	return append(extents, &workerpb.TransferExtent{Offset: offset, Length: length, IsHole: isHole})
}

// addChangedBlocks hashes blocks, and adds those that previous lacks to change and to the data of b.
func (p *pass) addChangedBlocks(b *batch, file *inode, change *workerpb.TransferEntry, previous, blocks []block) error {
	byteCount := 0
	for position := range blocks {
		current := &blocks[position]
		data := b.getSpace(file.getBlockLength(current.index))
		if err := file.readBlock(current, data); err != nil {
			return err
		}
		if earlier := findBlock(previous, current.index); earlier == nil || earlier.hash != current.hash {
			b.data = b.data[:len(b.data)+len(data)]
			change.Extents = appendExtent(change.Extents, current.index*blockBytes, int64(len(data)), false)
		}
		byteCount += len(data)
	}
	if p.isFirst {
		p.copiedBytes.Add(int64(byteCount))
	}
	return nil
}

// sendLargeFile sends the size and the holes of change, then the blocks in parallel, and the metadata after the next barrier.
// It closes file.
func (p *pass) sendLargeFile(file *inode, change *workerpb.TransferEntry, holes []*workerpb.TransferExtent, previous, blocks []block) error {
	p.addLateEntry(&workerpb.TransferEntry{Path: change.Path, Type: change.Type, Metadata: change.Metadata})
	change.Metadata = nil
	if err := p.frames.sendBatch(stepOrdered, func(b *batch) error {
		err := b.addEntry(change)
		for extents := range slices.Chunk(holes, blocksPerJob) {
			if err == nil {
				err = b.addEntry(&workerpb.TransferEntry{Path: change.Path, Type: change.Type, Extents: extents})
			}
		}
		return err
	}); err != nil {
		closeDescriptor(file.descriptor)
		return err
	}
	p.jobs.startBlockJobs(file, blocks, func(chunk []block) error {
		return p.frames.sendBatch(stepParallel, func(b *batch) error {
			for part := range slices.Chunk(chunk, maxSmallFileBlocks) {
				partChange := &workerpb.TransferEntry{Path: change.Path, Type: change.Type, IsSparse: change.IsSparse}
				err := annotatePath(string(change.Path), p.addChangedBlocks(b, file, partChange, previous, part))
				if err == nil && len(partChange.Extents) > 0 {
					err = b.addEntry(partChange)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
	return nil
}
