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
