package overlay

import (
	"maps"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// GetSelectionSignal implements discovery.Consumer.
func (r *Router) GetSelectionSignal() <-chan struct{} { return r.selectionsChanged }

// ApplyView implements discovery.Consumer.
func (r *Router) ApplyView(workerKey certificate.PublicKey, view discovery.View) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for selection, content := range view {
		if selection.IsTooLarge(content) && !selection.IsTooLarge(r.receivedView[selection]) ||
			selection.Name == "" && mayHaveGuests(view, selection.Scope) && !mayHaveGuests(r.receivedView, selection.Scope) {
			r.selectionsChanged.Notify()
		}
	}
	r.receivedView, r.view = view, r.retainGrownNetworks(view)
	r.finishGuestChecks()
	if r.routeTable.ApplyView(workerKey, r.view, time.Now()) {
		r.selectionsChanged.Notify()
	}
	r.pending.view, r.pending.workerKey = r.view, workerKey
	r.version++
	r.viewVersion = r.version
	r.changed.Notify()
}

// retainGrownNetworks returns view with the last whole copy of each network that has become large, until the names that
// the worker needs there have arrived one by one.
func (r *Router) retainGrownNetworks(view discovery.View) discovery.View {
	retained := discovery.View{}
	maps.Copy(retained, view)
	for selection, previous := range r.view {
		if !selection.IsTooLarge(view[selection]) || selection.IsTooLarge(previous) {
			continue
		}
		isMissing := func(name directory.Selection) bool {
			_, found := view[name]
			return name.Scope == selection.Scope && !found
		}
		internalName := directory.Selection{Scope: selection.Scope, Name: directory.InternalName}
		if isMissing(internalName) || slices.ContainsFunc(r.site.getResolver().ListRequests(), isMissing) {
			retained[selection] = previous
		}
	}
	return retained
}

// ListSelections implements discovery.Consumer. On a large network, it selects the names that tasks have asked for.
func (r *Router) ListSelections() []directory.Selection {
	r.mutex.Lock()
	view, isUsed := r.receivedView, map[string]bool{}
	attachments := r.listAttachments()
	for _, attachment := range attachments {
		for _, scope := range attachment.listFollowedScopes(view) {
			isUsed[scope] = true
		}
	}
	for _, network := range r.uncheckedNetworks {
		isUsed[directory.GetGuestScope(network)] = true
	}
	selections := append(r.routeTable.ListSelections(), ingressSelection)
	r.mutex.Unlock()
	for _, scope := range slices.Sorted(maps.Keys(isUsed)) {
		selections = append(selections, listScopeSelections(view, scope)...)
	}
	requests := r.site.getResolver()
	used, unused := lo.FilterReject(replaceTaskRequests(requests, view), func(name directory.Selection, _ int) bool {
		// A request for a guest can precede the copy of its network that shows guests.
		network, _ := directory.ParseScope(name.Scope)
		return isUsed[network] && !isUnusedTaskName(requests, view, name)
	})
	selected, expired := selectRequests(used, view)
	for _, name := range append(unused, expired...) {
		requests.RemoveRequest(name)
	}
	selected = lo.Union(selected, listPrecedingNames(attachments, view))
	selections = append(selections, selected[:min(len(selected), maxRequestedNames)]...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.selections = slices.Clone(selections)
	return selections
}

// isViewComplete reports whether no selection awaits its first copy. The caller holds the mutex.
func (r *Router) isViewComplete() bool {
	return !slices.ContainsFunc(r.selections, func(selection directory.Selection) bool {
		_, isFetched := r.receivedView[selection]
		return !isFetched
	})
}

// listFollowedScopes returns the scopes that the worker must follow for the task, as far as view shows them.
func (a *Attachment) listFollowedScopes(view discovery.View) []string {
	scopes := slices.Clone(a.Networks)
	for _, network := range a.Networks {
		if a.isMemberOf(network) && mayHaveGuests(view, network) {
			scopes = append(scopes, directory.GetGuestScope(network))
		}
	}
	return scopes
}

// listScopeSelections returns the selections that every user of scope needs, whichever names it resolves.
func listScopeSelections(view discovery.View, scope string) []directory.Selection {
	network := directory.Selection{Scope: scope}
	if network.IsTooLarge(view[network]) {
		return []directory.Selection{network, {Scope: scope, Name: directory.InternalName}}
	}
	return []directory.Selection{network}
}

// selectRequests takes requests, the most recently used first, and returns those to subscribe to and those to remove. Large networks
// share the subscriptions evenly. At the limit, a new name replaces one that has not been used for long, and pending and nonexistent
// names together replace at most reservedRequestCount existing ones. The requests of small networks are kept while there is room, in case they become large.
func selectRequests(requests []directory.Selection, view discovery.View) (selected, expired []directory.Selection) {
	var existing, others, dormant []directory.Selection
	for _, name := range requests {
		network := directory.Selection{Scope: name.Scope}
		switch names, isFetched := view[network]; {
		case network.IsTooLarge(names) && view[name] != nil:
			existing = append(existing, name)
		case network.IsTooLarge(names):
			others = append(others, name)
		case isFetched && names.FindNested(name.Name) == nil:
			expired = append(expired, name)
		default:
			dormant = append(dormant, name)
		}
	}
	otherCount := min(len(others), max(reservedRequestCount, maxRequestedNames-len(existing)))
	existingCount := min(len(existing), maxRequestedNames-otherCount)
	dormantCount := min(len(dormant), resolver.MaxRequests-spareRequestCount-existingCount-otherCount)
	existing, others = orderRequests(existing), orderRequests(others)
	return slices.Concat(existing[:existingCount], others[:otherCount]),
		slices.Concat(expired, existing[existingCount:], others[otherCount:], dormant[dormantCount:])
}

// orderRequests keeps the most recently used requests first, because the fair order of guests' names ignores their use.
func orderRequests(requests []directory.Selection) []directory.Selection {
	recentCount := min(len(requests), reservedRequestCount/2)
	return slices.Concat(requests[:recentCount], discovery.OrderFairly(requests[recentCount:], nil))
}
