package docker

import (
	"context"
	"time"

	"github.com/moby/moby/api/types/events"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
)

// For a container without an init, only the engine's events distinguish `docker stop` from a completion.

// readEvents calls handleEvent for the engine's recent events that match filters, and for new ones until endTime or an error.
func (d *Driver) readEvents(ctx context.Context, endTime time.Time, filters client.Filters, handleEvent func(events.Message)) {
	ctx, cancel := context.WithDeadline(ctx, endTime.Add(slowRequestTimeout))
	defer cancel()
	stream := d.getEngine().Events(ctx, client.EventsListOptions{Since: "1", Until: endTime.Format(time.RFC3339Nano), Filters: filters})
	for {
		select {
		case event := <-stream.Messages:
			handleEvent(event)
		case <-stream.Err: //nolint:errcheck // The engine may have dropped the events anyway.
			return
		}
	}
}

func (r *record) isStopSignal(event events.Message) bool {
	return parseSignalMask(event.Actor.Attributes["signal"])&r.getStopSignalMask() != 0
}

// scanExitEvents reads the signals and exits of t among the engine's recent events.
func (d *Driver) scanExitEvents(ctx context.Context, t *task) (hasZeroExitEvent, hasStopSignal bool) {
	filters := client.Filters{}.Add("container", t.containerID).Add("event", string(events.ActionKill), string(events.ActionDie))
	d.readEvents(ctx, time.Now(), filters, func(event events.Message) {
		if event.Action == events.ActionDie {
			hasZeroExitEvent = event.Actor.Attributes["exitCode"] == "0"
		}
		hasStopSignal = hasStopSignal || t.isStopSignal(event)
	})
	return hasZeroExitEvent, hasStopSignal
}

// watchStopSignals stores each stop signal when it is sent, until d.ctx ends, because the engine keeps only 256 events and may
// drop this one before the exit. Each request ends after pingInterval, so that it does not delay a shutdown of the engine.
func (d *Driver) watchStopSignals() {
	for endTime := time.Now(); wait.Sleep(d.ctx, time.Until(endTime)) == nil; {
		endTime = time.Now().Add(pingInterval)
		d.readEvents(d.ctx, endTime, client.Filters{}.Add("event", string(events.ActionKill)), func(event events.Message) {
			if t := d.findRunningTask(event.Actor.ID); t != nil && !t.HasInitGate && t.isStopSignal(event) && !d.hasStateFile(t, interruptedFile) {
				d.createEmptyStateFile(t, interruptedFile)
			}
		})
	}
}

// findRunningTask returns the task with containerID, or nil if none has been started or it has exited.
func (d *Driver) findRunningTask(containerID string) *task {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, t := range d.tasks {
		if t.hasBeenStarted && !t.status.Exited && t.containerID == containerID {
			return t
		}
	}
	return nil
}
