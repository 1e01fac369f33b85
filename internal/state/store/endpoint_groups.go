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

// regroupEndpoints divides the endpoints by class if mayDivide is set and they exceed one selection, and otherwise
// merges them.
func (g *endpointGroups) regroupEndpoints(mayDivide bool) {
	endpointCount := 0
	for _, trie := range g.tries {
		endpointCount += trie.Len()
	}
	next := endpointGroups{isDivided: mayDivide && endpointCount > directory.MaxSelectedEndpoints}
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

// splitBestGroup returns the first trie that is not empty, and the others by class.
func (g *endpointGroups) splitBestGroup() (best *directory.Node, others [endpointClassCount]*directory.Node) {
	others = g.tries
	for class := 0; class < endpointClassCount && best == nil; class++ {
		best, others[class] = others[class], nil
	}
	return best, others
}

// writeEndpoints replaces previous by next under names, for the service with serviceID. The service's own leaf has the
// best group. On networks, each other group has a further leaf.
func (tr *trees) writeEndpoints(serviceID uint64, names []directory.Selection, previous, next *endpointGroups) {
	best, others := next.splitBestGroup()
	tr.writeNames(directory.EncodeID(serviceID), names, []byte{}, best)
	tr.writeOtherGroups(serviceID, names, previous, others)
}

// deleteEndpoints removes what writeEndpoints has written for published.
func (tr *trees) deleteEndpoints(serviceID uint64, names []directory.Selection, published *endpointGroups) {
	tr.writeNames(directory.EncodeID(serviceID), names, nil, nil)
	tr.writeOtherGroups(serviceID, names, published, [endpointClassCount]*directory.Node{})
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
