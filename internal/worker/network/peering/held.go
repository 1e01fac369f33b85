package peering

import (
	"bytes"
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// heldRoute is a route that no endpoint in the view has. It stays while its worker introduces itself or has
// connections. No subscription follows it, because thousands of those would dominate every poll: it is fetched again instead.
type heldRoute struct {
	versionedRoute
	// checkAt is when the route is dropped or fetched again. fetchedAt may be zero.
	checkAt, fetchedAt time.Time
}

// Connections says what connections the worker's tasks have with one subnet.
type Connections int

// Each value implies more use than the ones before it.
const (
	NoConnections Connections = iota
	// ClosedConnections were opened from the subnet, and have ended within about two minutes. They keep the route of a sender whose
	// agent is stopped. Those to the subnet do not count, because a removed endpoint would only cause fetches.
	ClosedConnections
	OpenConnections
)

// Introduction is the unauthenticated statement that a worker sends to this one.
type Introduction struct {
	Sender WorkerID
	// Source is the packet's source address.
	Source netip.Addr
	// IsUnanswered is set if the sender gets no response through the tunnel.
	IsUnanswered bool
}

// AcceptIntroduction reports whether ListSelections has gained a selection, and whether the sender has or may get a route.
func (t *Table) AcceptIntroduction(introduction Introduction, now time.Time) (hasNewSelection, isAccepted bool) {
	id := introduction.Sender
	held := t.held[id]
	if t.hasRoute(id) {
		t.introducedAt[id] = now
	}
	switch _, isRequested := t.requested[id]; {
	case !t.IsOnDemand() || id == t.ownID:
		return false, false
	case isRequested || t.listed[id] != nil:
		return false, true
	case held != nil:
		// The sender's address or tunnel may have changed.
		if !introduction.IsUnanswered || now.Sub(held.fetchedAt) < minRefetchInterval {
			return false, true
		}
	case now.Sub(t.newSenders[introduction.Source]) < newSenderInterval || len(t.newSenders) >= maxHeldRoutes ||
		len(t.requested) >= maxPendingRoutes+len(t.held) || len(t.held) >= maxHeldRoutes:
		return false, false
	default:
		t.newSenders[introduction.Source] = now
	}
	t.requested[id] = now
	return true, true
}

// holdFullMesh keeps the routes in groups, the last content of RoutesSelection, until the endpoints have got theirs.
func (t *Table) holdFullMesh(groups *directory.Node, now time.Time) {
	for leaf := range groups.ListLeaves() {
		var group workerpb.DirectoryRoutes
		if group.UnmarshalVT(leaf.Value) != nil {
			continue
		}
		for _, route := range group.Routes {
			if route.Tunnel != nil {
				t.holdRoute(api.Encode(route), now)
			}
		}
	}
}

// holdRoute keeps encoded until its first check. It may be the worker's own route.
func (t *Table) holdRoute(encoded []byte, now time.Time) {
	switch route := decodeRoute(encoded); {
	case route == nil:
	case GetWorkerID(route) == t.ownID:
		t.ownRoute = encoded
	default:
		t.held[GetWorkerID(route)] = &heldRoute{versionedRoute: t.newVersionedRoute(encoded), checkAt: now.Add(unlistedTimeout)}
	}
}

// findFetchedRoute returns the route of id in the view, which is nil if the directory has none.
func (t *Table) findFetchedRoute(id WorkerID) (encoded []byte, isFetched bool) {
	content, isFetched := t.view[id.getSelection()]
	for leaf := range content.ListLeaves() {
		if decodeRoute(leaf.Value) != nil {
			encoded = leaf.Value
		}
	}
	return encoded, isFetched
}

func (t *Table) applyFetchedRoutes(now time.Time) {
	if encoded, isFetched := t.findFetchedRoute(t.ownID); isFetched && !bytes.Equal(encoded, t.ownRoute) {
		t.ownRoute = encoded
		t.version++
	}
	for id, requestedAt := range t.requested {
		encoded, isFetched := t.findFetchedRoute(id)
		if !isFetched {
			continue
		}
		delete(t.requested, id)
		if encoded == nil {
			t.dropRoute(id)
			continue
		}
		if t.held[id] == nil {
			t.held[id], t.introducedAt[id] = &heldRoute{}, requestedAt
		}
		held := t.held[id]
		if held.fetchedAt, held.checkAt = now, now.Add(refetchInterval); !bytes.Equal(encoded, held.encoded) {
			held.versionedRoute = t.newVersionedRoute(encoded)
		}
	}
}

func (t *Table) requestHeldRoutes(now time.Time) {
	for id := range t.held {
		t.requested[id] = now
	}
}

func (t *Table) dropRoute(id WorkerID) {
	if t.held[id] != nil {
		delete(t.held, id)
		t.version++
	}
}

// isDue is false while the route is requested, so a route in use stays for as long as no manager responds.
func (t *Table) isDue(id WorkerID, now time.Time) bool {
	_, isRequested := t.requested[id]
	return !isRequested && !now.Before(t.held[id].checkAt)
}

func (t *Table) isIntroduced(id WorkerID, now time.Time) bool {
	return now.Sub(t.introducedAt[id]) < introductionLifetime
}

// ListRecentSenders returns the workers that have introduced themselves, and those whose route is held for their connections.
func (t *Table) ListRecentSenders() map[WorkerID]bool {
	senders := map[WorkerID]bool{}
	for id := range t.held {
		senders[id] = true
	}
	for id := range t.introducedAt {
		senders[id] = true
	}
	return senders
}

// NeedsConnections reports whether CheckHeldRoutes would ask for the connections at now.
func (t *Table) NeedsConnections(now time.Time) bool {
	for id := range t.held {
		if t.isDue(id, now) && !t.isIntroduced(id, now) {
			return true
		}
	}
	return false
}

// CheckHeldRoutes requests each route that is due and in use, and drops the other due ones. It reports whether
// ListSelections has gained a selection.
func (t *Table) CheckHeldRoutes(now time.Time, getConnections func(subnet uint32) Connections) (hasNewSelection bool) {
	if !t.IsOnDemand() {
		return false
	}
	maps.DeleteFunc(t.newSenders, func(_ netip.Addr, introducedAt time.Time) bool { return now.Sub(introducedAt) >= newSenderInterval })
	maps.DeleteFunc(t.introducedAt, func(id WorkerID, _ time.Time) bool { return !t.isIntroduced(id, now) })
	maps.DeleteFunc(t.requested, func(id WorkerID, requestedAt time.Time) bool {
		return t.held[id] == nil && now.Sub(requestedAt) >= requestTimeout
	})
	for id, held := range t.held {
		if !t.isDue(id, now) {
			continue
		}
		route := t.expandRoute(held.encoded)
		connections := max(getConnections(route.Subnet), getConnections(cmp.Or(route.PreviousSubnet, route.Subnet)))
		if t.isIntroduced(id, now) || slices.Contains(t.sample, id) || connections != NoConnections {
			t.requested[id], hasNewSelection = now, true
		} else {
			t.dropRoute(id)
		}
	}
	return hasNewSelection
}
