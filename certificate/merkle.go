package certificate

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
)

// Both Merkle trees are perfect binary trees. A subtree without leaves has the zero hash, and leaves and inner
// nodes are hashed under different prefixes, so neither can pass for the other.

const maxMerkleDepth = 32

// HashLeaf returns the Merkle hash of a leaf.
func HashLeaf(leaf []byte) Hash { return HashTagged("quorate/leaf/v1", leaf) }

// HashNode returns the Merkle hash of an inner node.
func HashNode(left, right Hash) Hash {
	var input [1 + 2*len(Hash{})]byte
	input[0] = 1
	copy(input[1:], left[:])
	copy(input[1+len(left):], right[:])
	return sha256.Sum256(input[:])
}

// VerifyMerkleProof checks that leaf is at proof.Index in the tree with root.
func VerifyMerkleProof(root Hash, leaf []byte, proof *api.MerkleProof) error {
	siblings, index := proof.GetSiblings(), proof.GetIndex()
	depth := len(siblings) / len(Hash{})
	if len(siblings)%len(Hash{}) != 0 || depth > maxMerkleDepth || index>>depth != 0 {
		return fmt.Errorf("malformed Merkle proof: index %d with %d bytes of siblings", index, len(siblings))
	}
	node := HashLeaf(leaf)
	for ; len(siblings) > 0; siblings, index = siblings[len(Hash{}):], index>>1 {
		if index&1 == 0 {
			node = HashNode(node, Hash(siblings))
		} else {
			node = HashNode(Hash(siblings), node)
		}
	}
	if node != root {
		return errors.New("the Merkle proof does not lead to the certified root")
	}
	return nil
}

// MerkleTree is an immutable tree over a list of leaves.
type MerkleTree struct {
	// levels[0] holds the leaf hashes, and the last level the root.
	levels [][]Hash
}

// NewMerkleTree builds the tree of leaves.
func NewMerkleTree(leaves [][]byte) *MerkleTree {
	level := make([]Hash, len(leaves))
	for index, leaf := range leaves {
		level[index] = HashLeaf(leaf)
	}
	tree := &MerkleTree{levels: [][]Hash{level}}
	for len(level) > 1 {
		parents := make([]Hash, (len(level)+1)/2)
		for index := range parents {
			parents[index] = HashNode(level[2*index], getNode(level, 2*index+1))
		}
		tree.levels, level = append(tree.levels, parents), parents
	}
	return tree
}

func getNode(level []Hash, index int) Hash {
	if index < len(level) {
		return level[index]
	}
	return Hash{}
}

// Root returns the root hash, which is zero for an empty tree.
func (t *MerkleTree) Root() Hash { return getNode(t.levels[len(t.levels)-1], 0) }

// Prove returns the proof of leaf index.
func (t *MerkleTree) Prove(index int) *api.MerkleProof {
	depth := len(t.levels) - 1
	proof := &api.MerkleProof{Index: uint64(index), Siblings: make([]byte, 0, depth*len(Hash{}))}
	for height, level := range t.levels[:depth] {
		sibling := getNode(level, index>>height^1)
		proof.Siblings = append(proof.Siblings, sibling[:]...)
	}
	return proof
}
