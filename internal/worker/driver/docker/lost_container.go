package docker

import (
	"context"
	"time"
)

// lostContainerInterval is the time between two inspections of a container that waits for its start.
const lostContainerInterval = time.Second

// waitUntilLost implements driver.Traits.WaitUntilLost. A prune deletes every container that does not run.
func (d *Driver) waitUntilLost(taskID uint64, cancelled <-chan struct{}) bool {
	d.mutex.Lock()
	t := d.tasks[taskID]
	d.mutex.Unlock()
	for t != nil {
		select {
		case <-cancelled:
			return false
		case <-d.ctx.Done():
			return false
		case <-time.After(lostContainerInterval):
		}
		// The agent's stop waits for this request.
		ctx, cancel := context.WithTimeout(d.ctx, lostContainerInterval)
		state, err := d.inspectState(ctx, t)
		if cancel(); err == nil && state == nil {
			return true
		}
	}
	return false
}
