package store

// IsLevel1 reports whether the cluster is still at feature level 1, at which every decision and every record must
// equal that of the first release.
func (st *Store) IsLevel1() bool { return st.FeatureLevel <= 1 }

// clearLevel2Fields removes from sl what the record of a slot lacks at feature level 1.
func (st *Store) clearLevel2Fields(sl *Slot) {
	if st.IsLevel1() {
		sl.Revision, sl.Exempt, sl.lastTask = 0, false, nil
	}
}

// getMinOutageWorkers returns minOutageWorkers, which feature level 1 does not tell from minPauseWorkers.
func (st *Store) getMinOutageWorkers() int {
	if st.IsLevel1() {
		return minPauseWorkers
	}
	return minOutageWorkers
}
