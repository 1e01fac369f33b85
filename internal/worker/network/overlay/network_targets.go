package overlay

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"

	"github.com/quorate/quorate/internal/worker/network/nftables"
)

// While an update changes the networks of a service, its virtual address must lead to a task that the client may reach.
// The router then uses the targets on the client's network with the lowest rank.
const (
	// largestRank is that of the networks with the most targets of the best class.
	largestRank = iota
	bestClassRank
	otherRank
	networkRankCount
)

// networkTargets holds the targets of a service on one network, as indexes into all of its targets.
type networkTargets struct {
	networkID, class int
	indexes          []int
}

// selectTargetsByNetwork returns the targets of b in all scopes. byNetwork is nil if each scope has all of them.
func (bs *balancers) selectTargetsByNetwork(b *balancer) (all []endpoint, byNetwork []networkTargets) {
	indexes, scopes := map[netip.Addr]int{}, slices.Sorted(maps.Keys(b.scopes))
	for _, scope := range scopes {
		selected, class := bs.selectTargets(b.scopes[scope].endpoints)
		targets := networkTargets{class: class}
		for _, e := range selected {
			if _, found := indexes[e.address]; !found {
				indexes[e.address], all = len(all), append(all, e)
			}
			targets.indexes = append(targets.indexes, indexes[e.address])
		}
		byNetwork = append(byNetwork, targets)
	}
	if !slices.ContainsFunc(byNetwork, func(targets networkTargets) bool { return len(targets.indexes) < len(all) }) {
		return all, nil
	}
	for index, scope := range scopes {
		byNetwork[index].networkID = bs.getNetworkID(scope)
	}
	return all, byNetwork
}

// addNetworkTargets adds the elements with which the chain pick_network chooses a target of virtualAddress.
func addNetworkTargets(elements elementMap, virtualAddress netip.Addr, byNetwork []networkTargets) {
	slices.SortFunc(byNetwork, func(a, b networkTargets) int { return cmp.Or(a.class-b.class, len(b.indexes)-len(a.indexes)) })
	for _, targets := range byNetwork {
		rank := largestRank
		switch best := byNetwork[0]; {
		case len(targets.indexes) == 0:
			continue
		case targets.class != best.class:
			rank = otherRank
		case len(targets.indexes) < len(best.indexes):
			rank = bestClassRank
		}
		key := fmt.Sprintf("%s . %d", virtualAddress, targets.networkID)
		elements[nftables.Element{Set: fmt.Sprint("networks_of_rank_", rank), Key: key}] = ""
		elements[nftables.Element{Set: "network_services", Key: key}] = fmt.Sprint("jump pick_", len(targets.indexes))
		for number, index := range targets.indexes {
			elements[nftables.Element{Set: "network_targets", Key: fmt.Sprintf("%s . %d", key, number)}] = strconv.Itoa(index)
		}
	}
}
