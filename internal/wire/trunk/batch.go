package trunk

import (
	"context"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Each batch costs both ends a system call, a packet and the wakeup of a goroutine. Most frames are heartbeats, statuses and
// their replies, for which no command waits, so only the others shorten the interval between batches.

// isUrgent reports whether message must not wait for deferredBatchInterval.
func (s *Stream) isUrgent(message api.Message) bool {
	if isAtConcentrator := s.creditSignal != nil; isAtConcentrator {
		return false
	}
	response, _ := message.(*workerpb.WorkerResponse)
	return response.GetHeartbeat() == nil || response.AssignmentUpdate != nil || response.AssignmentDelta != nil
}

func (t *Trunk) scheduleBatchLocked(isUrgent bool) {
	if len(t.batch.Data) >= fullBatchBytes {
		t.sendBatchLocked()
		return
	}
	t.batchSignal.Notify()
	if isUrgent {
		t.urgentSignal.Notify()
	}
}

func (t *Trunk) sendBatches(ctx context.Context) {
	for t.batchSignal.Wait(ctx) {
		t.mutex.Lock()
		t.sendBatchLocked()
		t.mutex.Unlock()
		sentAt := time.Now()
		select {
		case <-t.urgentSignal:
			time.Sleep(batchInterval - time.Since(sentAt))
		case <-time.After(deferredBatchInterval):
		}
	}
}

func (t *Trunk) sendBatchLocked() {
	select {
	case <-t.urgentSignal:
	default:
	}
	if len(t.batch.Data) > 0 {
		t.connection.Send(&t.batch)
		t.batch.Data = t.batch.Data[:0]
	}
}
