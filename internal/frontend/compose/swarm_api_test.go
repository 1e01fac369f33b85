package compose

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestSwarmAPIIsValidated(t *testing.T) {
	for keys, expected := range map[string]string{
		"x-quorate: {swarm_api: sometimes}":                             "is not true or false",
		"x-quorate: {swarm_api: true}, network_mode: host":              "add a network",
		"x-quorate: {swarm_api: true}, volumes: ['/srv:/run/quorate/']": "needs another path",
	} {
		_, err := loadBesideFiles(t, "services: {web: {image: a, "+keys+"}}")
		require.ErrorContains(t, err, expected, keys)
	}
	service := &api.ServiceSpec{Task: &api.TaskSpec{Container: &api.ContainerSpec{SwarmApi: true}}}
	require.ErrorContains(t, CheckFeatureLevel(service, &api.ClusterInfo{FeatureLevel: 4}), "quorate feature-level 5")
}
