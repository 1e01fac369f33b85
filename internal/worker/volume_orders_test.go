package worker

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// missingPluginEngine fails the creation of each plugin's volume after pluginSearchDuration, as an engine does without the plugin.
type missingPluginEngine struct {
	driver.VolumeEngine
	mutex         sync.Mutex
	attemptCounts map[string]int
}

const pluginSearchDuration = 15 * time.Second

func (e *missingPluginEngine) CreateVolume(ctx context.Context, mount *api.Mount) error {
	e.mutex.Lock()
	e.attemptCounts[mount.Source]++
	e.mutex.Unlock()
	select {
	case <-ctx.Done():
	case <-time.After(pluginSearchDuration):
	}
	return errors.New("plugin not found")
}

func TestSlowlyFailingOrdersDelayNoOtherKindAndTakeTurns(t *testing.T) {
	const failingCount, plainCopyID = 3 * maxConcurrentOrders, 100
	runWithStore(t, 5, func(t *testing.T, c *fakeCluster) {
		engine := &missingPluginEngine{VolumeEngine: c.driver.traits.Volumes, attemptCounts: map[string]int{}}
		c.stopAgent()
		c.driver.traits.Volumes = engine
		c.startAgent()
		advanceClock(time.Second)
		assignment := &workerpb.Assignment{}
		for copyID := range uint64(failingCount) {
			order := createCopyOrder(copyID+1, 1)[0]
			order.Marker.Volumes[0].Definition = &api.VolumeDefinition{Source: "disk" + api.FormatCopyID(copyID), Driver: "missing"}
			assignment.CopyOrders = append(assignment.CopyOrders, order)
		}
		assignment.CopyOrders = append(assignment.CopyOrders, createCopyOrder(plainCopyID, 1)...)
		c.commitAssignment(assignment)
		require.FileExists(t, c.getCopyPath(plainCopyID, "marker"))

		advanceClock(12 * pluginSearchDuration)
		engine.mutex.Lock()
		defer engine.mutex.Unlock()
		require.Len(t, engine.attemptCounts, failingCount)
		for source, attemptCount := range engine.attemptCounts {
			require.GreaterOrEqual(t, attemptCount, 3, source)
		}
	})
}
