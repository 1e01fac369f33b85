package directory

import (
	"bytes"
	"slices"
)

// NestedEdit replaces the trie under one key. Several edits of one trie can be prepared concurrently.
type NestedEdit struct {
	// Nested begins as the trie under the key, or nil. The caller replaces it.
	Nested   *Node
	previous *Node
	key      string
	target   path
}

// BeginEdit returns an edit of key, whose leaf has no value.
func (n *Node) BeginEdit(key string) NestedEdit { return n.beginEditAtPath(computePath(key), key) }

func (n *Node) beginEditAtPath(target path, key string) NestedEdit {
	nested := n.findNested(key, &target)
	return NestedEdit{Nested: nested, previous: nested, key: key, target: target}
}

// ApplyEdit is Set for edit.
func (n *Node) ApplyEdit(edit NestedEdit) *Node {
	return n.setAtPath(edit.target, edit.key, nil, edit.Nested, false)
}

// applyReplacements applies those of edits whose keys are present before and after, and returns the others. It copies each
// branch only once. The edits began in n, and have distinct keys. It overwrites edits.
func (n *Node) applyReplacements(edits []NestedEdit) (updated *Node, insertionsAndDeletions []NestedEdit) {
	replacements := edits[:0]
	for _, edit := range edits {
		switch {
		case edit.Nested == edit.previous:
		case edit.Nested == nil || edit.previous == nil:
			insertionsAndDeletions = append(insertionsAndDeletions, edit)
		default:
			replacements = append(replacements, edit)
		}
	}
	slices.SortStableFunc(replacements, func(left, right NestedEdit) int { return bytes.Compare(left.target[:], right.target[:]) })
	return n.replaceNested(replacements), insertionsAndDeletions
}

func (n *Node) setNested(edits []NestedEdit) *Node {
	for _, edit := range edits {
		n = n.ApplyEdit(edit)
	}
	return n
}

// replaceNested applies edits of keys that n has, sorted by their paths.
func (n *Node) replaceNested(edits []NestedEdit) *Node {
	if len(edits) == 0 {
		return n
	}
	if n.kind == kindLeaf {
		return &Node{kind: kindLeaf, leafCount: 1, Key: n.Key, Nested: edits[0].Nested}
	}
	leftCount, _ := slices.BinarySearchFunc(edits, 1, func(edit NestedEdit, side int) int { return int(edit.target.getSide(n.bit)) - side })
	children := [2]*Node{n.children[0].replaceNested(edits[:leftCount]), n.children[1].replaceNested(edits[leftCount:])}
	return &Node{kind: kindBranch, bit: n.bit, leafCount: n.leafCount, children: children}
}

// Search follows the path of one key a node at a time, so that its caller can overlap the cache misses of several searches.
type Search struct {
	// Node is the current node. It is nil in the empty trie.
	Node   *Node
	target path
}

// BeginSearch returns a search for key, at the root n.
func (n *Node) BeginSearch(key string) Search { return Search{Node: n, target: computePath(key)} }

// Advance moves to the next node, and returns its sibling. It returns nil if the search has ended.
func (s *Search) Advance() (sibling *Node) {
	if s.Node == nil || s.Node.kind != kindBranch {
		return nil
	}
	side := s.target.getSide(s.Node.bit)
	s.Node, sibling = s.Node.children[side], s.Node.children[side^1]
	return sibling
}
