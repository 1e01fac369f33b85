package directory

import "cmp"

// VisitChanges calls visit for each key whose leaf differs between two sealed tries, with its leaf in next or nil. It
// skips the subtrees that both have.
func VisitChanges(previous, next *Node, visit func(key string, leaf *Node)) {
	VisitChangedLeaves(previous, next, func(previousLeaf, leaf *Node) { visit(cmp.Or(leaf, previousLeaf).Key, leaf) })
}

// VisitChangedLeaves is VisitChanges with the leaves of both tries, of which one can be nil.
func VisitChangedLeaves(previous, next *Node, visit func(previousLeaf, nextLeaf *Node)) {
	if previous == next || previous.GetHash() == next.GetHash() {
		return
	}
	previousBit, nextBit := previous.getSplitBit(), next.getSplitBit()
	switch bit := min(previousBit, nextBit); {
	case bit < pathBits:
		previousSides, nextSides := previous.splitAtBit(bit), next.splitAtBit(bit)
		for side := range nextSides {
			VisitChangedLeaves(previousSides[side], nextSides[side], visit)
		}
	case previous.isLeaf() && next.isLeaf() && previous.Key == next.Key:
		visit(previous, next)
	default:
		if next.isLeaf() {
			visit(nil, next)
		}
		if previous.isLeaf() {
			visit(previous, nil)
		}
	}
}

func (n *Node) isLeaf() bool { return n != nil && n.kind == kindLeaf }

// getSplitBit returns pathBits unless n is a branch.
func (n *Node) getSplitBit() uint8 {
	if n == nil || n.kind != kindBranch {
		return pathBits
	}
	return n.bit
}

// splitAtBit divides the leaves of n by a bit of their paths, which is at most getSplitBit.
func (n *Node) splitAtBit(bit uint8) (sides [2]*Node) {
	if n.getSplitBit() == bit {
		return n.children
	}
	for leaf := range n.ListLeaves() {
		sides[new(computePath(leaf.Key)).getSide(bit)] = n
		break
	}
	return sides
}
