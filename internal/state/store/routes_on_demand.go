package store

import (
	"bytes"
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// With routes on demand, each endpoint has the route of its worker, directory.WorkersScope has each route under a name of
// its own, and directory.RoutesScope has only the settings. Neither a worker's failure nor a change of the settings changes
// a route, because either would rewrite the endpoints of many workers in one block.

// MaxFullMeshWorkers is the number of container workers above which a cluster needs routes on demand. In smaller fleets,
// a worker's endpoints can be on most other workers anyway (journal/routes-on-demand.md).
const MaxFullMeshWorkers = 4096

// HasRoutesOnDemand reports whether the directory has that layout.
func (st *Store) HasRoutesOnDemand() bool { return st.Network.GetHasRoutesOnDemand() }

// HasOutgrownFullMesh reports whether the fleet needs routes on demand, and all of its agents can read them.
func (st *Store) HasOutgrownFullMesh() bool {
	return !st.HasChosenRoutesOnDemand() && !st.IsBelowLevel5() && st.WorkerSets.outdatedAgentCount == 0 &&
		st.Network.GetTunnel() != api.TunnelKind_TUNNEL_KIND_UNSPECIFIED && st.WorkerSets.CountContainerWorkers() > MaxFullMeshWorkers
}

// FillsAddressRanges reports whether every subnet of the current and the previous address range belongs to a container worker.
// Routes on demand capture those ranges as a whole, and a full mesh only such subnets, so tasks then lose no host by the change.
func (st *Store) FillsAddressRanges() bool {
	workers, _ := st.WorkerSets.ByTerm.Get(spec.ContainerTerm)
	subnetCount := max(directory.CountSubnets(st.Network.GetAddressRange()), directory.CountSubnets(st.Network.GetPreviousAddressRange()))
	if workers.Count() < int(subnetCount) {
		return false
	}
	for index := range subnetCount {
		if !workers.Has(index) {
			return false
		}
	}
	return true
}

func (st *Store) publishSettings() {
	value := api.Encode(&workerpb.DirectoryRoutes{Settings: st.Network, SubnetOffset: st.subnetOffset})
	st.Trees.Directory = st.Trees.Directory.Set(directory.RoutesScope, nil, (*directory.Node)(nil).Set(directory.EncodeID(0), value, nil))
}

// encodeRouteOnDemand returns nil if w has no route. That needs a tunnel, which only the holder of the worker's key can
// state, so a prefix that was copied below feature level 4 displaces no route.
func encodeRouteOnDemand(workerIndex uint32, w *WorkerStatus, isDown bool) []byte {
	if w.Tunnel == nil || !runsContainers(w.Spec) {
		return nil
	}
	route := describeRoute(workerIndex, w, isDown)
	route.WorkerIndex = workerIndex
	return api.Encode(route)
}

// encodeEndpointRoute returns workerpb.DirectoryEndpoint.Route for t.
func (st *Store) encodeEndpointRoute(t *Task) []byte {
	if t.Address == 0 || !st.hasRouteOnDemand(GetWorkerIndex(t.ID)) {
		return nil
	}
	w := st.GetWorkerOf(t.ID)
	return encodeRouteOnDemand(w.Index, &w.WorkerStatus, t.Lost)
}

func (st *Store) publishRouteOnDemand(w *Worker, previous *WorkerStatus) {
	route := encodeRouteOnDemand(w.Index, &w.WorkerStatus, false)
	if !bytes.Equal(route, encodeRouteOnDemand(w.Index, previous, false)) {
		st.writeWorkerRoute(cmp.Or(w.Spec, previous.Spec).GetKey(), w.Index, route)
		st.republishEndpoints(w)
	}
}

// writeWorkerRoute sets a worker's leaf in directory.WorkersScope. A nil route deletes it.
func (st *Store) writeWorkerRoute(workerKey []byte, workerIndex uint32, route []byte) {
	name := directory.Selection{Scope: directory.WorkersScope, Name: directory.FormatRouteName(workerKey)}
	st.Trees.writeNames(directory.EncodeID(uint64(workerIndex)), []directory.Selection{name}, route, nil)
}

func (st *Store) republishEndpoints(w *Worker) {
	for t := range w.Tasks.All() {
		if t.Template.hasEndpoint && t.Address != 0 {
			st.publishEndpoint(st.EditServiceOf(t), t, t)
		}
	}
}
