package check

import (
	"slices"
	"time"

	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
)

// maxEndpointDelay is the default stop delay. A worker that learns of a removal later can send connections to a task that
// has got its stop signal.
const maxEndpointDelay = 2 * time.Second

// checkEndpoints measures the time from the commit that removes a task to each view that stops sending connections to it.
func (c *checker) checkEndpoints() {
	var delaysMs []float64
	for s, record := range c.listRecords(history.KindFleet) {
		event := record.Worker
		if event == nil {
			continue
		}
		for _, id := range event.RemovedEndpoints {
			if delay, isTimed := c.checkEndpointDelay(s, event.Worker, id, record.Time); isTimed {
				delaysMs = append(delaysMs, delay.Seconds()*1000)
			}
		}
		// The managers may stop after the final read.
		for _, id := range event.ServingEndpoints {
			if c.final != nil {
				c.checkEndpointDelay(s, event.Worker, id, min(record.Time, c.finalAt))
			}
		}
	}
	c.report.EndpointMs = summarizeLatency(delaysMs)
}

// checkEndpointDelay takes a task that was serving in the view of worker until servedUntil. It times nothing if the task
// was still assigned then, or if an outage explains the delay.
func (c *checker) checkEndpointDelay(s *source, worker int, taskID uint64, servedUntil clock.Time) (delay time.Duration, isTimed bool) {
	known := c.tasks[taskID]
	if known == nil || known.removed == nil || servedUntil < known.removed.committedAt {
		return 0, false
	}
	removedAt := known.removed.committedAt
	isCutOff := slices.ContainsFunc(c.timeline.listOutages(c.getWorkerEndpoint(worker)), func(outage interval) bool {
		return outage.start <= min(servedUntil, removedAt.Add(maxEndpointDelay)) && removedAt.Add(-recoveryAllowance) <= outage.end
	})
	if isCutOff {
		return 0, false
	}
	if (servedUntil - s.maxError).Sub(removedAt) > maxEndpointDelay {
		c.addViolation(RuleLateEndpoint, "worker %s still had task %d of %s as an endpoint %v after its removal at %.0f ms, and the stop delay is %v",
			c.getWorkerName(worker), taskID, known.Service, servedUntil.Sub(removedAt).Round(time.Millisecond), c.getRunMs(removedAt), maxEndpointDelay)
	}
	return servedUntil.Sub(removedAt), true
}
