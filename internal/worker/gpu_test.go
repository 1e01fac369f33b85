package worker

import (
	"context"
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/worker/driver"
)

func TestTaskWaitsForTheExitOfAnOmittedTaskWithItsGPU(t *testing.T) {
	gpuSpec := api.Encode(&api.TaskSpec{Image: "trainer", Gpus: 1})
	for _, isImmediate := range []bool{false, true} {
		for _, isAdopted := range []bool{false, true} {
			t.Run(fmt.Sprintf("immediate=%t,adopted=%t", isImmediate, isAdopted), func(t *testing.T) {
				runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
					c.driver.traits, c.driver.ignoresStop = &driver.Traits{IsImmediate: isImmediate}, true
					c.driver.prepare = func(context.Context, uint64) error { return nil }
					c.commitTasks([]testTask{{id: 1, slot: 1, spec: gpuSpec}}, allManagers...)
					c.startAgent()
					c.expectRunning(1)
					if isAdopted {
						c.startAgent()
					}
					c.commitTasks([]testTask{{id: 2, slot: 2, spec: gpuSpec}, {id: 3, slot: 3, spec: testSpec}}, allManagers...)
					advanceClock(streampb.LeaseDuration)
					c.expectRunning(1, 3)
					c.driver.ExitTask(1, 0, "stopped")
					advanceClock(0)
					c.expectRunning(2, 3)
				})
			})
		}
	}
}
