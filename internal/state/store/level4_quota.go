package store

// FleetQuota holds the quotas that depend on the feature level.
type FleetQuota struct{ Workers, Replicas int }

// GetFleetQuota returns the largest number of workers, and the largest sum of replica counts.
func (st *Store) GetFleetQuota() FleetQuota {
	if st.IsBelowLevel5() {
		return FleetQuota{Workers: MaxNarrowWorkers, Replicas: 1_000_000}
	}
	return FleetQuota{Workers: MaxWorkers, Replicas: MaxTotalReplicas}
}
