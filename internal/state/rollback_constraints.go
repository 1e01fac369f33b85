package state

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
)

// describeDroppedTeamConstraint names a constraint that current has and target lacks, if it binds a deployer of the service.
// That deployer's code can make the update fail, whichever key has begun it.
func (a specAdmission) describeDroppedTeamConstraint(current, target *api.ServiceSpec) string {
	if a.state.IsBelowLevel4() {
		return ""
	}
	kept, _ := spec.ParsePlacement(current.GetPlacement())
	if len(spec.ListMissingConstraints(target.GetPlacement(), kept.Constraints)) == 0 {
		return ""
	}
	for _, operator := range a.state.operators.byName.All() {
		if operator.Role != roleDeployer || !a.state.getAuthority(operator).scope.Covers(current.Name) {
			continue
		}
		required, _ := spec.ParsePlacement(&api.Placement{Constraints: operator.GetBounds().GetConstraints()})
		alreadyMissing := spec.ListMissingConstraints(current.GetPlacement(), required.Constraints)
		for _, expression := range spec.ListMissingConstraints(target.GetPlacement(), required.Constraints) {
			if !slices.Contains(alreadyMissing, expression) {
				return stable.Sprintf("drop the constraint %q of operator %q", expression, operator.Name)
			}
		}
	}
	return ""
}
