package state

// IsLevel1 reports whether the cluster is still at feature level 1, at which every hash, result and query response
// must equal that of the first release.
func (s *State) IsLevel1() bool { return s.membership.FeatureLevel <= 1 }
