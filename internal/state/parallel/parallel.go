// Package parallel lets the execution of a block use idle processors without depending on them. Nothing in it affects
// a result.
package parallel

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/internal/async/panics"
)

const (
	// helperCostUs is the amount of queued work for which waking a further processor pays.
	helperCostUs = 100
	// maxHelpers is the number of goroutines that a Group starts at once.
	maxHelpers = 7
	// spinCount is how often Wait polls for the last jobs before it sleeps, which takes about as long as a wake-up.
	spinCount = 100_000
)

type job struct {
	costUs int
	run    func()
}

// Group runs jobs that are independent of each other. The goroutine that waits runs all that no helper has begun, so a
// block never waits in the scheduler's queue. The zero value is ready, and a nil Group runs each job at once.
type Group struct {
	mutex sync.Mutex
	// queue is sorted by cost. The costliest job begins first, so that all processors finish together.
	queue        []job
	queuedCostUs int
	helperCount  int

	unfinishedCount atomic.Int32
	unfinished      sync.WaitGroup

	// firstPanic is the first panic of a job. After it, or after Cancel, no further job begins.
	firstPanic atomic.Pointer[panics.Error]
	isCanceled atomic.Bool
}

// Add queues run, which is estimated to take costUs microseconds.
func (g *Group) Add(costUs int, run func()) {
	if g == nil {
		run()
		return
	}
	g.unfinishedCount.Add(1)
	g.unfinished.Add(1)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	position, _ := slices.BinarySearchFunc(g.queue, costUs, func(queued job, costUs int) int { return queued.costUs - costUs })
	g.queue = slices.Insert(g.queue, position, job{costUs, run})
	g.queuedCostUs += costUs
	if g.helperCount < min(g.queuedCostUs/helperCostUs, maxHelpers) {
		g.helperCount++
		go g.runJobs(true)
	}
}

// takeJob returns the next job, or nil if the queue is empty.
func (g *Group) takeJob(isHelper bool) func() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.queue) == 0 {
		if isHelper {
			g.helperCount--
		}
		return nil
	}
	next := g.queue[len(g.queue)-1]
	g.queue = g.queue[:len(g.queue)-1]
	g.queuedCostUs -= next.costUs
	return next.run
}

func (g *Group) runJobs(isHelper bool) {
	for run := g.takeJob(isHelper); run != nil; run = g.takeJob(isHelper) {
		if !g.isCanceled.Load() {
			if captured := panics.Capture(run); captured != nil {
				g.firstPanic.CompareAndSwap(nil, captured)
				g.isCanceled.Store(true)
			}
		}
		g.unfinishedCount.Add(-1)
		g.unfinished.Done()
	}
}

// Wait returns once all jobs have run. If one has panicked, on any goroutine, Wait panics with its *panics.Error once no
// job is running.
func (g *Group) Wait() {
	g.drainJobs()
	if captured := g.firstPanic.Load(); captured != nil {
		panic(captured)
	}
}

// Cancel discards the jobs that have not begun, and waits for the others. A caller that can panic between Add and Wait
// defers it, so that no job outlives the panic. After Wait, it has no effect on any job.
func (g *Group) Cancel() {
	g.isCanceled.Store(true)
	g.drainJobs()
}

func (g *Group) drainJobs() {
	g.runJobs(false)
	// A goroutine that sleeps wakes late, and on a processor whose caches lack the state.
	for range spinCount {
		if g.unfinishedCount.Load() == 0 {
			break
		}
	}
	g.unfinished.Wait()
}
