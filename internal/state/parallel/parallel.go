// Package parallel lets the execution of a block use idle processors without depending on them.
package parallel

import "sync"

// Start offers job to another processor if isLarge, and returns a function that must be called and returns once job has
// run. That function runs job itself unless it has begun, so a block never waits in the scheduler's queue.
func Start(isLarge bool, job func()) (finish func()) {
	if !isLarge {
		return job
	}
	finish = sync.OnceFunc(job)
	go finish()
	return finish
}
