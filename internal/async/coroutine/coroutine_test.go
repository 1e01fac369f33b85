package coroutine

import (
	"bytes"
	"runtime/debug"
	"sync"
	"testing"
)

func TestJobRunsOnAnotherGoroutineWithoutAllocation(t *testing.T) {
	defer StartPool()()
	var stack []byte
	if RunJob(func() { stack = debug.Stack() }); len(stack) == 0 || bytes.Contains(stack, []byte("testing.tRunner")) {
		t.Errorf("the job has the stack %s, expected that of a coroutine", stack)
	}
	job := func() {}
	if count := testing.AllocsPerRun(100, func() { RunJob(job) }); count != 0 {
		t.Errorf("RunJob allocates %v times, expected 0", count)
	}
}

func TestBlockedJobsDelayNoOtherJob(t *testing.T) {
	defer StartPool()()
	var started, finished sync.WaitGroup
	started.Add(2 * poolSize)
	for range 2 * poolSize {
		finished.Go(func() {
			RunJob(func() {
				started.Done()
				started.Wait()
			})
		})
	}
	if finished.Wait(); len(idle) != poolSize {
		t.Errorf("%d coroutines are idle, expected %d", len(idle), poolSize)
	}
}
