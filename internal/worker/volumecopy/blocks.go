package volumecopy

import (
	"crypto/sha256"
	"errors"
	"sync"

	"golang.org/x/sys/unix"
)

// block is a part of a file that is not entirely a hole.
type block struct {
	index int64
	// hash is the start of the SHA-256 of the block's bytes up to the end of the file.
	hash [24]byte
}

// isSparse reports whether the file has holes. The pages of zeros in other files stay allocated.
func (i *inode) isSparse() bool { return i.status.Blocks*512 < i.status.Size }

// listBlocks returns the blocks of a regular file in order, without their hashes.
func (i *inode) listBlocks() (blocks []block, err error) {
	size := i.status.Size
	for offset := int64(0); offset < size; {
		start, end := offset, size
		if i.isSparse() {
			if start, err = unix.Seek(i.descriptor, offset, unix.SEEK_DATA); err == nil {
				end, err = unix.Seek(i.descriptor, start, unix.SEEK_HOLE)
			}
			if errors.Is(err, unix.ENXIO) || err == nil && start >= size {
				break
			} else if err != nil {
				return nil, err
			}
		}
		lastIndex := (max(min(end, size), start+1) - 1) / blockBytes
		for index := start / blockBytes; index <= lastIndex; index++ {
			blocks = append(blocks, block{index: index})
		}
		if lastIndex == (size-1)/blockBytes {
			break
		}
		offset = (lastIndex + 1) * blockBytes
	}
	return blocks, nil
}

func (i *inode) getBlockLength(index int64) int {
	return int(min(blockBytes, i.status.Size-index*blockBytes))
}

// readBlock fills buffer, which has the length of b, and sets the hash of b. A file that has shrunk since its status reads as zeros.
func (i *inode) readBlock(b *block, buffer []byte) error {
	for filled := 0; filled < len(buffer); {
		count, err := unix.Pread(i.descriptor, buffer[filled:], b.index*blockBytes+int64(filled))
		if err != nil {
			return err
		}
		if filled += count; count == 0 {
			clear(buffer[filled:])
			break
		}
	}
	hash := sha256.Sum256(buffer)
	copy(b.hash[:], hash[:])
	return nil
}

// dataBuffers holds the buffers for the data of one frame.
var dataBuffers = sync.Pool{New: func() any { return new([maxDataBytes]byte) }}

func getDataBuffer() *[maxDataBytes]byte { return dataBuffers.Get().(*[maxDataBytes]byte) }
