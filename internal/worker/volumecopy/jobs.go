package volumecopy

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// jobGroup runs jobs on a bounded number of goroutines until the first error. A job may start further ones.
type jobGroup struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	slots   chan struct{}
	running sync.WaitGroup
}

// newJobGroup returns a group whose fail the caller must call in the end.
func newJobGroup(parent context.Context) *jobGroup {
	// Jobs also wait for the disk, so a small machine gets more than one for each processor.
	g := &jobGroup{slots: make(chan struct{}, min(2*runtime.GOMAXPROCS(0), maxGoroutines))}
	g.ctx, g.fail = context.WithCancelCause(parent)
	return g
}

// startJob runs job on another goroutine if there is a slot, and otherwise before it returns.
func (g *jobGroup) startJob(job func() error) { g.startOrCall(func() { g.runJob(job) }) }

func (g *jobGroup) startOrCall(call func()) {
	select {
	case g.slots <- struct{}{}:
		g.callInSlot(call)
	default:
		call()
	}
}

// queueJob waits for a slot, and then runs job on another goroutine. No job may call it.
func (g *jobGroup) queueJob(job func() error) {
	g.slots <- struct{}{}
	g.callInSlot(func() { g.runJob(job) })
}

func (g *jobGroup) callInSlot(call func()) {
	g.running.Go(func() {
		call()
		<-g.slots
	})
}

func (g *jobGroup) runJob(job func() error) {
	if g.ctx.Err() == nil {
		if err := job(); err != nil {
			g.fail(err)
		}
	}
}

// waitForJobs returns the first error. The group can be used again after nil.
func (g *jobGroup) waitForJobs() error {
	g.running.Wait()
	return context.Cause(g.ctx)
}

// startBlockJobs calls handle for parts of blocks in parallel, and closes file after the last call.
func (g *jobGroup) startBlockJobs(file *inode, blocks []block, handle func([]block) error) {
	var remainingCount atomic.Int64
	remainingCount.Store(int64(1 + (len(blocks)+blocksPerJob-1)/blocksPerJob))
	release := func() {
		if remainingCount.Add(-1) == 0 {
			closeDescriptor(file.descriptor)
		}
	}
	defer release()
	for chunk := range slices.Chunk(blocks, blocksPerJob) {
		g.startOrCall(func() {
			defer release()
			g.runJob(func() error { return handle(chunk) })
		})
	}
}
