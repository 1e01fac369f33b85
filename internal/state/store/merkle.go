package store

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// merkleTree is an immutable subtree of a tree that has a leaf for every possible index. A subtree without leaves is
// the zero value. A node holds the hashes of its children, so an update reads nothing outside the changed paths.
type merkleTree struct {
	// children is nil for a leaf.
	children *[2]merkleTree
	hash     certificate.Hash
}

var noChildren [2]merkleTree

func (t merkleTree) getChildren() *[2]merkleTree {
	if t.children == nil {
		return &noChildren
	}
	return t.children
}

func joinTrees(left, right merkleTree) merkleTree {
	if left.hash.IsZero() && right.hash.IsZero() {
		return merkleTree{}
	}
	return merkleTree{children: &[2]merkleTree{left, right}, hash: certificate.HashNode(left.hash, right.hash)}
}

// proveLeaf returns the path from the leaf at index to t, a subtree of height, with capacity for one more sibling.
func (t merkleTree) proveLeaf(height int, index uint32) *api.MerkleProof {
	const hashSize = len(certificate.Hash{})
	path := &api.MerkleProof{Index: uint64(index), Siblings: make([]byte, height*hashSize, (height+1)*hashSize)}
	for height--; height >= 0; height-- {
		side := index >> height & 1
		children := t.getChildren()
		copy(path.Siblings[height*hashSize:], children[side^1].hash[:])
		t = children[side]
	}
	return path
}

// extendPath adds a level to path, at which the proven node is the child with side.
func extendPath(path *api.MerkleProof, side uint64, sibling certificate.Hash) {
	path.Index |= side << (len(path.Siblings) / len(sibling))
	path.Siblings = append(path.Siblings, sibling[:]...)
}

// replaceLeaves returns a copy of t, a subtree of height, in which the leaves at the sorted indexes have the results of
// hashLeaf. The zero hash deletes a leaf.
func (t merkleTree) replaceLeaves(height uint32, indexes []uint32, hashLeaf func(uint32) certificate.Hash) merkleTree {
	if len(indexes) == 0 {
		return t
	}
	if height == 0 {
		return merkleTree{hash: hashLeaf(indexes[0])}
	}
	children, halves := t.getChildren(), splitIndexes(indexes, height-1)
	left := children[0].replaceLeaves(height-1, halves[0], hashLeaf)
	right := children[1].replaceLeaves(height-1, halves[1], hashLeaf)
	return joinTrees(left, right)
}

// splitIndexes divides the sorted indexes of a node between its children, which have childHeight.
func splitIndexes(indexes []uint32, childHeight uint32) [2][]uint32 {
	split, _ := slices.BinarySearch(indexes, (indexes[0]>>childHeight|1)<<childHeight)
	return [2][]uint32{indexes[:split], indexes[split:]}
}
