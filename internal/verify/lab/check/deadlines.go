package check

import (
	"slices"
	"time"

	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// The commit gap accepts any trickle of receipts. These rules bound the commands themselves. They leave out the bulk
// operator, which overloads the cluster on purpose, and refusals, which the commit gap counts.

// timedCommand is a command whose client was connected to three honest managers when it was due.
type timedCommand struct {
	*command
	// waiting ends with the receipt, or when the client has stopped waiting.
	waiting interval
}

func (c *checker) listTimedCommands() (timed []timedCommand) {
	for _, sent := range c.commands {
		if sent.event.Phase != trace.PhaseRun || sent.operator == trace.BulkOperator || sent.Status == history.StatusRefused {
			continue
		}
		if !c.isClientCutOff(&sent.request) {
			timed = append(timed, timedCommand{sent, interval{start: sent.dueAt, end: sent.doneAt}})
		}
	}
	return timed
}

// measureMachineDelay returns how late the replay's timers have fired at most. That is the load of the machine, which no
// manager can influence through its messages.
func (c *checker) measureMachineDelay() (longest time.Duration) {
	previousAt, window := clock.Never, c.getRunWindow()
	for record := range c.primary.listRecords() {
		if record.Sample == nil {
			continue
		}
		if previousAt < window.end && record.Time > window.start {
			longest = max(longest, record.Time.Sub(previousAt)-history.SampleInterval)
		}
		previousAt = record.Time
	}
	return longest
}

func (c *checker) checkCommandLatencies() {
	timed, machineDelay := c.listTimedCommands(), c.measureMachineDelay()
	limit := maxCommandLatency + machineDelay
	for _, sent := range timed {
		deadline := sent.waiting.start.Add(limit)
		isInterrupted := slices.ContainsFunc(c.timeline.listOutages(trace.Endpoint{Region: sent.region}), func(outage interval) bool {
			return outage.start < deadline && sent.waiting.start < outage.end
		})
		if sent.waiting.end > deadline && !isInterrupted {
			c.addViolation(RuleCommandLatency, "%s, due at %.0f ms, has no receipt within %v, with three honest managers connected",
				sent.command, c.getRunMs(sent.dueAt), limit.Round(time.Millisecond))
		}
	}
	c.checkByzantineLatency(timed, machineDelay)
}

// classifyInterval reports whether a Byzantine manager, and whether any other fault, may have delayed work in waiting.
func (t *timeline) classifyInterval(waiting interval) (isByzantine, isOtherFault bool) {
	for _, fault := range t.faults {
		recoveredAt := fault.end
		if recoveredAt != clock.Never {
			recoveredAt = recoveredAt.Add(recoveryAllowance)
		}
		if fault.start < waiting.end && waiting.start < recoveredAt {
			isByzantine = isByzantine || fault.Action == trace.ActionByzantine
			isOtherFault = isOtherFault || fault.Action != trace.ActionByzantine
		}
	}
	return isByzantine, isOtherFault
}

// checkByzantineLatency bounds the p99 of the receipts for which a Byzantine manager is the only fault. The commands
// without any fault are the control, which shows what the machine, the network and the load allow.
func (c *checker) checkByzantineLatency(timed []timedCommand, machineDelay time.Duration) {
	var attacked []interval
	var controlMs []float64
	for _, sent := range timed {
		switch isByzantine, isOtherFault := c.timeline.classifyInterval(sent.waiting); {
		case isOtherFault:
		case isByzantine:
			attacked = append(attacked, sent.waiting)
		default:
			controlMs = append(controlMs, getLatencyMs(sent.waiting.start, sent.waiting.end))
		}
	}
	controlLimit := time.Duration(controlLatencyFactor * summarizeLatency(controlMs).P99 * float64(time.Millisecond))
	limit := max(maxByzantineP99, controlLimit, machineDelayFactor*machineDelay)
	slowCount, slowSeconds := 0, map[int]bool{}
	for _, waiting := range attacked {
		if waiting.end > waiting.start.Add(limit) {
			slowCount++
			slowSeconds[int(c.getRunMs(waiting.start)/1000)] = true
		}
	}
	if 100*slowCount > len(attacked) && len(slowSeconds) >= minSlowSeconds {
		c.addViolation(RuleByzantineLatency, "%d of %d commands beside a Byzantine manager have no receipt within %v",
			slowCount, len(attacked), limit.Round(time.Millisecond))
	}
}

// checkPanics fails a run in which a manager has recovered from a panic.
func (c *checker) checkPanics() {
	for index, samples := range c.timeline.samples {
		hasPanicked := slices.ContainsFunc(samples, func(record history.Record) bool {
			return slices.ContainsFunc(record.Sample.Counters, func(counter history.Counter) bool { return counter.Name == panicCounter })
		})
		if hasPanicked {
			c.addViolation(RuleProcessFailure, "manager %d has recovered from a panic", index)
		}
	}
}
