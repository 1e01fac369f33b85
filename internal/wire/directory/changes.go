package directory

// VisitChanges calls visit for each key whose leaf differs between two sealed tries, with its leaf in next or nil. It
// skips the subtrees that both have.
func VisitChanges(previous, next *Node, visit func(key string, leaf *Node)) {
	if previous.GetHash() == next.GetHash() {
		return
	}
	if previous != nil && next != nil && previous.kind == kindBranch && next.kind == kindBranch &&
		previous.bit == next.bit {
		for side := range next.children {
			VisitChanges(previous.children[side], next.children[side], visit)
		}
		return
	}
	// Paths are hashes, so the shapes differ only close to the leaves.
	removed := map[string]*Node{}
	for leaf := range previous.ListLeaves() {
		removed[leaf.Key] = leaf
	}
	for leaf := range next.ListLeaves() {
		if removed[leaf.Key].GetHash() != leaf.hash {
			visit(leaf.Key, leaf)
		}
		delete(removed, leaf.Key)
	}
	for leaf := range previous.ListLeaves() {
		if removed[leaf.Key] != nil {
			visit(leaf.Key, nil)
		}
	}
}
