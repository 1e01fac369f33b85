package compose

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestChangedJobWithZeroReplicasNeedsAStatedCount(t *testing.T) {
	existing := loadContents(t, "services: {migrate: {image: v1, deploy: {mode: replicated-job, replicas: 0}}}").Services[0]
	planDeploy := func(service string) error {
		_, err := loadContents(t, "services: {migrate: "+service+"}").PlanDeploy([]*api.ServiceInfo{{Spec: existing}}, nil, Sealer{}, false)
		return err
	}
	require.ErrorContains(t, planDeploy("{image: v2, deploy: {mode: replicated-job}}"), "has 0 replicas")
	require.NoError(t, planDeploy("{image: v1, deploy: {mode: replicated-job}}"))
	require.NoError(t, planDeploy("{image: v2, deploy: {mode: replicated-job, replicas: 0}}"))
	require.NoError(t, planDeploy("{image: v2, deploy: {mode: replicated-job, replicas: 1}}"))
	require.NoError(t, planDeploy("{image: v2}"))
}
