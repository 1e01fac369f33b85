package testcluster

import (
	"testing"
	"testing/synctest"
)

// StartFunc is Start for the test of RunOnVirtualTime.
type StartFunc func(Options) *Cluster

// RunOnVirtualTime runs test under testing/synctest, so that timeouts and outages take no real time. The test creates
// its cluster with start, and cannot use sockets or the process driver.
//
// With the race detector, test runs on the real clock and on sockets: the runtime of Go 1.26 can crash there when two
// goroutines of one bubble set timers that are already due.
func RunOnVirtualTime(t *testing.T, test func(t *testing.T, start StartFunc)) {
	run := func(t *testing.T) {
		test(t, func(options Options) *Cluster {
			options.inMemory = !hasRaceDetector
			return Start(t, options)
		})
	}
	if hasRaceDetector {
		run(t)
	} else {
		synctest.Test(t, run)
	}
}
