package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// merkleNode is an immutable node of the assignments tree, which has a leaf for every possible worker index.
// A subtree without workers is nil, and has the zero hash.
type merkleNode struct {
	children [2]*merkleNode
	hash     certificate.Hash
}

func (n *merkleNode) getHash() certificate.Hash {
	if n == nil {
		return certificate.Hash{}
	}
	return n.hash
}

func (n *merkleNode) getChild(side uint32) *merkleNode {
	if n == nil {
		return nil
	}
	return n.children[side]
}

func joinMerkleNodes(left, right *merkleNode) *merkleNode {
	if left == nil && right == nil {
		return nil
	}
	return &merkleNode{children: [2]*merkleNode{left, right}, hash: certificate.HashNode(left.getHash(), right.getHash())}
}

// proveLeaf returns the path from the leaf at index to n, a subtree of height, with capacity for one more sibling.
func (n *merkleNode) proveLeaf(height int, index uint32) *api.MerkleProof {
	const hashSize = len(certificate.Hash{})
	path := &api.MerkleProof{Index: uint64(index), Siblings: make([]byte, height*hashSize, (height+1)*hashSize)}
	for height--; height >= 0; height-- {
		side := index >> height & 1
		sibling := n.getChild(side ^ 1).getHash()
		copy(path.Siblings[height*hashSize:], sibling[:])
		n = n.getChild(side)
	}
	return path
}

// extendPath adds a level to path, at which the proven node is the child with side.
func extendPath(path *api.MerkleProof, side uint64, sibling certificate.Hash) {
	path.Index |= side << (len(path.Siblings) / len(sibling))
	path.Siblings = append(path.Siblings, sibling[:]...)
}

// replaceLeaf returns a copy of n, a subtree of height, in which the leaf at index has hash.
func (n *merkleNode) replaceLeaf(height, index uint32, hash certificate.Hash) *merkleNode {
	if height == 0 {
		return &merkleNode{hash: hash}
	}
	children, side := [2]*merkleNode{n.getChild(0), n.getChild(1)}, index>>(height-1)&1
	children[side] = children[side].replaceLeaf(height-1, index, hash)
	return joinMerkleNodes(children[0], children[1])
}
