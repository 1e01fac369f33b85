package directory

// Part is a subtree of a trie, with the keys whose searches lead into it. The parts of one trie can be edited concurrently.
type Part struct {
	// Root is nil only in the empty trie.
	Root *Node
	// KeyIndexes refers to the keys of Partition, in no particular order.
	KeyIndexes []int
	// targets has the path of each key of Partition.
	targets []path
	// updated and remaining are the results of ApplyEdits.
	updated   *Node
	remaining []NestedEdit
}

// Partition divides the distinct keys into parts of n. A part has more than maxKeyCount keys
// only if its root is not a branch.
func (n *Node) Partition(keys []string, maxKeyCount int) []Part {
	targets, indexes := make([]path, len(keys)), make([]int, len(keys))
	for index, key := range keys {
		targets[index], indexes[index] = computePath(key), index
	}
	return n.appendParts(nil, targets, indexes, maxKeyCount)
}

func (n *Node) appendParts(parts []Part, targets []path, indexes []int, maxKeyCount int) []Part {
	if len(indexes) == 0 {
		return parts
	}
	if len(indexes) <= maxKeyCount || n == nil || n.kind != kindBranch {
		return append(parts, Part{Root: n, KeyIndexes: indexes, targets: targets, updated: n})
	}
	leftCount := 0
	for position, index := range indexes {
		if targets[index].getSide(n.bit) == 0 {
			indexes[position], indexes[leftCount] = indexes[leftCount], index
			leftCount++
		}
	}
	parts = n.children[0].appendParts(parts, targets, indexes[:leftCount], maxKeyCount)
	return n.children[1].appendParts(parts, targets, indexes[leftCount:], maxKeyCount)
}

func (p *Part) getFirstTarget() *path { return &p.targets[p.KeyIndexes[0]] }

// BeginSearch is Node.BeginSearch in p.Root, for the key with keyIndex.
func (p *Part) BeginSearch(keyIndex int) Search {
	return Search{Node: p.Root, target: p.targets[keyIndex]}
}

// BeginEdit is Node.BeginEdit in p.Root, for key, which has keyIndex.
func (p *Part) BeginEdit(keyIndex int, key string) NestedEdit {
	return p.Root.beginEditAtPath(p.targets[keyIndex], key)
}

// ApplyEdits applies edits that began in p.Root, and seals their tries in the block at height. It leaves the edits that
// add or delete a key to JoinParts, because those can change the branches above p.Root. It overwrites edits.
func (p *Part) ApplyEdits(edits []NestedEdit, height uint64) {
	for _, edit := range edits {
		edit.Nested.Seal(height)
	}
	p.updated, p.remaining = p.Root.applyReplacements(edits)
	p.updated.sealOwnNodes(height)
}

// sealOwnNodes is Seal without the nested tries, which another part may share, and without the nodes above an unsealed one.
// It reports whether n is then sealed.
func (n *Node) sealOwnNodes(height uint64) bool {
	if n == nil || n.isSealed {
		return true
	}
	isLeftSealed, isRightSealed := n.children[0].sealOwnNodes(height), n.children[1].sealOwnNodes(height)
	if isLeftSealed && isRightSealed && (n.Nested == nil || n.Nested.isSealed) {
		n.Seal(height)
	}
	return n.isSealed
}

// JoinParts returns n with the edits of parts, which is a result of n.Partition.
func (n *Node) JoinParts(parts []Part) *Node {
	n = n.replaceParts(parts)
	for _, part := range parts {
		n = n.setNested(part.remaining)
	}
	return n
}

func (n *Node) replaceParts(parts []Part) *Node {
	if len(parts) == 0 {
		return n
	}
	if n == parts[0].Root {
		return parts[0].updated
	}
	leftCount := 0
	for leftCount < len(parts) && parts[leftCount].getFirstTarget().getSide(n.bit) == 0 {
		leftCount++
	}
	children := [2]*Node{n.children[0].replaceParts(parts[:leftCount]), n.children[1].replaceParts(parts[leftCount:])}
	if children == n.children {
		return n
	}
	return &Node{kind: kindBranch, bit: n.bit, leafCount: n.leafCount, children: children}
}
