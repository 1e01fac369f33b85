package docker

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// The engine's statuses of a layer before its first byte.
const (
	statusAnnounced = "Pulling fs layer"
	statusQueued    = "Waiting"
)

// pullWatchdog cancels the pulls that have stalled. The engine downloads three layers at a time, and a pull whose layers
// wait in its queue reports nothing, so the time in that queue must not count as a stall.
type pullWatchdog struct {
	// timeout is Config.PullTimeout.
	timeout time.Duration
	mutex   sync.Mutex
	// progressAt is the time of the newest message of any pull.
	progressAt time.Time
}

// watchedPull is one pull. The mutex of its watchdog guards the fields.
type watchedPull struct {
	watchdog   *pullWatchdog
	timer      *time.Timer
	progressAt time.Time
	// layerStatuses maps the ID of each layer to its newest status.
	layerStatuses map[string]string
}

// watchPull calls cancel if the pull stalls before its timer is stopped.
func (w *pullWatchdog) watchPull(cancel func(error)) *watchedPull {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pull := &watchedPull{watchdog: w, progressAt: time.Now(), layerStatuses: map[string]string{}}
	pull.timer = time.AfterFunc(w.timeout, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if pull.layerStatuses == nil {
			return
		}
		progressAt, timeout := pull.progressAt, w.timeout
		if pull.isQueued() {
			// The pulls of the engine's other clients also fill the queue, and their progress is invisible.
			progressAt, timeout = w.progressAt, queuedPullTimeoutFactor*w.timeout
		}
		remaining := timeout - time.Since(progressAt)
		if remaining <= 0 {
			cancel(fmt.Errorf("no progress for %v", timeout))
			return
		}
		pull.timer.Reset(min(remaining, w.timeout))
	})
	return pull
}

func (p *watchedPull) recordMessage(layerID, status string) {
	p.watchdog.mutex.Lock()
	defer p.watchdog.mutex.Unlock()
	p.progressAt = time.Now()
	p.watchdog.progressAt = p.progressAt
	p.layerStatuses[layerID] = status
}

// hasUnconfirmedLayer reports whether a layer may be queued as well as downloading.
func (p *watchedPull) hasUnconfirmedLayer() bool {
	p.watchdog.mutex.Lock()
	defer p.watchdog.mutex.Unlock()
	return slices.Contains(slices.Collect(maps.Values(p.layerStatuses)), statusAnnounced)
}

// recordRepeatedMessage takes a message of a second request for the same image. It is no progress.
func (p *watchedPull) recordRepeatedMessage(layerID, status string) {
	p.watchdog.mutex.Lock()
	defer p.watchdog.mutex.Unlock()
	if status == statusQueued && p.layerStatuses[layerID] == statusAnnounced {
		p.layerStatuses[layerID] = status
	}
}

// isQueued reports whether a layer waits for a download slot, and none has one.
func (p *watchedPull) isQueued() (hasWaitingLayer bool) {
	for _, status := range p.layerStatuses {
		switch status {
		case statusQueued:
			hasWaitingLayer = true
		case statusAnnounced, "Downloading":
			return false
		}
	}
	return hasWaitingLayer
}

func (p *watchedPull) stopWatching() {
	p.watchdog.mutex.Lock()
	defer p.watchdog.mutex.Unlock()
	p.timer.Stop()
	p.layerStatuses = nil
}
