package store

import (
	"encoding/binary"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// In a full mesh, directory.RoutesScope lists all container workers. routes_on_demand.go has the layout for larger fleets.

// SetNetwork replaces the settings, and publishes them with the routes that follow from them.
func (st *Store) SetNetwork(settings *api.NetworkSettings) {
	if st.Network.EqualVT(settings) {
		return
	}
	st.Network = settings
	st.publishRoutesScope()
}

// publishAllRoutes publishes the route of each container worker, except in its endpoints.
func (st *Store) publishAllRoutes() {
	st.publishRoutesScope()
	for w := range st.ListContainerWorkers() {
		if st.hasRouteOnDemand(w.Index) {
			st.writeWorkerRoute(w.Spec.GetKey(), w.Index, encodeRouteOnDemand(w.Index, &w.WorkerStatus, false))
		}
	}
}

func (st *Store) publishRoutesScope() {
	if st.HasRoutesOnDemand() {
		st.publishSettings()
		return
	}
	nextGroup := uint32(0)
	for w := range st.ListContainerWorkers() {
		if group := w.Index / routesPerLeaf; group >= nextGroup {
			st.publishRouteGroup(group)
			nextGroup = group + 1
		}
	}
}

// publishRoute updates the directory after the status of w, which was previous, has been written.
func (st *Store) publishRoute(w *Worker, previous *WorkerStatus) {
	hasChanged := previous.Spec != w.Spec || previous.Tunnel != w.Tunnel || previous.Down != w.Down
	if !hasChanged || (!runsContainers(previous.Spec) && !runsContainers(w.Spec)) {
		return
	}
	if key := w.Spec.GetKey(); st.subnetOffset == 0 && len(key) >= 2 {
		st.subnetOffset = MaxNarrowWorkers + uint32(binary.BigEndian.Uint16(key))
		if st.HasRoutesOnDemand() {
			st.publishSettings()
		}
	}
	if st.isLoading() {
		return
	}
	if st.hasRouteOnDemand(w.Index) {
		st.publishRouteOnDemand(w, previous)
	}
	if !st.HasRoutesOnDemand() {
		st.publishRouteGroup(w.Index / routesPerLeaf)
	}
}

func (st *Store) publishRouteGroup(group uint32) {
	var record workerpb.DirectoryRoutes
	for index, member := range st.Workers.Ascend(group * routesPerLeaf) {
		if index/routesPerLeaf != group {
			break
		}
		if runsContainers(member.Spec) {
			route := describeRoute(index, &member.WorkerStatus, member.Down && !st.IsBelowLevel3())
			directory.SetSubnets(route, index, st.Network, st.subnetOffset)
			record.Routes, record.Settings = append(record.Routes, route), st.Network
		}
	}
	routes := st.Trees.Directory.FindNested(directory.RoutesScope)
	routes = routes.Set(directory.EncodeID(uint64(group)), api.Encode(&record), nil)
	st.Trees.Directory = st.Trees.Directory.Set(directory.RoutesScope, nil, routes)
}

// describeRoute returns the fields that a route has in both layouts.
func describeRoute(workerIndex uint32, w *WorkerStatus, isDown bool) *workerpb.DirectoryRoute {
	return &workerpb.DirectoryRoute{
		Address: w.Spec.GetAddress(), KeyPrefix: directory.EncodeRouteID(w.Spec.GetKey(), workerIndex, w.HasIndexMAC),
		Tunnel: w.Tunnel, IsDown: isDown,
	}
}
