package fleet

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// restartState is the immutable history of a slot's exits.
type restartState struct {
	dueClockMs       int64
	windowClockMs    int64
	windowAttempts   uint32
	consecutiveExits uint32
	// exitRollout is the service's rollout number at the newest exit, or 0 if that task was outdated.
	exitRollout uint32
	// failed is set if the newest exit had a code other than 0.
	failed bool
	// failedWorkers holds the workers of the newest consecutive failures after the first. The next task avoids them if
	// it can: a worker on which every task fails is the least loaded, and would otherwise get each restart.
	failedWorkers []uint32
}

// planRestart applies the restart policy to the exit of t, and returns the slot's next restart state and phase.
func (f *Fleet) planRestart(s *service, t *task, previous *restartState, exitCode int32) (*restartState, phase) {
	policy, next := s.config.spec.GetRestart(), restartState{windowClockMs: f.clockMs}
	isCurrent := t.template.runsLike(s.config.template)
	if previous != nil && (isCurrent || !f.isLevel1()) {
		next = *previous
	}
	next.exitRollout = s.rollout.number * uint32(countIf(isCurrent))
	if windowMs := int64(policy.GetWindowMs()); windowMs != 0 && f.clockMs-next.windowClockMs >= windowMs {
		next.windowClockMs, next.windowAttempts = f.clockMs, 0
	}
	if t.isReady() && f.clockMs-t.runningClockMs >= backoffResetMs {
		next.consecutiveExits = 0
	}
	if !f.isLevel1() {
		next.recordOutcome(getWorkerIndex(t.id), exitCode)
	}
	if condition := policy.GetCondition(); condition == api.RestartCondition_RESTART_CONDITION_NONE ||
		condition == api.RestartCondition_RESTART_CONDITION_ON_FAILURE && exitCode == 0 ||
		policy.GetMaxAttempts() != 0 && next.windowAttempts >= policy.GetMaxAttempts() {
		return &next, phaseFinished
	}
	next.dueClockMs = f.clockMs + computeBackoffMs(spec.GetRestartDelayMs(policy), next.consecutiveExits)
	next.windowAttempts++
	next.consecutiveExits++
	return &next, phaseDelayed
}

func (r *restartState) recordOutcome(workerIndex uint32, exitCode int32) {
	if r.failed = exitCode != 0; !r.failed || r.consecutiveExits == 0 {
		r.failedWorkers = nil
	} else if slices.Contains(r.failedWorkers, workerIndex) {
		// No other worker was left, so all but this one get another attempt.
		r.failedWorkers = []uint32{workerIndex}
	} else {
		r.failedWorkers = append(slices.Clip(r.failedWorkers[max(0, len(r.failedWorkers)+1-maxFailedWorkers):]), workerIndex)
	}
}

// computeBackoffMs returns the restart delay of a slot whose tasks have exited earlierExits times in a row before.
func computeBackoffMs(delayMs int64, earlierExits uint32) int64 {
	const maxDoublings = 16
	if earlierExits == 0 {
		return delayMs
	}
	return max(delayMs, min(max(delayMs, minBackoffMs)<<min(earlierExits, maxDoublings), maxBackoffMs))
}

// releaseDueRestarts makes the slots vacant whose restart timer has expired.
func (f *Fleet) releaseDueRestarts(s *service) {
	for f.hasBudget() {
		number, first := s.findFirstSlot(phaseDelayed)
		if first == nil || first.restart.dueClockMs > f.clockMs {
			return
		}
		f.writeSlot(s, number, first.vacate(first.cause))
	}
}

// failureSeverity ranks the events about exits. Snapshots store these values.
type failureSeverity uint8

const (
	severityFailed failureSeverity = iota + 1
	severityCrashLoop
	severityGaveUp
)

// failureEvent is a service's newest event about an exit. Until it expires, only a more severe one is emitted, so that
// failing tasks cannot displace the other events from their bounded trail.
type failureEvent struct {
	expiryClockMs int64
	severity      failureSeverity
}

// emitFailureEvent reports the first of a slot's consecutive failures, the start of its crash loop, and its last failure.
func (f *Fleet) emitFailureEvent(s *service, exited *slot, description string) {
	emit := func(severity failureSeverity, action, message string) {
		if severity > s.failureEvent.severity || f.clockMs >= s.failureEvent.expiryClockMs {
			s.failureEvent = failureEvent{expiryClockMs: f.clockMs + failureEventIntervalMs, severity: severity}
			f.emitEvent(action, s.getName(), message)
		}
	}
	switch restart := exited.restart; {
	case exited.phase == phaseFinished:
		if restart.failed {
			emit(severityGaveUp, "task.gave-up", "the restart policy starts no other task: "+description)
		}
	case restart.consecutiveExits == crashLoopExits:
		emit(severityCrashLoop, "task.crash-loop", fmt.Sprintf("%d consecutive exits: %s", crashLoopExits, description))
	case restart.consecutiveExits == 1 && restart.failed:
		emit(severityFailed, "task.failed", description)
	}
}
