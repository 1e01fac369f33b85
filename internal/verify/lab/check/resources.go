package check

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// counterIncrease computes how much a cumulative counter rose within a window, interpolating between its samples.
type counterIncrease struct {
	window       interval
	previousTime clock.Time
	previous     float64
	total        float64
}

func (i *counterIncrease) addSample(at clock.Time, value float64) {
	if overlap := min(at, i.window.end) - max(i.previousTime, i.window.start); overlap > 0 {
		i.total += (value - i.previous) * float64(overlap) / float64(at-i.previousTime)
	}
	i.previousTime, i.previous = at, value
}

// measureIncreases returns the increase within window of the CPU time of s and of each of its counters.
func measureIncreases(s *source, window interval) (cpuSeconds, consensusBytes, skippedViews float64, counters map[string]float64) {
	newIncrease := func() *counterIncrease { return &counterIncrease{window: window, previousTime: s.getStartTime()} }
	cpu, bytes, skips, named := newIncrease(), newIncrease(), newIncrease(), map[string]*counterIncrease{}
	gatheredAt := s.getStartTime()
	for record := range s.listRecords() {
		sample := record.Sample
		if sample == nil {
			continue
		}
		cpu.addSample(record.Time, float64(sample.CPUMicros)/1e6)
		bytes.addSample(record.Time, float64(sample.ConsensusBytes))
		skips.addSample(record.Time, float64(sample.SkippedViews))
		for _, counter := range sample.Counters {
			if named[counter.Name] == nil {
				named[counter.Name] = &counterIncrease{window: window, previousTime: gatheredAt}
			}
			named[counter.Name].addSample(record.Time, counter.Value)
		}
		if len(sample.Counters) > 0 {
			gatheredAt = record.Time
		}
	}
	counters = map[string]float64{}
	for name, increase := range named {
		counters[name] = increase.total
	}
	return cpu.total, bytes.total, skips.total, counters
}

// getRunWindow returns the run phase, extended to its last receipt.
func (c *checker) getRunWindow() interval {
	window := interval{start: c.stages[history.StageRun], end: c.stages[history.StageSent]}
	for _, sent := range c.commands {
		if sent.isAcknowledged() && sent.event.Phase == trace.PhaseRun {
			window.end = max(window.end, sent.doneAt)
		}
	}
	window.end = max(window.end, window.start.Add(time.Millisecond))
	return window
}

func (c *checker) measureResources() {
	report, window := c.report, c.getRunWindow()
	seconds := window.end.Sub(window.start).Seconds()
	report.RunSeconds = roundToThousandths(seconds)
	if ready, found := c.stages[history.StageReady]; found {
		report.SetupSeconds = roundToThousandths(ready.Sub(c.stages[history.StageSetup]).Seconds())
	}
	blockCount, changeCount := 0, 0
	for _, agreed := range c.blocks {
		if window.contains(agreed.committedAt) {
			blockCount, changeCount = blockCount+1, changeCount+len(agreed.Changes)
		}
	}
	report.CommandsPerSecond = roundToThousandths(float64(report.Commands.Applied) / seconds)
	report.BlocksPerSecond, report.TaskChangesPerSecond = roundToThousandths(float64(blockCount)/seconds), roundToThousandths(float64(changeCount)/seconds)

	report.Managers, report.LabCPUCores = make([]ManagerReport, certificate.ManagerCount), map[string]float64{}
	for index := range report.Managers {
		c.measureManager(index, window)
	}
	for _, s := range c.sources {
		if s.Kind != history.KindManager && s.Kind != history.KindSupervisor {
			cpuSeconds, _, _, _ := measureIncreases(s, window)
			report.LabCPUCores[string(s.Kind)] = roundToThousandths(report.LabCPUCores[string(s.Kind)] + cpuSeconds/seconds)
		}
	}
	for _, fault := range c.timeline.faults {
		report.Faults = append(report.Faults, c.measureRecovery(fault))
	}
}

func (c *checker) measureManager(index int, window interval) {
	manager, seconds := &c.report.Managers[index], window.end.Sub(window.start).Seconds()
	manager.CountersPerSecond = map[string]float64{}
	// The final reads precede the idle period.
	idle := interval{start: c.finalAt.Add(time.Second), end: c.stages[history.StageIdle].Add(-time.Second)}
	for _, s := range c.sources {
		if s.Kind != history.KindManager || s.ManagerIndex != index {
			continue
		}
		cpuSeconds, consensusBytes, skippedViews, counters := measureIncreases(s, window)
		manager.CPUCores = roundToThousandths(manager.CPUCores + cpuSeconds/seconds)
		manager.ConsensusBytesPerSecond = roundToThousandths(manager.ConsensusBytesPerSecond + consensusBytes/seconds)
		manager.SkippedViews += uint64(max(skippedViews, 0) + 0.5)
		for name, increase := range counters {
			manager.CountersPerSecond[name] = roundToThousandths(manager.CountersPerSecond[name] + increase/seconds)
		}
		if idle.end > idle.start {
			cpuSeconds, _, _, _ := measureIncreases(s, idle)
			manager.IdleCPUCores = roundToThousandths(manager.IdleCPUCores + cpuSeconds/idle.end.Sub(idle.start).Seconds())
		}
	}
	manager.SentBytesPerSecond = manager.CountersPerSecond[history.SentBytesCounter]
	views := counterIncrease{window: window}
	for _, record := range c.timeline.samples[index] {
		manager.PeakRSSMiB = max(manager.PeakRSSMiB, roundToThousandths(float64(record.Sample.PeakRSSKiB)/1024))
		manager.DiskMiB = max(manager.DiskMiB, roundToThousandths(float64(record.Sample.DiskKiB)/1024))
		if view := float64(record.Sample.View); record.Sample.IsReady && record.Time > views.previousTime {
			// Views may start again in a new epoch.
			views.previous = min(views.previous, view)
			views.addSample(record.Time, view)
		}
	}
	manager.Views = uint64(views.total + 0.5)
}

func (c *checker) measureRecovery(fault *timedFault) FaultReport {
	report := FaultReport{Fault: fault.Fault, AtMs: c.getRunMs(fault.start)}
	if fault.end == clock.Never {
		return report
	}
	report.DurationMs = convertToMs(fault.end - fault.start)
	if fault.Action == trace.ActionByzantine || fault.Action == trace.ActionCrashTasks {
		return report
	}
	for _, index := range fault.Target.ListManagers(&c.Workload.Fleet) {
		report.ReadyMs = max(report.ReadyMs, getLatencyMs(fault.end, c.timeline.findReadyTime(index, fault.end)))
	}
	report.LeaseMs = c.measureLeaseRecovery(fault)
	for index := range certificate.ManagerCount {
		hasAllWorkers := func(sample *history.Sample) bool { return sample.ConnectedWorkers >= uint64(len(c.workers)) }
		// A manager that never lost a worker has nothing to recover.
		lostAt := c.timeline.findSample(index, fault.start, func(sample *history.Sample) bool { return !hasAllWorkers(sample) })
		if lostAt < fault.end.Add(recoveryAllowance) {
			report.ReconnectMs = max(report.ReconnectMs, getLatencyMs(fault.end, c.timeline.findSample(index, max(fault.end, lostAt), hasAllWorkers)))
		}
	}
	return report
}

// measureLeaseRecovery returns the time from the end of fault until the last synthetic worker gained a lease before the next fault.
func (c *checker) measureLeaseRecovery(fault *timedFault) (recoveryMs float64) {
	window := interval{start: fault.end, end: clock.Never}
	for _, other := range c.timeline.faults {
		if other.start > fault.end {
			window.end = min(window.end, other.start)
		}
	}
	for _, at := range c.leaseGainTimes {
		if window.contains(at) {
			recoveryMs = max(recoveryMs, getLatencyMs(fault.end, at))
		}
	}
	return recoveryMs
}
