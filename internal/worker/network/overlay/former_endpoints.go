package overlay

import (
	"maps"
	"time"

	"github.com/quorate/quorate/internal/wire/directory"
)

// A running task can leave the worker's subset of a large service at any change of that service. Its address is then still in
// cached DNS responses, so it stays reachable for formerEndpointLifetime. No name and no balancer leads to it meanwhile.

// formerEndpointOwner is the owner of the elements that keep a task reachable on a network.
type formerEndpointOwner struct {
	scope  string
	taskID uint64
}

// retainFormerEndpoints takes two contents of a name in scope.
func (p *planner) retainFormerEndpoints(scope string, previous, next *directory.Node) {
	hasSubset := false
	for service := range next.ListLeaves() {
		hasSubset = hasSubset || service.Nested.Len() > directory.MaxSelectedEndpoints
	}
	if !hasSubset {
		return
	}
	former := map[uint64]endpoint{}
	for service := range previous.ListLeaves() {
		for _, e := range listEndpoints(service) {
			former[e.taskID] = e
		}
	}
	for service := range next.ListLeaves() {
		for leaf := range service.Nested.ListLeaves() {
			delete(former, directory.DecodeID(leaf.Key))
		}
	}
	for taskID, e := range former {
		if !e.IsLeaving {
			elements, owner := elementMap{p.getPeerElement(scope, e.address): ""}, formerEndpointOwner{scope, taskID}
			addSentTag(elements, e)
			p.elements.replace(owner, elements)
			p.formerEndpoints[owner] = time.Now().Add(formerEndpointLifetime)
		}
	}
}

func (p *planner) expireFormerEndpoints(now time.Time) {
	maps.DeleteFunc(p.formerEndpoints, func(owner formerEndpointOwner, expiresAt time.Time) bool {
		isExpired := !now.Before(expiresAt)
		if isExpired {
			p.elements.replace(owner, nil)
		}
		return isExpired
	})
}
