package state

import (
	"math"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/state/table"
)

// IsLevel1 reports whether the cluster is still at feature level 1, at which every hash, result and query response
// must equal that of the first release.
func (c *clusterContext) IsLevel1() bool { return c.membership.FeatureLevel <= 1 }

// getRules returns the rules of the cluster's feature level.
func (s *State) getRules() stateRules {
	if s.IsLevel1() {
		return level1State{s}
	}
	return s
}

// level1State is the stateRules of feature level 1. Its events are in level1_events.go.
type level1State struct{ *State }

// Level 1 has no bounds of operators, byte budgets, cancellations, shares of the stored results or worker conditions.

func (level1State) isBounded(*api.Operator) bool                 { return false }
func (level1State) getBlockByteBudget(certificate.PublicKey) int { return math.MaxInt32 }
func (level1State) updateSignerRecords([]*Command)               {}
func (level1State) evictResults(*Effects)                        {}
func (level1State) getMaxReportConditions() int                  { return 0 }

// level1TableCount is the number of leading tables that level 1 hashes and stores.
const level1TableCount = 14

func (s level1State) listTables() []hashedTable { return s.State.listTables()[:level1TableCount] }

func (s level1State) readTables(reader *table.Reader) {
	s.readLeadingTables(reader)
	s.history = history.New()
}

// migrateLevel1 adapts s to level 2 if it has just left feature level 1.
func (s *State) migrateLevel1(previousLevel uint32) {
	if previousLevel <= 1 && !s.IsLevel1() {
		s.fitQuotasToUsage()
		s.migrateLevel1Events()
	}
}

// fitQuotasToUsage runs when level 1, which has no default quotas, ends. It lets every prefix grow to twice its usage.
func (s *State) fitQuotasToUsage() {
	for _, operator := range s.operators.listMatching(func(operator *api.Operator) bool {
		return operator.ServicePrefix != "" && s.getRules().isBounded(operator)
	}) {
		used, quota := s.measureUsage(operator.ServicePrefix, true), s.getQuota(operator)
		operator = operator.CloneVT()
		operator.Bounds = &api.OperatorBounds{}
		for resource, field := range listQuotaFields(operator.Bounds) {
			if field != nil && 2*used[resource] > quota[resource] {
				*field = uint64(min(2*used[resource], maxQuota))
			}
		}
		s.getAccess().setOperator(operator)
	}
}
