package state

// IsLevel1 reports whether the cluster is still at feature level 1, at which every hash, result and query response
// must equal that of the first release.
func (c *clusterContext) IsLevel1() bool { return c.membership.FeatureLevel <= 1 }

// level1Rules has the rules in which feature level 1 differs from level 2. Those of events are in level1_events.go.
type level1Rules struct{ level2Rules }

// finishCommands has nothing to do, because level 1 has neither byte budgets nor cancellations.
func (level1Rules) finishCommands(*State, []*Command) {}

func (level1Rules) isBounded(signer) bool { return false }
