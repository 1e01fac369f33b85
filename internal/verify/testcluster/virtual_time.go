package testcluster

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// StartFunc is Start for the test of RunOnVirtualTime.
type StartFunc func(Options) *Cluster

// RunOnVirtualTime runs test under testing/synctest, so that timeouts and outages take no real time, and the load of the
// machine expires none of them. The test creates its cluster with start, and cannot use sockets or the process driver.
func RunOnVirtualTime(t *testing.T, test func(t *testing.T, start StartFunc)) {
	if hasRaceDetector {
		defer restrictToOneThread()()
	}
	synctest.Test(t, func(t *testing.T) {
		test(t, func(options Options) *Cluster {
			options.inMemory = true
			return Start(t, options)
		})
	})
}

// threadRestriction counts the callers of restrictToOneThread that have not released it.
var threadRestriction struct {
	sync.Mutex
	holderCount, previousThreadCount int
}

// restrictToOneThread sets GOMAXPROCS to 1 until each caller has called release. The race detector of Go 1.26 can crash
// when two threads run timers of one bubble. scripts/test passes -cpu 1, but a plain `go test -race` does not.
func restrictToOneThread() (release func()) {
	restriction := &threadRestriction
	restriction.Lock()
	defer restriction.Unlock()
	if restriction.holderCount++; restriction.holderCount == 1 {
		restriction.previousThreadCount = runtime.GOMAXPROCS(1)
	}
	return func() {
		restriction.Lock()
		defer restriction.Unlock()
		if restriction.holderCount--; restriction.holderCount == 0 {
			runtime.GOMAXPROCS(restriction.previousThreadCount)
		}
	}
}
