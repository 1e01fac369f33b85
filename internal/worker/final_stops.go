package worker

import (
	"context"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/streampb"
)

// An agent that another has displaced stops its replaced tasks before it exits.

// awaitsFinalAssignment reports whether a refused agent has running tasks that it could not stop now, but could with
// the assignment of a manager that has not refused it yet. The tasks that a copy has adopted are the original's.
func (a *Agent) awaitsFinalAssignment(now time.Time) bool {
	refusalCount, updateCount := 0, 0
	for index := range a.peers {
		if now.Sub(a.peers[index].lastRefusalAt) <= streampb.LeaseDuration {
			refusalCount++
		}
		// The refusal must still be recent when the streams have closed.
		if now.Sub(a.refusals[index].RequestedAt) <= streampb.LeaseDuration-time.Second {
			updateCount++
		}
	}
	if a.hasMoved || refusalCount == certificate.ManagerCount || updateCount >= certificate.Quorum {
		return false
	}
	for _, known := range a.tasks {
		if known.isRunning() {
			return true
		}
	}
	return false
}

// stopReplacedTasks stops the tasks of a displaced agent that the worker's assignment omits, and waits for their exits.
// The refusals must be recent at endedAt. It returns the number of the other running tasks.
func (a *Agent) stopReplacedTasks(ctx context.Context, endedAt time.Time) (remainingCount int) {
	var replaced []*task
	a.mutex.Lock()
	assignment, err := a.guard.AuthorizeFinalStops(a.refusals, endedAt)
	for _, known := range a.tasks {
		if !known.isRunning() {
			continue
		}
		isKept := true
		if err == nil {
			isKept = isAssigned(assignment, known.Identity)
		}
		if isKept {
			remainingCount++
		} else {
			replaced = append(replaced, known)
		}
	}
	a.mutex.Unlock()
	var stops sync.WaitGroup
	for _, known := range replaced {
		a.config.Logger.Warn("stopping a task that was replaced after another agent took over", "task", known.ID, "service", known.Service)
		stops.Go(func() { a.stopReplacedTask(ctx, known) })
	}
	stops.Wait()
	return remainingCount
}

// stopReplacedTask stops t after its stop delay, and waits for its exit. The end of ctx ends both waits.
func (a *Agent) stopReplacedTask(ctx context.Context, t *task) {
	a.mutex.Lock()
	a.markOmitted(t)
	a.mutex.Unlock()
	_ = wait.Sleep(ctx, time.Until(t.stopAt))
	a.config.Driver.Stop(t.ID)
	ctx, cancel := context.WithTimeout(ctx, t.StopGracePeriod+finalStopTimeout)
	defer cancel()
	err := wait.Until(ctx, minRetryInterval, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return !t.isRunning()
	})
	if err != nil {
		a.config.Logger.Error("a replaced task has not exited, and may keep running", "task", t.ID, "service", t.Service, "error", err)
	}
}
