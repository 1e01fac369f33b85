package worker

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/worker/driver"
)

func TestWorkerThatThreeManagersDoNotKnowStopsItsSharedWriters(t *testing.T) {
	createTask := func(id uint64, scope api.MountScope, isReadOnly bool) testTask {
		settings := &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data", Target: "/data", Scope: scope, ReadOnly: isReadOnly}}}
		return testTask{id: id, slot: uint32(id), spec: api.Encode(&api.TaskSpec{Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(), Container: settings})}
	}
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		const shared, local = api.MountScope_MOUNT_SCOPE_SHARED, api.MountScope_MOUNT_SCOPE_LOCAL
		c.driver.traits = &driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER}
		c.driver.prepare = func(context.Context, uint64) error { return nil }
		c.startAgent()
		c.commitTasks([]testTask{createTask(1, shared, false), createTask(2, shared, true), createTask(3, local, false)}, 0, 1, 2, 3)
		refuseKey := func(managerCount int, reason string, duration time.Duration) {
			for _, refusal := range []error{errors.New(reason), nil} {
				c.configure(func() {
					for _, manager := range c.managers[:managerCount] {
						manager.refusal = refusal
						manager.stream.Close()
					}
				})
				advanceClock(duration)
			}
		}
		refuseKey(2, link.UnknownWorkerReason, time.Minute)
		refuseKey(4, "the manager is not ready", time.Minute)
		for range 3 {
			refuseKey(4, link.UnknownWorkerReason, unknownKeyTimeout/2)
		}
		c.expectRunning(1, 2, 3)
		refuseKey(3, link.UnknownWorkerReason, 2*unknownKeyTimeout)
		c.expectRunning(2, 3)
	})
}
