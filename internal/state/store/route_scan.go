package store

// The change to routes on demand rewrites every endpoint, so a scan of the workers spreads it over blocks. The full mesh stays
// complete meanwhile, and agents use only that. The settings change last, when every endpoint has its route.

// routeScanBudget lets a block rewrite at most about 2,000 routes and endpoints (journal/routes-on-demand.md).
const routeScanBudget = 2048 * SlotWriteCost

// HasRouteScan reports whether the change to routes on demand is in progress.
func (st *Store) HasRouteScan() bool { return st.routeScanCursor != nil }

// HasChosenRoutesOnDemand reports whether the change to routes on demand has begun. It may also have ended.
func (st *Store) HasChosenRoutesOnDemand() bool { return st.HasRoutesOnDemand() || st.HasRouteScan() }

// hasRouteOnDemand reports whether the route of the worker with index belongs in its endpoints and in directory.WorkersScope.
func (st *Store) hasRouteOnDemand(index uint32) bool {
	return st.HasRoutesOnDemand() || st.HasRouteScan() && index < *st.routeScanCursor
}

// BeginRouteScan begins the change to routes on demand. HasChosenRoutesOnDemand must be false.
func (st *Store) BeginRouteScan() { st.routeScanCursor = new(uint32(0)) }

// AdvanceRouteScan continues the scan, if there is one. It exceeds routeScanBudget by at most the tasks of one worker.
func (st *Store) AdvanceRouteScan() {
	if !st.HasRouteScan() {
		return
	}
	initialCost := st.Block.SearchCost
	defer func() { st.Block.SearchCost = initialCost }()
	for index, w := range st.Workers.Ascend(*st.routeScanCursor) {
		if st.Block.SearchCost-initialCost >= routeScanBudget {
			return
		}
		st.routeScanCursor = new(index + 1)
		st.Block.SearchCost += SlotWriteCost * (1 + w.Tasks.Len())
		st.publishRouteOnDemand(w, &WorkerStatus{})
	}
	settings := st.Network.CloneVT()
	settings.HasRoutesOnDemand, st.routeScanCursor = true, nil
	st.SetNetwork(settings)
}
