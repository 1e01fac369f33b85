package dispatcher

import (
	"context"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/wire/streampb"
)

// A clone of a running machine has the original's instance ID. An agent opens a stream only after it has closed its
// previous one, so two streams that both carry heartbeats belong to two agents.

const (
	// lateHeartbeatDelay is how long after the next stream has opened a heartbeat of a closed one may still arrive.
	// maxQueuedHeartbeatDelay replaces it for a heartbeat whose number precedes those of the next stream.
	lateHeartbeatDelay      = 500 * time.Millisecond
	maxQueuedHeartbeatDelay = streampb.LeaseDuration
	// earlierStreamPollInterval is the time between the checks of waitForEarlierStream.
	earlierStreamPollInterval = 10 * time.Millisecond
)

func (w *workerStream) recordHeartbeatTime(now time.Time) {
	w.lastHeartbeatOffset.Store(int64(now.Sub(w.openedAt)))
}

// getMaxHeartbeatDelay returns how long after the opening of next the last heartbeat of w can have arrived, if both are of one agent.
// An overloaded concentrator or trunk delays heartbeats by seconds. An agent of release 0.5.0 begins each stream with number 1.
func (w *workerStream) getMaxHeartbeatDelay(next *workerStream) time.Duration {
	if w.lastHeartbeatNumber.Load() < next.firstHeartbeatNumber {
		return maxQueuedHeartbeatDelay
	}
	return lateHeartbeatDelay
}

// waitForEarlierStream returns once the worker has no other stream with the same instance ID that could support a lease,
// or only one on a silent trunk. The registration of worker closes that stream.
// It returns witness.ErrDuplicateAgent if such a stream is in use.
func (d *Dispatcher) waitForEarlierStream(ctx context.Context, worker *workerStream) error {
	worker.openedAt = time.Now()
	for {
		earlier := d.workers.find(worker.index)
		if earlier == nil || worker.instanceID == 0 || earlier.instanceID != worker.instanceID {
			return nil
		}
		switch lastHeartbeatAt := earlier.openedAt.Add(time.Duration(earlier.lastHeartbeatOffset.Load())); {
		case time.Since(lastHeartbeatAt) >= streampb.LeaseDuration || earlier.trunkStream != nil && earlier.trunkStream.IsTrunkSilent():
			return nil
		case lastHeartbeatAt.Sub(worker.openedAt) > earlier.getMaxHeartbeatDelay(worker):
			d.config.Witness.RecordDuplicateAgent(worker.stream.PeerKey(), time.Now())
			return witness.ErrDuplicateAgent
		}
		if err := wait.Sleep(ctx, earlierStreamPollInterval); err != nil {
			return err
		}
	}
}
