package overlay

import (
	"context"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/samber/lo/mutable"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// On a large network, a worker knows only the tasks of the names that it follows. A query for another task's name, or a
// packet to its address, becomes a request, to which a manager responds with the task's owner (directory.ParseTaskName). So does
// a packet to an unknown virtual address.

// requestUnknownDestinations requests the addresses to which the router has dropped packets of tasks on large networks.
// It reports whether any request is new.
func (d *dataPath) requestUnknownDestinations(ctx context.Context) bool {
	networks := d.planner.listLargeNetworksBySource()
	if len(networks) == 0 {
		return false
	}
	// After a failure, the next check repairs the table.
	listing, _ := d.table.ListMap(ctx, "unknown_destinations")
	var names []directory.Selection
	serviceRanges := listServiceRanges(d.planner.balancers.addressRanges)
	for pair := range slices.Chunk(addressPattern.FindAllString(listing, -1), 2) {
		destination, _ := netip.ParseAddr(pair[len(pair)-1])
		name := resolver.FormatPointerName(destination)
		if slices.ContainsFunc(serviceRanges, func(prefix netip.Prefix) bool { return prefix.Contains(destination) }) {
			name = directory.FormatServiceAddressName(binary.BigEndian.Uint32(destination.AsSlice()))
		}
		for _, network := range networks[pair[0]] {
			names = append(names, directory.Selection{Scope: network, Name: name})
		}
	}
	requests, addedCount := d.site.getResolver(), 0
	for _, name := range discovery.OrderFairly(names, mutable.Shuffle) {
		if addedCount < maxAddressRequests && !requests.HasRequest(name) {
			// After a failure, the task's next packet repeats the request.
			_, _ = requests.AddRequest(name)
			addedCount++
		}
	}
	return addedCount > 0
}

// listLargeNetworksBySource returns the large networks of the local tasks, by their addresses.
func (p *planner) listLargeNetworksBySource() map[string][]string {
	networks := map[string][]string{}
	for _, task := range p.tasks {
		for _, network := range p.listScopes(task) {
			if p.networks[network].isLarge {
				networks[task.Address.String()] = append(networks[task.Address.String()], network)
			}
		}
	}
	return networks
}

// replaceTaskRequests requests the owner instead of each task that view has, and returns all requests.
func replaceTaskRequests(requests resolver.Directory, view discovery.View) []directory.Selection {
	all := requests.ListRequests()
	taskNames, hasChanged := discovery.NewTaskNames(all), false
	for owner, services := range view {
		for _, name := range taskNames.ListOwnedNames(owner, services) {
			requests.RemoveRequest(name)
			// After a failure, the task's next query or packet repeats the request.
			_, _ = requests.AddRequest(owner)
			hasChanged = true
		}
	}
	if hasChanged {
		return requests.ListRequests()
	}
	return all
}

// isUnusedTaskName reports whether name has no owner in view, and has not been used lately. A concentrator passes each poll with such a
// name on to its manager.
func isUnusedTaskName(requests resolver.Directory, view discovery.View, name directory.Selection) bool {
	_, isTaskName := directory.ParseTaskName(name.Name)
	return isTaskName && view[name] == nil && requests.IsRequestOlderThan(name, unusedTaskNameTimeout)
}
