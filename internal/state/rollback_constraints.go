package state

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

// describeDroppedTeamConstraint names a constraint that config has and its fallback lacks, if it binds a deployer of the service.
// That deployer's code can make the update fail, whichever key has begun it.
func (a specAdmission) describeDroppedTeamConstraint(config *store.ServiceConfig) string {
	if a.state.IsBelowLevel4() {
		return ""
	}
	current, target := config.ListStatedConstraints(), config.FallbackConstraints
	if len(spec.ListMissingConstraints(target, current)) == 0 {
		return ""
	}
	a.request.scanCost += a.state.operators.byName.Len() / store.RowsPerScanCost
	for _, operator := range a.state.operators.byName.All() {
		if operator.Role != roleDeployer || !a.state.getAuthority(operator).scope.Covers(config.Spec.Name) {
			continue
		}
		required, _ := spec.ParsePlacement(&api.Placement{Constraints: operator.GetBounds().GetConstraints()})
		alreadyMissing := spec.ListMissingConstraints(current, required.Constraints)
		for _, expression := range spec.ListMissingConstraints(target, required.Constraints) {
			if !slices.Contains(alreadyMissing, expression) {
				return stable.Sprintf("drop the constraint %q of operator %q", expression, operator.Name)
			}
		}
	}
	return ""
}

// changeOperator runs apply, which adds or updates the operator with name, and then recheckRollbacks.
func (s *State) changeOperator(request *request, name string, apply func() error) error {
	if err := apply(); err != nil {
		return err
	}
	s.getRules().recheckRollbacks(request, name)
	return nil
}

// recheckRollbacks checks the automatic rollbacks of the services of the operator with name again, if that is a deployer,
// because their updates have begun under other bounds.
func (s currentRules) recheckRollbacks(request *request, name string) {
	operator, _ := s.operators.byName.Get(name)
	request.scanCost += s.getStore().MeasureVolumeUsageCost(operator.GetServicePrefix())
	if operator.GetRole() != roleDeployer {
		return
	}
	var updating []*api.ServiceSpec
	serviceCount := 0
	for serviceName, index := range s.getStore().ServicesByName.Ascend(operator.ServicePrefix) {
		if !strings.HasPrefix(serviceName, operator.ServicePrefix) {
			break
		}
		serviceCount++
		if config := s.getStore().Services.Get(index).Config; config.Fallback != nil {
			updating = append(updating, config.Spec)
		}
	}
	request.scanCost += serviceCount / store.RowsPerScanCost
	for _, current := range updating {
		specAdmission{state: s.State, request: request}.restrictAutomaticRollback(current)
	}
}
