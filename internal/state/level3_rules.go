package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// level3Rules has the rules in which feature level 3 differs from level 4. Level 3 has no scan costs.
type level3Rules struct{ level4Rules }

func (level3Rules) proposesOnlyRevocations([]*api.AccessChange) bool { return false }

func (level3Rules) describeEffects(*request, *api.Result) {}

func (level3Rules) chargeExecution(*request, *Effects) {}

func (level3Rules) checkScanCost(*request, *api.Operation) error { return nil }

func (level3Rules) recheckRollbacks(*request, string) {}

type level3ContextRules struct{ level4ContextRules }

func (level3ContextRules) checkJoinProof(*request, *api.JoinWorker) error { return nil }

func (level3ContextRules) measureLabelBytes([]*api.Label) uint64 { return 0 }

func (c level3ContextRules) copyCondition(condition *statepb.WorkerCondition) *statepb.WorkerCondition {
	copied := c.level4ContextRules.copyCondition(condition)
	copied.HasStopped = false
	return copied
}
