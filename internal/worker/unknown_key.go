package worker

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
)

// A restored cluster has no assignment for a worker that joined after the backup. When its grace period ends, it starts its own
// writers of shared volumes, so that worker must have stopped those of the old cluster.

// checkKeyRefusals records the dial error of manager index. Once three managers have kept refusing the worker's key as unknown for
// unknownKeyTimeout, it stops the tasks that write a shared volume. Package link has verified the key of each refusing manager.
func (a *Agent) checkKeyRefusals(ctx context.Context, index int, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	refusal, isRefusal := errors.AsType[*link.RefusalError](err)
	if !isRefusal || !strings.HasSuffix(refusal.Reason, link.UnknownWorkerReason) {
		a.peers[index].keyUnknownSince = time.Time{}
		return
	}
	a.guard.RecordRefusal(index, time.Now())
	if a.peers[index].keyUnknownSince.IsZero() {
		a.peers[index].keyUnknownSince = time.Now()
	}
	refusalCount := 0
	for index := range a.peers {
		if since := a.peers[index].keyUnknownSince; !since.IsZero() && time.Since(since) >= unknownKeyTimeout {
			refusalCount++
		}
	}
	if refusalCount < certificate.Quorum {
		return
	}
	for _, known := range a.tasks {
		if known.WritesSharedVolume && known.isRunning() && !known.isStopping {
			a.config.Logger.Warn("stopping a task that writes a shared volume, because the cluster does not know this worker; "+
				"restart the worker with a new join token", "task", known.ID, "service", known.Service)
			known.isStopping = true
			a.background.Go(func() { a.stopReplacedTask(ctx, known) })
		}
	}
}
