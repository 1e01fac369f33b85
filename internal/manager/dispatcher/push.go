package dispatcher

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// workerSet holds the indexes of workers whose assignment has changed since the last push.
type workerSet struct {
	mutex   sync.Mutex
	indexes map[uint32]struct{}
}

func (s *workerSet) add(indexes ...uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range indexes {
		if s.indexes == nil {
			s.indexes = map[uint32]struct{}{}
		}
		s.indexes[index] = struct{}{}
	}
}

// drain empties the set, and returns its indexes in the random order of map iteration.
func (s *workerSet) drain() []uint32 {
	s.mutex.Lock()
	indexes := s.indexes
	s.indexes = nil
	s.mutex.Unlock()
	return slices.Collect(maps.Keys(indexes))
}

// runPushLoop pushes changed assignments, as fast as the link carries them. If it falls behind, a worker gets only its
// newest one. The order of pushQueue makes the four managers share a backlog.
func (d *Dispatcher) runPushLoop(ctx context.Context) {
	var queue pushQueue
	for d.pushSignal.Wait(ctx) {
		for d.config.States.GetLatest().CanServeReads() && ctx.Err() == nil {
			queue.addWorkers(d.changedWorkers.drain(), d.config.GetStatus().Index)
			pending := queue.takeBatch()
			if len(pending) == 0 {
				break
			}
			for len(pending) > 0 && ctx.Err() == nil {
				d.pacer.Admit(ctx, pacer.KindPush, func() { pending = d.pushWithinWindow(pending) })
			}
		}
	}
}

// pushWithinWindow pushes to the workers with indexes until the pacer's window is full, and returns the rest.
func (d *Dispatcher) pushWithinWindow(indexes []uint32) []uint32 {
	var takenCount atomic.Int64
	pushAssignments := func() {
		for d.pacer.GetFreeBytes(pacer.KindPush) > 0 {
			position := int(takenCount.Add(1)) - 1
			if position >= len(indexes) {
				return
			}
			if worker := d.workers.find(indexes[position]); worker != nil {
				d.pushAssignment(pacer.KindPush, worker)
			}
		}
	}
	var group sync.WaitGroup
	for range min(d.countPushHelpers(indexes), d.pacer.GetFreeBytes(pacer.KindPush)/freeBytesPerPushGoroutine) {
		group.Go(pushAssignments)
	}
	pushAssignments()
	group.Wait()
	return indexes[min(int(takenCount.Load()), len(indexes)):]
}

// countPushHelpers returns how many further goroutines the assignment updates of the workers with indexes are worth.
func (d *Dispatcher) countPushHelpers(indexes []uint32) int {
	// An assignment update weighs 1, and 1 more for each tasksPerPushWeight tasks.
	const tasksPerPushWeight, pushWeightPerHelper = 100, minParallelPushes / 2
	fleet, limit := d.config.States.GetLatest().State.Fleet(), min(runtime.GOMAXPROCS(0), len(indexes))-1
	weight := 0
	for _, index := range indexes {
		if weight += 1 + fleet.CountAssignedTasks(index)/tasksPerPushWeight; weight/pushWeightPerHelper >= limit {
			break
		}
	}
	return min(weight/pushWeightPerHelper, limit)
}

// pushAssignment sends the latest assignment, unless the stream has already carried it or the worker already runs it.
// At most two pushed assignment updates are unacknowledged, so that changes coalesce for a worker that is slow or has
// no lease.
func (d *Dispatcher) pushAssignment(kind pacer.Kind, worker *workerStream) (isSent bool) {
	worker.sendMutex.Lock()
	defer worker.sendMutex.Unlock()
	committed := d.config.States.GetLatest()
	if worker.isPushPaused || !worker.canReceiveAssignment(committed) {
		return false
	}
	changeCounter := committed.State.Fleet().GetChangeCounter(worker.index)
	if worker.sentSpecs != nil && changeCounter == worker.sentChangeCounter {
		return false
	}
	if worker.startedChangeCounter != 0 && changeCounter <= worker.startedChangeCounter {
		d.config.Metrics.SkippedAssignments.Inc()
		return false
	}
	if worker.isPushHeld = worker.acknowledgedChangeCounter < worker.previousChangeCounter; worker.isPushHeld {
		return false
	}
	d.sendAssignmentUpdate(kind, worker, committed, &workerpb.WorkerResponse{})
	d.config.Metrics.PushedAssignments.Inc()
	return true
}

// acknowledgeAssignment records which assignment worker has acted on, and queues a push that was held.
func (d *Dispatcher) acknowledgeAssignment(worker *workerStream, status *workerpb.WorkerStatus) {
	worker.sendMutex.Lock()
	defer worker.sendMutex.Unlock()
	worker.acknowledgedChangeCounter = max(worker.acknowledgedChangeCounter, status.ChangeCounter)
	worker.lastStartedTaskID = max(worker.lastStartedTaskID, status.LastStartedTaskId)
	worker.lastTaskID = max(worker.lastTaskID, status.LastStartedTaskId)
	if status.HasStartedAll {
		worker.startedChangeCounter = status.ChangeCounter
	}
	if worker.isPushHeld {
		worker.isPushHeld = false
		d.queuePush(worker)
	}
}

// queueRequestedPush queues a push that waits for no acknowledgement. A worker neither acts on nor acknowledges an
// assignment update that heartbeat replies have superseded, so a held push would never be released.
func (d *Dispatcher) queueRequestedPush(worker *workerStream, requests requestgroup.Group) {
	worker.sendMutex.Lock()
	defer worker.sendMutex.Unlock()
	worker.previousChangeCounter = 0
	if worker.sentSpecs != nil {
		d.queuePush(worker)
		return
	}
	// By reconnecting, a worker can get a first assignment update without a commit.
	if !worker.isFirstPushQueued {
		worker.isFirstPushQueued = requests.TryStart(func(ctx context.Context) { d.pushFirstAssignment(ctx, worker) })
	}
}

func (d *Dispatcher) pushFirstAssignment(ctx context.Context, worker *workerStream) {
	d.pacer.Admit(ctx, pacer.KindResponse, func() { d.pushAssignment(pacer.KindResponse, worker) })
	worker.sendMutex.Lock()
	defer worker.sendMutex.Unlock()
	worker.isFirstPushQueued = false
}

func (d *Dispatcher) queuePush(worker *workerStream) {
	d.changedWorkers.add(worker.index)
	d.pushSignal.Notify()
}

// pausePushes lets the changes of the next delay coalesce. The caller holds sendMutex.
func (d *Dispatcher) pausePushes(worker *workerStream, delay time.Duration) {
	if worker.isPushPaused {
		return
	}
	worker.isPushPaused = true
	time.AfterFunc(delay, func() {
		worker.sendMutex.Lock()
		defer worker.sendMutex.Unlock()
		worker.isPushPaused = false
		d.queuePush(worker)
	})
}
