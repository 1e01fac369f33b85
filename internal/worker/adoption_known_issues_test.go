package worker

import (
	"context"
	"errors"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/worker/driver"
)

func TestTaskThatWasStoppingBeforeARestartDelaysNoOtherWriter(t *testing.T) {
	settings := &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data", Target: "/data"}}}
	spec := api.Encode(&api.TaskSpec{Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(), Container: settings})
	var violation error
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.driver.traits, c.driver.ignoresStop = &driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER}, true
		c.driver.prepare = func(context.Context, uint64) error { return nil }
		c.startAgent()
		c.commitTasks([]testTask{{id: 1, slot: 1, spec: spec}}, 0, 1, 2, 3)
		c.commitTasks(nil, 0, 1, 2, 3)
		c.expectRunning(1)
		c.stopAgent()
		c.startAgent()
		advanceClock(streampb.LeaseDuration)
		c.commitTasks([]testTask{{id: 2, slot: 2, spec: spec}}, 0, 1, 2, 3)
		if len(c.driver.ListRunning()) != 2 {
			violation = errors.New("task 2 waits for task 1, whose stop the managers have ordered")
		}
	})
	knownissue.ExpectFailure(t, "TASK-57", violation)
}
