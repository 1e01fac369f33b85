package docker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/moby/moby/api/types/jsonstream"
)

// The engine's statuses of a layer.
const (
	statusAnnounced   = "Pulling fs layer"
	statusQueued      = "Waiting"
	statusDownloading = "Downloading"
	statusExtracting  = "Extracting"
)

// pullWatchdog cancels the pulls that have stalled. The engine downloads three layers at a time, and a pull whose layers
// wait in its queue reports nothing, so the time in that queue must not count as a stall.
type pullWatchdog struct {
	// timeout is Config.PullTimeout.
	timeout time.Duration
	mutex   sync.Mutex
	// progressAt is the time of the newest progress of any pull, and downloadedAt that of the newest end of a download.
	progressAt, downloadedAt time.Time
	// downloadCount is the number of layers with statusDownloading.
	downloadCount int
}

// watchedPull is one pull. The mutex of its watchdog guards the fields.
type watchedPull struct {
	watchdog   *pullWatchdog
	timer      *time.Timer
	progressAt time.Time
	// layerStatuses maps the ID of each layer to its newest status.
	layerStatuses map[string]string
	// offsets holds the newest progress of each layer in each status. The containerd store repeats it ten times a second.
	offsets map[[2]string]int64
	// hasContainerdStore is set if the engine does not show its queue, in which a manifest can wait too.
	hasContainerdStore bool
}

// watchPull calls cancel if the pull stalls before its timer is stopped.
func (w *pullWatchdog) watchPull(hasContainerdStore bool, cancel func(error)) *watchedPull {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pull := &watchedPull{
		watchdog: w, progressAt: time.Now(), layerStatuses: map[string]string{}, offsets: map[[2]string]int64{}, hasContainerdStore: hasContainerdStore,
	}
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
		} else if hasContainerdStore && !pull.hasStatus(statusDownloading) {
			// The pull may be queued behind the downloads of the others, which have timeouts of their own.
			progressAt = slices.MaxFunc([]time.Time{progressAt, w.downloadedAt}, time.Time.Compare)
			if w.downloadCount > 0 {
				progressAt = time.Now()
			}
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

func (p *watchedPull) recordMessage(message jsonstream.Message) {
	p.watchdog.mutex.Lock()
	defer p.watchdog.mutex.Unlock()
	key, progress := [2]string{message.ID, message.Status}, cmp.Or(message.Progress, &jsonstream.Progress{})
	previousOffset, isRepeated := p.offsets[key]
	previousStatus := p.layerStatuses[message.ID]
	// The containerd store counts the seconds of an extraction, which include the wait for the layer's download.
	isAwaitingDownload := p.hasContainerdStore && message.Status == statusExtracting && (previousStatus == statusAnnounced || previousStatus == statusDownloading)
	if isRepeated && previousOffset == progress.Current || isAwaitingDownload {
		return
	}
	p.offsets[key], p.progressAt = progress.Current, time.Now()
	p.watchdog.progressAt = p.progressAt
	p.setStatus(message.ID, message.Status)
}

// setStatus maintains the watchdog's count of downloads. The caller holds the mutex.
func (p *watchedPull) setStatus(layerID, status string) {
	if p.layerStatuses[layerID] == statusDownloading {
		p.watchdog.downloadCount, p.watchdog.downloadedAt = p.watchdog.downloadCount-1, time.Now()
	}
	if p.layerStatuses[layerID] = status; status == statusDownloading {
		p.watchdog.downloadCount++
	}
}

func (p *watchedPull) hasStatus(status string) bool {
	return slices.Contains(slices.Collect(maps.Values(p.layerStatuses)), status)
}

// hasUnconfirmedLayer reports whether a second request can show that a layer is queued.
func (p *watchedPull) hasUnconfirmedLayer() bool {
	p.watchdog.mutex.Lock()
	defer p.watchdog.mutex.Unlock()
	return !p.hasContainerdStore && p.hasStatus(statusAnnounced)
}

// recordRepeatedMessage takes a message of a second request for the same image. It is no progress.
func (p *watchedPull) recordRepeatedMessage(message jsonstream.Message) {
	p.watchdog.mutex.Lock()
	defer p.watchdog.mutex.Unlock()
	if message.Status == statusQueued && p.layerStatuses[message.ID] == statusAnnounced {
		p.setStatus(message.ID, statusQueued)
	}
}

// isQueued reports whether a layer waits for a download slot, and none has one.
func (p *watchedPull) isQueued() bool {
	return p.hasStatus(statusQueued) && !p.hasStatus(statusAnnounced) && !p.hasStatus(statusDownloading)
}

func (p *watchedPull) stopWatching() {
	p.watchdog.mutex.Lock()
	defer p.watchdog.mutex.Unlock()
	p.timer.Stop()
	for layerID := range p.layerStatuses {
		p.setStatus(layerID, "")
	}
	p.layerStatuses = nil
}
