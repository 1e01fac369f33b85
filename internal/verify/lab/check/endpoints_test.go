package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// The fixture removes task 2 at 310 ms, and keeps task 1.
func TestEndpointsAreTimedFromTheirRemoval(t *testing.T) {
	removal := history.WorkerEvent{RemovedEndpoints: []uint64{1, 2}}
	listing := history.WorkerEvent{Listing: &history.Listing{Tasks: []uint64{1}}, ServingEndpoints: []uint64{1, 2}}
	for name, test := range map[string]struct {
		atMs               int
		event              history.WorkerEvent
		pauseAtMs          float64
		expectedDelayMs    float64
		expectedViolations int
	}{
		"before the removal":           {atMs: 300, event: removal},
		"at the stop delay":            {atMs: 2310, event: removal, expectedDelayMs: 2000},
		"after the stop delay":         {atMs: 2311, event: removal, expectedDelayMs: 2001, expectedViolations: 1},
		"never":                        {atMs: 61_000, event: listing, expectedViolations: 1},
		"paused within the stop delay": {atMs: 9310, event: removal, pauseAtMs: 2000},
		"paused after the stop delay":  {atMs: 9310, event: removal, pauseAtMs: 3000, expectedDelayMs: 9000, expectedViolations: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addWorkerEvent(test.atMs, test.event)
			if test.pauseAtMs > 0 {
				f.addFault(trace.ActionPause, "workers:a-0", test.pauseAtMs, 5000)
			}
			report := f.check(t)
			require.InDelta(t, test.expectedDelayMs, report.EndpointMs.Max, 0.001)
			require.Equal(t, test.expectedViolations, report.ViolationCounts[RuleLateEndpoint])
		})
	}
}
