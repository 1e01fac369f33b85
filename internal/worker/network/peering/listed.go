package peering

import (
	"bytes"
	"slices"
	"time"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// listing is one version of a worker's route. A worker has several while the copies in the view are of different heights.
type listing struct {
	versionedRoute
	// endpointCount counts an endpoint once for each of its names.
	endpointCount int32
	isDown        bool
}

// selectListing returns the newest of listings, unless only a lost task has it: that task can outlast its worker's failure.
func selectListing(listings []listing) versionedRoute {
	for _, candidate := range slices.Backward(listings) {
		if !candidate.isDown {
			return candidate.versionedRoute
		}
	}
	return listings[len(listings)-1].versionedRoute
}

// applyEndpoints updates the listings in time proportional to the services that differ between two views.
func (t *Table) applyEndpoints(previous, next discovery.View, now time.Time) {
	// Additions come first, so that a route that only moves to another endpoint stays listed.
	var added, removed []*directory.Node
	visitServices := func(previous, next *directory.Node) {
		directory.VisitChanges(previous, next, func(key string, service *directory.Node) {
			added, removed = append(added, getNested(service)), append(removed, previous.FindNested(key))
		})
	}
	visitSelection := func(selection directory.Selection) {
		before, after := getEndpointContent(previous, selection), getEndpointContent(next, selection)
		if selection.Name != "" {
			visitServices(before, after)
			return
		}
		directory.VisitChanges(before, after, func(key string, name *directory.Node) { visitServices(before.FindNested(key), getNested(name)) })
	}
	for selection := range next {
		visitSelection(selection)
	}
	for selection := range previous {
		if _, isKept := next[selection]; !isKept {
			visitSelection(selection)
		}
	}
	t.visitRoutes(added, t.addListing)
	t.visitRoutes(removed, func(route *workerpb.DirectoryRoute, encoded []byte) {
		t.removeListing(GetWorkerID(route), encoded, now)
	})
}

func getNested(leaf *directory.Node) *directory.Node {
	if leaf == nil {
		return nil
	}
	return leaf.Nested
}

// getEndpointContent returns the content of selection, or nil if that has no endpoints.
func getEndpointContent(view discovery.View, selection directory.Selection) *directory.Node {
	if !selection.HasEndpoints() || selection.IsTooLarge(view[selection]) {
		return nil
	}
	return view[selection]
}

// visitRoutes calls visit for each endpoint in tries that has the route of another worker.
func (t *Table) visitRoutes(tries []*directory.Node, visit func(route *workerpb.DirectoryRoute, encoded []byte)) {
	for _, endpoints := range tries {
		for leaf := range endpoints.ListLeaves() {
			var endpoint workerpb.DirectoryEndpoint
			if endpoint.UnmarshalVT(leaf.Value) != nil {
				continue
			}
			if route := decodeRoute(endpoint.Route); route != nil && GetWorkerID(route) != t.ownID {
				visit(route, endpoint.Route)
			}
		}
	}
}

func findListing(listings []listing, encoded []byte) int {
	return slices.IndexFunc(listings, func(candidate listing) bool { return bytes.Equal(candidate.encoded, encoded) })
}

func (t *Table) addListing(route *workerpb.DirectoryRoute, encoded []byte) {
	id := GetWorkerID(route)
	if index := findListing(t.listed[id], encoded); index >= 0 {
		t.listed[id][index].endpointCount++
		return
	}
	t.listed[id] = append(t.listed[id], listing{t.newVersionedRoute(encoded), 1, route.IsDown})
	delete(t.held, id)
	delete(t.requested, id)
}

func (t *Table) removeListing(id WorkerID, encoded []byte, now time.Time) {
	listings := t.listed[id]
	index := findListing(listings, encoded)
	if listings[index].endpointCount--; listings[index].endpointCount > 0 {
		return
	}
	t.version++
	if len(listings) > 1 {
		t.listed[id] = slices.Delete(listings, index, index+1)
		return
	}
	delete(t.listed, id)
	t.held[id] = &heldRoute{versionedRoute: listings[0].versionedRoute, checkAt: now.Add(unlistedTimeout)}
}
