package peering

import (
	"bytes"
	"maps"
	"slices"
	"time"
)

// SetSwarmRoutes replaces the encoded routes in the Swarm view of the task with taskID, which has more tasks than the directory has
// endpoints. A route that leaves the view is held, for the sake of its open connections.
func (t *Table) SetSwarmRoutes(taskID uint64, routes [][]byte, now time.Time) {
	routes = slices.DeleteFunc(slices.Clone(routes), func(encoded []byte) bool { return decodeRoute(encoded) == nil })
	previous := t.swarmRoutes[taskID]
	if slices.EqualFunc(routes, previous, bytes.Equal) {
		return
	}
	isKept := map[WorkerID]bool{t.ownID: true}
	for _, encoded := range routes {
		isKept[GetWorkerID(decodeRoute(encoded))] = true
	}
	for _, encoded := range previous {
		if id := GetWorkerID(decodeRoute(encoded)); t.IsOnDemand() && !isKept[id] && t.listed[id] == nil && t.held[id] == nil {
			t.holdRoute(encoded, now)
		}
	}
	if t.swarmRoutes[taskID] = routes; len(routes) == 0 {
		delete(t.swarmRoutes, taskID)
	}
	t.version++
}

// listSwarmRoutes returns routes with the lowest version, because a view can be older than the directory.
func (t *Table) listSwarmRoutes() (routes []versionedRoute) {
	for _, taskID := range slices.Sorted(maps.Keys(t.swarmRoutes)) {
		for _, encoded := range t.swarmRoutes[taskID] {
			routes = append(routes, versionedRoute{encoded: encoded})
		}
	}
	return routes
}
