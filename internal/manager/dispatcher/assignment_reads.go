package dispatcher

import (
	"context"
	"slices"
	"time"

	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// After an outage, the whole fleet reads its assignments, and repeats that until it has a lease. Those reads must not delay
// the commits for which they wait, so they share one read wait and have no goroutines. A read passes two queues: one for the
// read wait, and one for the pacer. In each, it replaces an older read of its worker, whose response would be valid for less time.

// readQueue holds the workers that have a read in one stage.
type readQueue struct {
	workers workerSet
	signal  wait.Signal
}

func (q *readQueue) add(index uint32) {
	q.workers.add(index)
	q.signal.Notify()
}

// queueAssignmentRead does not block.
func (d *Dispatcher) queueAssignmentRead(worker *workerStream, heartbeat *workerpb.Heartbeat) {
	// The copy drops unknown fields, which would stay in memory during the wait.
	if worker.earlyRead.Swap(&workerpb.Heartbeat{Number: heartbeat.Number}) == nil {
		d.earlyReads.add(worker.index)
	}
}

// runReadWaitLoop performs one read wait for all reads that have arrived before its start.
func (d *Dispatcher) runReadWaitLoop(ctx context.Context) {
	for d.earlyReads.signal.Wait(ctx) {
		// After a reconfiguration, the whole fleet reads before the new epoch's first commit. A retry would come much later.
		d.config.Freshness.WaitUntilReady(ctx)
		heartbeats := map[*workerStream]*workerpb.Heartbeat{}
		for _, index := range d.earlyReads.workers.drain() {
			if worker := d.workers.find(index); worker != nil && worker.earlyRead.Load() != nil {
				heartbeats[worker] = worker.earlyRead.Swap(nil)
			}
		}
		if len(heartbeats) == 0 || !d.waitForRead(ctx) {
			continue
		}
		for worker, heartbeat := range heartbeats {
			if worker.queuedRead.Swap(heartbeat) == nil {
				d.queuedReads.workers.add(worker.index)
			}
		}
		d.queuedReads.signal.Notify()
	}
}

// waitForRead reports whether the read wait has succeeded. The workers repeat their reads otherwise.
func (d *Dispatcher) waitForRead(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, requestgroup.Timeout)
	defer cancel()
	_, err := d.config.Freshness.WaitForRead(ctx)
	return err == nil
}

// runReadResponseLoop responds in the order of the workers' indexes. The other managers do too, so a worker gets the three
// responses that a lease needs at about the same time.
func (d *Dispatcher) runReadResponseLoop(ctx context.Context) {
	for d.queuedReads.signal.Wait(ctx) {
		indexes := d.queuedReads.workers.drain()
		if len(indexes) == 0 {
			continue
		}
		slices.Sort(indexes)
		d.pacer.AdmitSeries(ctx, pacer.KindResponse, func() (hasMore bool) {
			d.serveQueuedRead(indexes[0])
			indexes = indexes[1:]
			return len(indexes) > 0
		})
	}
}

func (d *Dispatcher) serveQueuedRead(index uint32) {
	defer panics.Recover(nil)
	worker := d.workers.find(index)
	if worker == nil || worker.queuedRead.Load() == nil {
		return
	}
	// sendAssignmentUpdate charges the response.
	if delay := d.resources.responseBytes.GetDelay(worker.stream.PeerKey(), time.Now()); delay > 0 {
		time.AfterFunc(delay, func() { d.queuedReads.add(index) })
		return
	}
	d.sendReadResponse(worker, worker.queuedRead.Swap(nil))
}
