package directory

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/quorate/quorate/certificate"
)

// path is the position of a key: a prefix of its hash, so that tries are balanced whatever the keys.
type path [pathBits / 8]byte

const pathBits = 192

func computePath(key string) path {
	hash := sha256.Sum256([]byte(key))
	return path(hash[:])
}

func (p *path) getSide(bit uint8) uint8 { return p[bit/8] >> (7 - bit%8) & 1 }

// findFirstDifference returns the first bit in which p and other differ, or pathBits.
func (p *path) findFirstDifference(other path) uint8 {
	for index := range p {
		if difference := p[index] ^ other[index]; difference != 0 {
			return uint8(8*index + bits.LeadingZeros8(difference))
		}
	}
	return pathBits
}

type nodeKind uint8

const (
	kindEmpty nodeKind = iota
	kindLeaf
	kindBranch
	// kindPruned is a subtree outside a selection, of which only the hash is known.
	kindPruned
	// kindReference occurs only in proofs. It stands for a subtree that the verifier has.
	kindReference
)

// Node is a persistent crit-bit Merkle trie, whose shape depends only on its keys. nil is the empty trie. A sealed trie is
// immutable.
type Node struct {
	// Key, Value and Nested are the content of a leaf, and must not be modified.
	Key    string
	Value  []byte
	Nested *Node

	// The fields of a branch are adjacent, so that a walk usually reads one cache line of it.
	children  [2]*Node
	leafCount uint32
	kind      nodeKind
	// bit is the first bit in which the paths below a branch differ.
	bit      uint8
	isSealed bool
	// height is that of the block that sealed the node, or 0. It is not hashed, and only keeps proofs short.
	height uint64
	hash   certificate.Hash
}

// Len returns the number of keys.
func (n *Node) Len() int {
	if n == nil {
		return 0
	}
	return int(n.leafCount)
}

// GetHash returns the hash of a sealed trie, which is zero for the empty one.
func (n *Node) GetHash() certificate.Hash {
	if n == nil {
		return certificate.Hash{}
	}
	return n.hash
}

// findClosest returns the node at which the search for target ends.
func (n *Node) findClosest(target *path) *Node {
	for n != nil && n.kind == kindBranch {
		n = n.children[target.getSide(n.bit)]
	}
	return n
}

// FindNested returns the trie under key, or nil.
func (n *Node) FindNested(key string) *Node { return n.findNested(key, new(computePath(key))) }

func (n *Node) findNested(key string, target *path) *Node {
	if leaf := n.findClosest(target); leaf != nil && leaf.Key == key {
		return leaf.Nested
	}
	return nil
}

// ListLeaves iterates over the leaves that are not pruned, in the order of their paths.
func (n *Node) ListLeaves() iter.Seq[*Node] {
	return func(yield func(*Node) bool) { n.visitLeaves(yield) }
}

func (n *Node) visitLeaves(yield func(*Node) bool) bool {
	if n != nil && n.kind == kindLeaf {
		return yield(n)
	}
	return n == nil || n.children[0].visitLeaves(yield) && n.children[1].visitLeaves(yield)
}

// Set returns a trie in which key has value and nested, or is absent if both are nil. It returns n if that changes nothing.
func (n *Node) Set(key string, value []byte, nested *Node) *Node {
	return n.setLeaf(key, value, nested, false)
}

// setLeaf is Set. With isExclusive, no other trie has an unsealed branch of n, so it overwrites those instead of copying them.
func (n *Node) setLeaf(key string, value []byte, nested *Node, isExclusive bool) *Node {
	return n.setAtPath(computePath(key), key, value, nested, isExclusive)
}

func (n *Node) setAtPath(target path, key string, value []byte, nested *Node, isExclusive bool) *Node {
	closest := n.findClosest(&target)
	isPresent := closest != nil && closest.Key == key
	if value == nil && nested == nil {
		if isPresent {
			return n.replaceLeaf(&target, pathBits, nil, isExclusive)
		}
		return n
	}
	if isPresent && closest.Nested == nested && bytes.Equal(closest.Value, value) {
		return n
	}
	leaf := &Node{kind: kindLeaf, leafCount: 1, Key: key, Value: value, Nested: nested}
	switch {
	case closest == nil:
		return leaf
	case isPresent:
		return n.replaceLeaf(&target, pathBits, leaf, isExclusive)
	}
	return n.replaceLeaf(&target, target.findFirstDifference(computePath(closest.Key)), leaf, isExclusive)
}

// replaceLeaf adds leaf under a new branch at bit or, if bit is pathBits, replaces the leaf at target. leaf may then be nil.
func (n *Node) replaceLeaf(target *path, bit uint8, leaf *Node, isExclusive bool) *Node {
	sibling, child := n, leaf
	if n.kind == kindBranch && n.bit < bit {
		side := target.getSide(n.bit)
		sibling, child = n.children[side^1], n.children[side].replaceLeaf(target, bit, leaf, isExclusive)
		if bit = n.bit; child == nil {
			return sibling
		}
		if isExclusive && !n.isSealed {
			n.children[side], n.leafCount = child, sibling.leafCount+child.leafCount
			return n
		}
	} else if bit == pathBits {
		return leaf
	}
	branch, side := &Node{kind: kindBranch, bit: bit, leafCount: sibling.leafCount + child.leafCount}, target.getSide(bit)
	branch.children[side], branch.children[side^1] = child, sibling
	return branch
}

// Seal hashes the nodes that Set has created, in the block at height.
func (n *Node) Seal(height uint64) {
	if n == nil || n.isSealed {
		return
	}
	for _, child := range [...]*Node{n.children[0], n.children[1], n.Nested} {
		child.Seal(height)
	}
	n.hash, n.height, n.isSealed = n.computeHash(), height, true
}

func (n *Node) computeHash() certificate.Hash {
	input := n.appendHeader(make([]byte, 0, 128))
	if n.kind == kindLeaf {
		return sha256.Sum256(n.Nested.appendHash(input))
	}
	return sha256.Sum256(n.children[1].appendHash(n.children[0].appendHash(input)))
}

func (n *Node) appendHash(buffer []byte) []byte {
	if n == nil {
		return append(buffer, make([]byte, len(certificate.Hash{}))...)
	}
	return append(buffer, n.hash[:]...)
}

// appendHeader appends a self-delimiting encoding of a leaf or a branch, without its subtrees.
func (n *Node) appendHeader(buffer []byte) []byte {
	if buffer = append(buffer, byte(n.kind)); n.kind == kindBranch {
		return binary.AppendUvarint(append(buffer, n.bit), uint64(n.leafCount))
	}
	buffer = append(binary.AppendUvarint(buffer, uint64(len(n.Key))), n.Key...)
	return append(binary.AppendUvarint(buffer, uint64(len(n.Value))), n.Value...)
}
