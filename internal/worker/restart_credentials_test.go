package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestOfflineRestartNeedsNoRegistryCredentials(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		encoded, responders := c.createSecret("value")
		spec := &api.TaskSpec{}
		require.NoError(t, spec.UnmarshalVT(encoded))
		spec.Secrets[0].RegistryCredentials = true
		for index, manager := range c.managers {
			manager.respondToSecretRequest = responders[index]
		}
		c.commitTasks([]testTask{{1, 1, api.Encode(spec), nil}}, allManagers...)
		c.startAgent()
		advanceClock(time.Minute)
		c.configure(func() {
			for _, manager := range c.managers {
				manager.respondToSecretRequest = refuseSecret
			}
		})
		c.commitTasks([]testTask{{1, 1, api.Encode(spec), restartAlways}}, allManagers...)
		c.setReachable(false, allManagers...)
		c.crashFirstTask()
		advanceClock(time.Minute)
		require.Equal(t, []string{"value", ""}, c.driver.secrets[1])
	})
}
