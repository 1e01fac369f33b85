// Package peering decides which workers a worker has routes to, in a cluster with routes on demand. It does no I/O, and
// every route that it returns comes from the verified directory.
//
// A route is listed while an endpoint in the worker's view has it (listed.go). A worker that sends to this one need not
// have an endpoint there, so it introduces itself, and its route is then fetched and held (held.go).
package peering

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// RoutesSelection has the settings and, in a full mesh, all routes.
var RoutesSelection = directory.Selection{Scope: directory.RoutesScope}

// WorkerID is the start of a worker's key.
type WorkerID [directory.KeyPrefixLength]byte

func (id WorkerID) getSelection() directory.Selection {
	return directory.Selection{Scope: directory.WorkersScope, Name: directory.FormatRouteName(id[:])}
}

// GetWorkerID returns the ID of the worker with route.
func GetWorkerID(route *workerpb.DirectoryRoute) (id WorkerID) {
	copy(id[:], route.GetKeyPrefix())
	return id
}

// decodeRoute returns nil if encoded is empty or malformed.
func decodeRoute(encoded []byte) *workerpb.DirectoryRoute {
	route := &workerpb.DirectoryRoute{}
	if route.UnmarshalVT(encoded) != nil {
		return nil
	}
	if keyPrefix, _ := directory.DecodeRouteID(route.KeyPrefix); keyPrefix == nil {
		return nil
	}
	return route
}

// Table holds the routes of one worker. It is empty in a full mesh, and not safe for concurrent use.
type Table struct {
	ownID WorkerID
	// view is the argument of the last ApplyView, and header the content of its RoutesSelection. header is nil in a full mesh.
	view   discovery.View
	header *workerpb.DirectoryRoutes
	// ownRoute is encoded. It is nil if the worker has none.
	ownRoute []byte

	listed map[WorkerID][]listing
	held   map[WorkerID]*heldRoute
	// introducedAt holds the last introduction of each worker within introductionLifetime, whether its route is listed or held.
	introducedAt map[WorkerID]time.Time
	// requested holds when each awaited route was asked for.
	requested map[WorkerID]time.Time
	// newSenders holds when each source address last introduced an unknown worker.
	newSenders map[netip.Addr]time.Time

	// sample is ordered by age, and randomIDs holds the names whose queries will extend it (sample.go).
	sample, randomIDs []WorkerID

	// swarmRoutes holds the arguments of SetSwarmRoutes.
	swarmRoutes map[uint64][][]byte

	// stored is the argument of Load, until the first view with routes on demand.
	stored storedTable

	// version rises with each change of the results of ListRoutes, ListSample and Encode.
	version uint64
}

// NewTable returns a table without a view.
func NewTable() *Table {
	return &Table{
		listed: map[WorkerID][]listing{}, held: map[WorkerID]*heldRoute{}, swarmRoutes: map[uint64][][]byte{},
		requested: map[WorkerID]time.Time{}, newSenders: map[netip.Addr]time.Time{}, introducedAt: map[WorkerID]time.Time{},
	}
}

// IsOnDemand reports whether the last view was that of a cluster with routes on demand.
func (t *Table) IsOnDemand() bool { return t.header != nil }

// GetVersion returns a number that changes whenever the routes do.
func (t *Table) GetVersion() uint64 { return t.version }

// ApplyView takes the worker's current view. It reports whether ListSelections has gained a selection.
func (t *Table) ApplyView(workerKey certificate.PublicKey, view discovery.View, now time.Time) (hasNewSelection bool) {
	previous, wasOnDemand, previousTunnel := t.view, t.IsOnDemand(), t.header.GetSettings().GetTunnel()
	t.ownID, t.view = WorkerID(workerKey[:]), view
	if groups := view[RoutesSelection]; groups.GetHash() != previous[RoutesSelection].GetHash() {
		t.header = decodeHeader(groups)
		t.version++
	}
	if !t.IsOnDemand() {
		if wasOnDemand {
			// The cluster has been restored from a backup of a full mesh.
			clear(t.listed)
			clear(t.held)
			clear(t.requested)
			clear(t.introducedAt)
			t.sample, t.randomIDs = nil, nil
		}
		return false
	}
	if !wasOnDemand {
		t.holdStoredRoutes(now)
		t.holdFullMesh(previous[RoutesSelection], now)
		previous = nil
	}
	t.applyEndpoints(previous, view, now)
	t.applyFetchedRoutes(now)
	hasChangedTunnel := wasOnDemand && t.header.Settings.GetTunnel() != previousTunnel
	if hasChangedTunnel {
		// A held route may lack the acknowledgement of the previous tunnel, and its worker would then seem to have the new one.
		t.requestHeldRoutes(now)
	}
	return t.applyRandomIDs(now) || !wasOnDemand || hasChangedTunnel
}

// decodeHeader returns nil unless groups, the content of RoutesSelection, says that routes are on demand.
func decodeHeader(groups *directory.Node) *workerpb.DirectoryRoutes {
	header := &workerpb.DirectoryRoutes{}
	if groups.Len() != 1 || header.UnmarshalVT(groups.Value) != nil || !header.Settings.GetHasRoutesOnDemand() {
		return nil
	}
	return header
}

// ListSelections returns RoutesSelection, the worker's own route, and the awaited routes. Those of unknown senders come first.
func (t *Table) ListSelections() []directory.Selection {
	if !t.IsOnDemand() {
		return []directory.Selection{RoutesSelection}
	}
	var pending, refetched []directory.Selection
	for id := range t.requested {
		if t.held[id] == nil && len(pending) < maxSelectedRoutes {
			pending = append(pending, id.getSelection())
		} else if len(refetched) < maxSelectedRoutes {
			refetched = append(refetched, id.getSelection())
		}
	}
	for _, id := range t.randomIDs {
		pending = append(pending, id.getSelection())
	}
	// The refetches keep a share, so that introductions cannot postpone the removal of a worker's route.
	pending = pending[:min(len(pending), maxSelectedRoutes-min(len(refetched), maxSelectedRoutes/2))]
	refetched = refetched[:min(len(refetched), maxSelectedRoutes-len(pending))]
	return slices.Concat([]directory.Selection{RoutesSelection, t.ownID.getSelection()}, pending, refetched)
}

// ListRoutes returns all routes, the worker's own included, or nil in a full mesh. A removed worker's index or tunnel key can
// pass to another worker while an outdated copy still has its route. Of two such routes, it returns the one that came last.
func (t *Table) ListRoutes() (routes []*workerpb.DirectoryRoute) {
	if !t.IsOnDemand() {
		return nil
	}
	candidates := make([]versionedRoute, 0, len(t.listed)+len(t.held))
	for _, listings := range t.listed {
		candidates = append(candidates, selectListing(listings))
	}
	for _, held := range t.held {
		candidates = append(candidates, held.versionedRoute)
	}
	slices.SortFunc(candidates, func(a, b versionedRoute) int { return cmp.Compare(b.version, a.version) })
	candidates = append(candidates, t.listSwarmRoutes()...)
	if t.ownRoute != nil {
		candidates = slices.Insert(candidates, 0, versionedRoute{encoded: t.ownRoute})
	}
	hasSubnet, hasKey := make(map[uint32]bool, len(candidates)), make(map[string]bool, len(candidates))
	for _, candidate := range candidates {
		route := t.expandRoute(candidate.encoded)
		if key := string(route.Tunnel.GetPublicKey()); !hasSubnet[route.Subnet] && !hasKey[key] {
			hasSubnet[route.Subnet], hasKey[key] = true, true
			routes = append(routes, route)
		}
	}
	return routes
}

// versionedRoute is an encoded route that decodeRoute accepts, with the version of the table at which it has arrived.
type versionedRoute struct {
	encoded []byte
	version uint64
}

func (t *Table) newVersionedRoute(encoded []byte) versionedRoute {
	t.version++
	return versionedRoute{encoded, t.version}
}

// expandRoute decodes a route, and adds its subnets. One that remains of the full mesh has them already.
func (t *Table) expandRoute(encoded []byte) *workerpb.DirectoryRoute {
	route := decodeRoute(encoded)
	if route.Subnet == 0 {
		directory.SetSubnets(route, route.WorkerIndex, t.header.Settings, t.header.SubnetOffset)
	}
	return route
}
