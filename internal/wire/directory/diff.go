package directory

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/quorate/quorate/certificate"
)

// A diff turns one version of the whole directory into another. It is a list of edits that ends with editEnd. Each edit is
// its kind, and a key after its length.
type editKind byte

const (
	editEnd editKind = iota
	editDelete
	// editSet continues with the value after its length, and the diff of the nested trie.
	editSet
	// editShare continues with the value after its length, and the index of an earlier editSet of the service level, whose
	// endpoints the leaf has too.
	editShare
)

var errInvalidDiff = errors.New("the directory diff does not lead to the stated root")

// EncodeDiff returns the diff from previous to next, which are sealed directories. Its size and its time depend only on
// the changes.
func EncodeDiff(previous, next *Node) []byte {
	return EncodeInScratch(func(buffer []byte) []byte {
		encoder := diffEncoder{diff: buffer, endpointIndexes: map[*Node]uint64{}}
		encoder.appendEdits(previous, next, scopeLevel)
		return encoder.diff
	})
}

type diffEncoder struct {
	diff []byte
	// endpointIndexes has the index of the editSet of each trie of endpoints in diff.
	endpointIndexes map[*Node]uint64
}

func (e *diffEncoder) appendEdits(previous, next *Node, level int) {
	VisitChangedLeaves(previous, next, func(previousLeaf, leaf *Node) {
		if leaf == nil {
			e.diff = appendField(append(e.diff, byte(editDelete)), previousLeaf.Key)
			return
		}
		if level == serviceLevel {
			if index, isShared := e.endpointIndexes[leaf.Nested]; isShared {
				e.appendLeaf(editShare, leaf)
				e.diff = binary.AppendUvarint(e.diff, index)
				return
			}
			e.endpointIndexes[leaf.Nested] = uint64(len(e.endpointIndexes))
		}
		e.appendLeaf(editSet, leaf)
		e.appendEdits(cmp.Or(previousLeaf, &Node{}).Nested, leaf.Nested, level+1)
	})
	e.diff = append(e.diff, byte(editEnd))
}

func (e *diffEncoder) appendLeaf(kind editKind, leaf *Node) {
	e.diff = appendField(appendField(append(e.diff, byte(kind)), leaf.Key), leaf.Value)
}

func appendField[T string | []byte](buffer []byte, field T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// ApplyDiff returns previous with the edits of diff, if the result has rootHash. The new nodes count as changed at height.
func ApplyDiff(previous *Node, diff []byte, rootHash certificate.Hash, height uint64) (*Node, error) {
	decoder := diffDecoder{verifier: verifier{remaining: diff}}
	next := decoder.applyEdits(previous, scopeLevel)
	if next.Seal(height); decoder.err != nil || len(decoder.remaining) > 0 || next.GetHash() != rootHash {
		return nil, errInvalidDiff
	}
	return next, nil
}

type diffDecoder struct {
	verifier
	// endpoints holds the result of each editSet of the service level.
	endpoints []*Node
}

func (d *diffDecoder) applyEdits(n *Node, level int) *Node {
	for {
		kind := editKind(d.readByte())
		if kind == editEnd || !d.require(kind <= editShare && level <= endpointLevel, errInvalidDiff) {
			return n
		}
		key := string(d.readBytes(d.readUvarint()))
		if kind == editDelete {
			n = n.setLeaf(key, nil, nil, true)
			continue
		}
		// A nil value would delete a leaf without a nested trie.
		value := append([]byte{}, d.readBytes(d.readUvarint())...)
		n = n.setLeaf(key, value, d.readNested(kind, n, key, level), true)
	}
}

// readNested returns the new trie under key in n, a trie of level.
func (d *diffDecoder) readNested(kind editKind, n *Node, key string, level int) (nested *Node) {
	if kind == editShare {
		if index := d.readUvarint(); d.require(level == serviceLevel && index < uint64(len(d.endpoints)), errInvalidDiff) {
			nested = d.endpoints[index]
		}
		return nested
	}
	if level < endpointLevel {
		nested = n.FindNested(key)
	}
	if nested = d.applyEdits(nested, level+1); level == serviceLevel {
		d.endpoints = append(d.endpoints, nested)
	}
	return nested
}
