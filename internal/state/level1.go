package state

// IsLevel1 reports whether the cluster is still at feature level 1, at which every hash, result and query response
// must equal that of the first release.
func (c *clusterContext) IsLevel1() bool { return c.membership.FeatureLevel <= 1 }

// level1TableCount is the number of leading tables of listTables that level 1 hashes and stores.
const level1TableCount = 14
