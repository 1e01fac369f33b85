package directory

// nodeSet holds nodes by their reference. It allocates nothing for its first few. The zero value is empty.
type nodeSet struct {
	first      [8]*Node
	firstCount int
	others     map[reference]*Node
}

func (n *Node) getReference() reference { return reference(n.hash[:]) }

func (s *nodeSet) find(key reference) *Node {
	for _, n := range s.first[:s.firstCount] {
		if n.getReference() == key {
			return n
		}
	}
	return s.others[key]
}

// add reports whether s lacked a node with the hash of n. If two hashes have the same reference, s keeps the first.
func (s *nodeSet) add(n *Node) (isNew bool) {
	switch found := s.find(n.getReference()); {
	case found != nil:
		return found.hash != n.hash
	case s.firstCount < len(s.first):
		s.first[s.firstCount] = n
		s.firstCount++
	case s.others == nil:
		s.others = map[reference]*Node{n.getReference(): n}
	default:
		s.others[n.getReference()] = n
	}
	return true
}

// resolver finds the nodes that one proof refers to. It returns only nodes below the selected keys, each with all of its
// selected descendants. An unchanged node is nearly always at or close to its position in the base, so the time of a
// proof depends on its own size, not on that of the base.
type resolver struct {
	// base is the content of the verifier's copy.
	base *Node
	// readEndpoints holds the tries of endpoints that the proof has had so far.
	readEndpoints nodeSet
	// searchBudget is the number of nodes that searches may still visit.
	searchBudget int
	// baseIndex holds all nodes of base, from the first reference that no search has found.
	baseIndex map[reference]*Node
}

func newResolver(base *Node, proofLength int) resolver {
	return resolver{base: base, searchBudget: searchedNodesPerProofByte * proofLength}
}

// findNode returns the node with key, or nil. It looks at previous first, which is a node of base or nil.
func (r *resolver) findNode(key reference, previous *Node) *Node {
	if previous != nil && previous.kind != kindPruned && previous.getReference() == key {
		return previous
	}
	if n := r.readEndpoints.find(key); n != nil {
		return n
	}
	if n := r.searchTrie(key, previous); n != nil {
		return n
	}
	if r.baseIndex == nil {
		r.baseIndex = map[reference]*Node{}
		r.indexNodes(r.base)
	}
	return r.baseIndex[key]
}

// searchTrie looks for key in n, without its nested tries.
func (r *resolver) searchTrie(key reference, n *Node) *Node {
	if n == nil || n.kind == kindPruned || r.searchBudget <= 0 {
		return nil
	}
	if r.searchBudget--; n.getReference() == key {
		return n
	}
	if found := r.searchTrie(key, n.children[0]); found != nil {
		return found
	}
	return r.searchTrie(key, n.children[1])
}

func (r *resolver) indexNodes(n *Node) {
	if n != nil && n.kind != kindPruned && r.baseIndex[n.getReference()] == nil {
		r.baseIndex[n.getReference()] = n
		for _, child := range [...]*Node{n.children[0], n.children[1], n.Nested} {
			r.indexNodes(child)
		}
	}
}

// findPreviousChild returns the part of previous that has the unchanged nodes on one side of a new branch at bit.
func findPreviousChild(previous *Node, bit, side uint8) *Node {
	if previous != nil && previous.kind == kindBranch && previous.bit == bit {
		return previous.children[side]
	}
	return previous
}

// findPreviousNested returns the trie that previous, a trie of level, has under key.
func findPreviousNested(previous *Node, key string, level int) *Node {
	switch {
	case previous == nil || level >= endpointLevel:
		return nil
	case previous.kind == kindLeaf && previous.Key == key:
		return previous.Nested
	}
	return previous.FindNested(key)
}
