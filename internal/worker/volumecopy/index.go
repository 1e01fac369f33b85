package volumecopy

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// The index describes the target's directory as it is once the target has applied all frames. A pass changes both together, so
// it may skip any entry that changes under it.

// directoryNode is a directory of the target.
type directoryNode struct {
	directories map[string]*directoryNode
	files       map[string]*fileNode
	// stamp is that of the source's directory whose entries and metadata the node has.
	stamp stamp
	// isOutdated is set while the metadata has to be sent, which every change of an entry requires.
	isOutdated atomic.Bool
}

func newDirectoryNode() *directoryNode {
	return &directoryNode{directories: map[string]*directoryNode{}, files: map[string]*fileNode{}}
}

// fileNode is an entry that is no directory. Its object is nil while the target lacks it.
type fileNode struct{ object *fileObject }

// fileObject is an inode of the target. Hard links share one.
type fileObject struct {
	fileType uint32
	// isLinked is set once several nodes may have the object.
	isLinked bool
	// stamp is that of the source's inode whose content and metadata the object has.
	stamp  stamp
	blocks []block
}

// sortBlocks also removes the duplicates that a manifest has for each further link.
func (o *fileObject) sortBlocks() {
	slices.SortFunc(o.blocks, func(left, right block) int { return cmp.Compare(left.index, right.index) })
	o.blocks = slices.CompactFunc(o.blocks, func(left, right block) bool { return left.index == right.index })
}

// findBlock returns the block with index among the sorted blocks, or nil.
func findBlock(blocks []block, index int64) *block {
	if position, found := slices.BinarySearchFunc(blocks, index, func(b block, index int64) int { return cmp.Compare(b.index, index) }); found {
		return &blocks[position]
	}
	return nil
}
