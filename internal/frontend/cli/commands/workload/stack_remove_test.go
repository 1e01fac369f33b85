package workload

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
)

func TestRemovalOfLargeSecretsIsDivided(t *testing.T) {
	contents := &stackContents{}
	for index := range 72 {
		contents.secrets = append(contents.secrets, &api.SecretInfo{Name: fmt.Sprint(index), Versions: []*api.SecretVersionInfo{{CiphertextBytes: 500 << 10}}})
	}
	commands := contents.listFirstCommands()
	require.Len(t, commands, 2)
	require.Less(t, len(commands[0])*500<<10, 32<<20)
	require.Len(t, slices.Concat(commands...), 72)
}

func TestDividedRemovalOfServicesIsOneRemoval(t *testing.T) {
	contents := &stackContents{featureLevel: api.ExactRestoresFeatureLevel}
	for index := range state.MaxOperations + 1 {
		contents.services = append(contents.services, &api.ServiceInfo{Spec: &api.ServiceSpec{Name: fmt.Sprint(index), Stack: "shop"}})
	}
	commands := contents.listFirstCommands()
	require.Len(t, commands, 2)
	require.False(t, commands[0][0].GetRemoveService().ContinuesStackRemoval)
	require.True(t, commands[1][0].GetRemoveService().ContinuesStackRemoval)

	contents.featureLevel = api.TombstonesFeatureLevel
	require.Len(t, contents.listFirstCommands(), 1, "feature level 5 would restore only the services of the last command")
}
