package docker

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/moby/moby/api/types/events"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
)

// A manual stop disables the holder's restart policy. But the holder ignores its stop signal, which the engine reports as an event. The driver
// then starts another holder before it removes that one, so `docker stop` returns only when the volumes are held again.

// holderStopTimeoutSeconds is the time that the driver has for that. The engine's shutdown also waits for it.
const holderStopTimeoutSeconds = 5

// holderWatch belongs to the goroutine that watches the current holder.
type holderWatch struct {
	// mutex serializes the replacements of the holder, and guards cancel.
	mutex  sync.Mutex
	cancel context.CancelFunc
}

// holdAndWatchVolumes calls replaceHolder, and watches the resulting holder instead of the previous one. The caller holds holderWatch.mutex.
func (d *Driver) holdAndWatchVolumes(ctx context.Context, storeKey string, names []string, signalledID string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	since := time.Now()
	holderID, err := d.replaceHolder(ctx, storeKey, names, signalledID)
	if err != nil && holderID == "" {
		return err
	}
	if d.holderWatch.cancel != nil {
		d.holderWatch.cancel()
	}
	if holderID != "" {
		watchCtx, cancelWatch := context.WithCancel(d.ctx)
		d.holderWatch.cancel = cancelWatch
		d.background.Go(func() { d.watchHolder(watchCtx, holderID, since, storeKey, names) })
	}
	return err
}

// watchHolder replaces the holder with holderID once it has received a signal after since. That ends ctx.
func (d *Driver) watchHolder(ctx context.Context, holderID string, since time.Time, storeKey string, names []string) {
	for {
		if d.waitForSignal(ctx, holderID, since) {
			d.holderWatch.mutex.Lock()
			if ctx.Err() == nil {
				err := d.holdAndWatchVolumes(d.ctx, storeKey, names, holderID)
				d.config.Logger.Warn("replacing the stopped container that protects external and migrated volumes from a prune", "error", err)
			}
			d.holderWatch.mutex.Unlock()
		}
		if wait.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

// waitForSignal returns false if the stream of events ends first.
func (d *Driver) waitForSignal(ctx context.Context, containerID string, since time.Time) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := d.getEngine().Events(ctx, client.EventsListOptions{
		Since:   strconv.FormatInt(since.Unix(), 10),
		Filters: client.Filters{}.Add("container", containerID).Add("event", string(events.ActionKill)),
	})
	select {
	case <-stream.Messages:
		return true
	case <-stream.Err: //nolint:errcheck // The caller opens another stream after any error.
		return false
	}
}
