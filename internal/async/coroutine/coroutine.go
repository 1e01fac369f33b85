// Package coroutine runs short jobs of many goroutines on a few, so that the garbage collector charges their
// allocations to those few.
//
// The runtime makes each goroutine scan at least 64 KiB of the heap at its first allocation in a collection, however
// small that is. With a goroutine for each worker, the heartbeats of a large fleet would occupy every processor until
// the collection ends. See journal/execution-at-scale.md.
package coroutine

import (
	"iter"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/panics"
)

// poolSize is far above the number of processors, because a job may wait for a mutex.
const poolSize = 128

type coroutine struct {
	job    func()
	resume func() (struct{}, bool)
	stop   func()
	// jobPanic is the panic of the last job, or nil.
	jobPanic error
}

// runJob keeps a panic from ending the coroutine, which would shrink the pool.
func (c *coroutine) runJob() {
	c.jobPanic = nil
	defer panics.Recover(&c.jobPanic)
	c.job()
}

var (
	mutex sync.Mutex
	// idle is a stack, so that the same few coroutines run most jobs.
	idle []*coroutine
)

// StartPool adds poolSize coroutines to the process's pool. stopPool ends as many, and waits for their jobs.
func StartPool() (stopPool func()) {
	for range poolSize {
		created := &coroutine{}
		created.resume, created.stop = iter.Pull(func(yield func(struct{}) bool) {
			for created.runJob(); yield(struct{}{}); {
				created.runJob()
			}
		})
		releaseCoroutine(created)
	}
	return func() {
		for range poolSize {
			runner := acquireCoroutine()
			for ; runner == nil; runner = acquireCoroutine() {
				time.Sleep(time.Millisecond)
			}
			runner.stop()
		}
	}
}

// RunJob calls job on an idle coroutine, or directly if there is none. The switch bypasses the scheduler. To allocate
// nothing, the caller must reuse job. A panic of job continues in the caller.
func RunJob(job func()) {
	runner := acquireCoroutine()
	if runner == nil {
		job()
		return
	}
	runner.job = job
	runner.resume()
	runner.job = nil
	jobPanic := runner.jobPanic
	releaseCoroutine(runner)
	if jobPanic != nil {
		panic(jobPanic)
	}
}

func acquireCoroutine() (runner *coroutine) {
	mutex.Lock()
	defer mutex.Unlock()
	if last := len(idle) - 1; last >= 0 {
		runner, idle = idle[last], idle[:last]
	}
	return runner
}

func releaseCoroutine(runner *coroutine) {
	mutex.Lock()
	defer mutex.Unlock()
	idle = append(idle, runner)
}
