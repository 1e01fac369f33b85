package worker

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/worker/driver"
)

func createDataWriter(id uint64, slot uint32) []testTask {
	settings := &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data", Target: "/data"}}}
	return []testTask{{id: id, slot: slot, spec: api.Encode(&api.TaskSpec{Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(), Container: settings})}}
}

// runAfterOrderedStop calls test when the agent has exited during the stop grace period of task 1, a writer in slot 1.
func runAfterOrderedStop(t *testing.T, test func(*testing.T, *fakeCluster)) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.driver.traits, c.driver.ignoresStop = &driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER}, true
		c.driver.prepare = func(context.Context, uint64) error { return nil }
		c.startAgent()
		c.commitTasks(createDataWriter(1, 1), 0, 1, 2, 3)
		c.commitTasks(nil, 0, 1, 2, 3)
		c.expectRunning(1)
		c.stopAgent()
		test(t, c)
	})
}

func TestTaskThatWasStoppingBeforeARestartDelaysNoOtherWriter(t *testing.T) {
	runAfterOrderedStop(t, func(_ *testing.T, c *fakeCluster) {
		for range 2 {
			c.startAgent()
			advanceClock(streampb.LeaseDuration)
		}
		c.commitTasks(createDataWriter(2, 2), 0, 1, 2, 3)
		c.expectRunning(1, 2)
	})
}

func TestTaskThatWasStoppingBeforeARestartStillOccupiesItsSlot(t *testing.T) {
	runAfterOrderedStop(t, func(_ *testing.T, c *fakeCluster) {
		c.startAgent()
		advanceClock(streampb.LeaseDuration)
		c.commitTasks(createDataWriter(2, 1), 0, 1, 2, 3)
		c.expectRunning(1)
	})
}

func TestTaskThatWasStoppingBeforeARestartIsStoppedAgain(t *testing.T) {
	runAfterOrderedStop(t, func(_ *testing.T, c *fakeCluster) {
		c.driver.ignoresStop = false
		c.startAgent()
		advanceClock(streampb.LeaseDuration)
		c.expectRunning()
	})
}

func TestOrderedStopsOfAnotherClusterOrKeyAreIgnored(t *testing.T) {
	for name, getReplacement := range map[string]func(Config) (string, string){
		"restore": func(config Config) (string, string) {
			return config.Trust.ClusterID().String(), certificate.Hash{1}.String()
		},
		"new join": func(config Config) (string, string) {
			return config.Key.Public().String(), certificate.PublicKey{1}.String()
		},
		"damage": func(Config) (string, string) { return "{", "" },
	} {
		t.Run(name, func(t *testing.T) {
			runAfterOrderedStop(t, func(t *testing.T, c *fakeCluster) {
				path := filepath.Join(c.directory, orderedStopsFileName)
				oldText, newText := getReplacement(c.agent.config)
				content := strings.Replace(string(lo.Must(os.ReadFile(path))), oldText, newText, 1)
				require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
				c.startAgent()
				advanceClock(streampb.LeaseDuration)
				c.commitTasks(createDataWriter(2, 2), 0, 1, 2, 3)
				c.expectRunning(1)
			})
		})
	}
}
