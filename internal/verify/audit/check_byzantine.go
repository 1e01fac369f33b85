package main

import (
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
)

// checkStatus relies on the schedule: no task exits by itself, and no worker is down for the 10 s of an eviction.
func (c *checker) checkStatus() {
	for _, event := range c.Events {
		if strings.HasPrefix(event.Action, "worker.") {
			c.reportf("event %d is %q of %q: %q", event.Number, event.Action, event.Target, event.Message)
		}
	}
	for _, task := range c.FailedTasks {
		if !c.isInterruptedStart(task) {
			c.reportf("a read showed the task %v", task)
		}
	}
}

// isInterruptedStart reports whether task failed because its agent was killed before it had created the process.
func (c *checker) isInterruptedStart(task *api.TaskInfo) bool {
	at := time.UnixMilli(task.UpdatedAtMs).Sub(c.Start)
	return task.State == api.TaskState_TASK_STATE_FAILED &&
		!slices.ContainsFunc(c.Processes, func(process *taskProcess) bool { return process.TaskID == task.Id }) &&
		slices.ContainsFunc(c.Faults, func(f fault) bool {
			return f.Worker == task.Worker && f.StartAt-time.Second <= at && at <= f.EndAt+maxCommitGap
		})
}

// checkClock compares cluster time with this machine's clock. The samples are sequential.
func (c *checker) checkClock() {
	withQuorum := c.findIntervals(hasHonestQuorum)
	for index, sample := range c.Clocks {
		at := time.UnixMilli(sample.TimeMs).Sub(c.Start)
		if at > sample.EndAt+maxClockLead || addWithin(withQuorum, at, maxClockLag) < sample.StartAt || at < -maxClockLag {
			c.reportf("cluster time was %v in a read from %v to %v", at, sample.StartAt, sample.EndAt)
		}
		if index > 0 && sample.TimeMs < c.Clocks[index-1].TimeMs {
			c.reportf("cluster time went back from %d to %d ms at %v", c.Clocks[index-1].TimeMs, sample.TimeMs, sample.EndAt)
		}
	}
}

// checkSecret checks that tasks get the true value, and that it is in no manager's or worker's files.
func (c *checker) checkSecret() {
	for _, path := range c.SecretFiles {
		c.reportf("%s holds the secret's value", path)
	}
	expected := hashSecret(deriveSecret(c.Seed))
	for _, process := range c.Processes {
		// A task's file may be gone before the poll reads it, but only if the task has exited.
		isRemoved := process.SecretDigest == "" && process.ExitAt != 0
		if process.Service == rollingService && process.SecretDigest != expected && !isRemoved {
			c.reportf("%+v has not the secret with the digest %s", *process, expected)
		}
	}
}
