package main

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Only fixedService asks for offline restarts, and the audit crashes one of its tasks in each long outage. Every other
// repeated start violates P2.

// crashTask kills one process of service.
func (w *watcher) crashTask(service string) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, process := range w.running {
		if process.Service == service {
			process.CrashedAt = time.Since(w.start)
			return unix.PidfdSendSignal(process.pidfd, unix.SIGKILL, nil, 0)
		}
	}
	return nil
}

// isOfflineRestart reports whether P2 permits process as the next run of the task of previous.
func (c *checker) isOfflineRestart(previous, process *taskProcess) bool {
	outages := c.findIntervals(func(active []fault) bool { return !hasHonestQuorum(active) })
	return process.Service == fixedService && previous.CrashedAt != 0 && previous.ExitAt != 0 && previous.ExitAt <= process.StartAt &&
		process.Release == previous.Release && process.SecretDigest == previous.SecretDigest &&
		slices.ContainsFunc(outages, func(outage interval) bool { return outage.start <= process.StartAt && process.StartAt <= outage.end })
}
