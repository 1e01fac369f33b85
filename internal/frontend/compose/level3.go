package compose

import (
	"fmt"

	"github.com/quorate/quorate/api"
)

// RestrictToCluster adapts p to a cluster below feature level 4, which has no preconditions and cannot release a secret.
// At level 3, each deploy still names the ID of the service that it replaces.
func (p *Plan) RestrictToCluster(cluster *api.ClusterInfo) error {
	if cluster.GetFeatureLevel() >= api.PreconditionsFeatureLevel {
		return nil
	}
	serviceIDs := map[string]uint64{}
	for _, service := range p.Preconditions.Services {
		serviceIDs[service.Name] = service.Id
	}
	for _, operation := range p.Operations {
		if deploy := operation.GetDeployService(); deploy != nil {
			deploy.ExpectedServiceId = serviceIDs[deploy.Spec.Name]
		} else if release := operation.GetReleaseSecret(); release != nil {
			return fmt.Errorf("secret %q is declared external, but belongs to the stack, so `stack rm` would remove it: "+
				"run `quorate feature-level 4`, or `quorate secret update --label %s= %[1]s FILE`", release.Name, api.StackLabel)
		}
	}
	p.Preconditions = nil
	return nil
}
