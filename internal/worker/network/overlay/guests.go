package overlay

import (
	"slices"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// A guest of a network uses the network's scope, and is a peer in the scope of its guests. Another member is a peer in the
// network's scope, and uses both.

// getPeerScope returns the scope in which the task is a destination on network.
func (a *Attachment) getPeerScope(network string) string {
	if slices.Contains(a.GuestNetworks, network) {
		return directory.GetGuestScope(network)
	}
	return network
}

// listGuestScopes returns the guest scopes that task uses besides its networks.
func (p *planner) listGuestScopes(task *localTask) (scopes []string) {
	for _, network := range task.Networks {
		scope := directory.GetGuestScope(network)
		if _, exists := p.networks[scope]; exists && !slices.Contains(task.GuestNetworks, network) {
			scopes = append(scopes, scope)
		}
	}
	return scopes
}

// listScopes returns the scopes that task uses. Those of guests are last, so a guest's name hides no other service's.
func (p *planner) listScopes(task *localTask) []string {
	return slices.Concat(task.Networks, p.listGuestScopes(task))
}

// mayHaveGuests reports whether the worker must follow the guest scope of network. A large network does not tell, and the tasks
// of a guest that is leaving outlast its entry under directory.GuestsName.
func mayHaveGuests(view discovery.View, network string) bool {
	whole := directory.Selection{Scope: network}
	return whole.IsTooLarge(view[whole]) || view[whole].FindNested(directory.GuestsName) != nil ||
		view[directory.Selection{Scope: directory.GetGuestScope(network)}] != nil
}

// requestGuestChecks makes the worker fetch the guest scope of each network of which task is its first member. The network's copy does not
// show a guest that is leaving, and mayHaveGuests then keeps the scope unless it is empty. The caller holds the mutex.
func (r *Router) requestGuestChecks(task *Attachment) {
	others := r.listAttachments()
	for _, network := range task.Networks {
		isMember := func(a *Attachment) bool { return a.isMemberOf(network) }
		_, isFetched := r.receivedView[directory.Selection{Scope: directory.GetGuestScope(network)}]
		if r.hasPoller && isMember(task) && !isFetched && !slices.ContainsFunc(others, isMember) {
			r.uncheckedNetworks = append(r.uncheckedNetworks, network)
		}
	}
}

// finishGuestChecks ends each check whose scope has arrived, or whose network has no member any more. The caller holds the mutex.
func (r *Router) finishGuestChecks() {
	r.uncheckedNetworks = slices.DeleteFunc(r.uncheckedNetworks, func(network string) bool {
		_, isFetched := r.receivedView[directory.Selection{Scope: directory.GetGuestScope(network)}]
		return isFetched || !slices.ContainsFunc(r.listAttachments(), func(a *Attachment) bool { return a.isMemberOf(network) })
	})
}

func (a *Attachment) isMemberOf(network string) bool {
	return slices.Contains(a.Networks, network) && !slices.Contains(a.GuestNetworks, network)
}
