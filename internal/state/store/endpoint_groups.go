package store

import (
	"slices"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The classes of endpoints, in the order in which workers prefer them.
const (
	servingClass = iota
	fallbackClass
	startingClass
	unusableClass
	endpointClassCount
)

// endpointGroups holds the endpoints of a service. A worker receives at most directory.MaxSelectedEndpoints of each
// trie, so a larger service has one trie for each class, and no endpoint displaces one of a better class.
type endpointGroups struct {
	// Unless isDivided is set, the first trie has all endpoints.
	tries     [endpointClassCount]*directory.Node
	isDivided bool
}

func classifyEndpoint(value []byte) int {
	var endpoint workerpb.DirectoryEndpoint
	switch err := endpoint.UnmarshalVT(value); {
	case err != nil || endpoint.Address == 0 || (endpoint.IsUnready && endpoint.IsLeaving):
		return unusableClass
	case endpoint.IsUnready:
		return startingClass
	case endpoint.IsFallback:
		return fallbackClass
	}
	return servingClass
}

// setEndpoint stores the encoded endpoint of the task with key. A nil value deletes it.
func (g *endpointGroups) setEndpoint(key string, value []byte) {
	class := 0
	if g.isDivided {
		class = classifyEndpoint(value)
	}
	for index, trie := range g.tries {
		if index == class {
			g.tries[index] = trie.Set(key, value, nil)
		} else if trie != nil {
			g.tries[index] = trie.Set(key, nil, nil)
		}
	}
}

func (g *endpointGroups) countEndpoints() (endpointCount int) {
	for _, trie := range g.tries {
		endpointCount += trie.Len()
	}
	return endpointCount
}

// hasSameHashes compares the tries of two sealed values.
func (g *endpointGroups) hasSameHashes(other *endpointGroups) bool {
	return slices.EqualFunc(g.tries[:], other.tries[:], func(a, b *directory.Node) bool { return a.GetHash() == b.GetHash() })
}

// regroupEndpoints divides the endpoints by class if mayDivide is set and they exceed one selection, and otherwise
// merges them.
func (g *endpointGroups) regroupEndpoints(mayDivide bool) {
	next := endpointGroups{isDivided: mayDivide && g.countEndpoints() > directory.MaxSelectedEndpoints}
	if next.isDivided == g.isDivided {
		return
	}
	for _, trie := range g.tries {
		for leaf := range trie.ListLeaves() {
			next.setEndpoint(leaf.Key, leaf.Value)
		}
	}
	*g = next
}

// Seal hashes the tries, in the block at height.
func (g *endpointGroups) Seal(height uint64) {
	for _, trie := range g.tries {
		trie.Seal(height)
	}
}

func (g *endpointGroups) isSealed() bool {
	return !slices.ContainsFunc(g.tries[:], func(trie *directory.Node) bool { return trie != nil && trie.GetHash().IsZero() })
}

// splitBestGroup returns the first trie that is not empty, and the others by class.
func (g *endpointGroups) splitBestGroup() (best *directory.Node, others [endpointClassCount]*directory.Node) {
	others = g.tries
	for class := 0; class < endpointClassCount && best == nil; class++ {
		best, others[class] = others[class], nil
	}
	return best, others
}

// writeEndpoints replaces previous by the endpoints of entry, for the service with serviceID. The leaf with the entry's key
// has the best group. On networks, each other group has a further leaf.
func (tr *trees) writeEndpoints(serviceID uint64, entry *directoryEntry, previous *endpointGroups) {
	best, others := entry.endpoints.splitBestGroup()
	tr.writeNames(entry.key, entry.names, []byte{}, best)
	tr.writeOtherGroups(serviceID, entry.names, previous, others)
}

// deleteEndpoints removes what writeEndpoints has written for entry.
func (tr *trees) deleteEndpoints(serviceID uint64, entry *directoryEntry) {
	tr.writeNames(entry.key, entry.names, nil, nil)
	tr.writeOtherGroups(serviceID, entry.names, &entry.endpoints, [endpointClassCount]*directory.Node{})
}

func (tr *trees) writeOtherGroups(
	serviceID uint64,
	names []directory.Selection,
	previous *endpointGroups,
	others [endpointClassCount]*directory.Node,
) {
	_, previousOthers := previous.splitBestGroup()
	for class, trie := range others {
		if trie != nil || previousOthers[class] != nil {
			networkNames := slices.DeleteFunc(slices.Clone(names), func(name directory.Selection) bool { return !name.IsNetwork() })
			tr.writeNames(directory.EncodeGroupKey(serviceID, byte(class)), networkNames, nil, trie)
		}
	}
}
