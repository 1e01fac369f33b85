package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// ExternalFault describes a fault that something other than the lab injected.
type ExternalFault struct {
	trace.Fault
	// The fault starts at UnixMs, by the primary replay's wall clock, or if that is 0, AtMs into the run phase.
	UnixMs float64 `json:"unix_ms"`
	AtMs   float64 `json:"at_ms"`
}

// LoadExternalFaults reads one ExternalFault from each line of path.
func LoadExternalFaults(path string, fleet *trace.Fleet) (faults []ExternalFault, err error) {
	workers := fleet.IndexWorkers()
	err = trace.ReadLines(path, func(line []byte) error {
		var fault ExternalFault
		if err := json.Unmarshal(line, &fault); err != nil {
			return err
		}
		if fault.Target.ResolveView(0) != fault.Target {
			return fmt.Errorf("the target is %q, expected the manager that had that role", fault.Target)
		}
		faults = append(faults, fault)
		return fault.Validate(fleet, workers)
	})
	return faults, err
}

type interval struct {
	start, end clock.Time
}

func (i interval) contains(t clock.Time) bool { return i.start <= t && t < i.end }

type timedFault struct {
	trace.Fault
	interval
}

// timeline records who could reach three honest managers, and when.
type timeline struct {
	fleet  *trace.Fleet
	faults []*timedFault
	// samples and failures are by manager index. A manager has failed while it misbehaves, is down or is catching up.
	samples  [certificate.ManagerCount][]history.Record
	failures [certificate.ManagerCount][]interval
	// boundaries holds the sorted times at which anything above changes.
	boundaries []clock.Time
	outages    map[trace.Endpoint][]interval
}

func (c *checker) buildTimeline() {
	t := &timeline{fleet: &c.Workload.Fleet, outages: map[trace.Endpoint][]interval{}}
	c.timeline = t
	for _, s := range c.sources {
		started := map[int]*timedFault{}
		for record := range s.listRecords() {
			switch fault := record.Fault; {
			case record.Sample != nil && s.Kind == history.KindManager && s.ManagerIndex >= 0 && s.ManagerIndex < len(t.samples):
				t.samples[s.ManagerIndex] = append(t.samples[s.ManagerIndex], record)
			case fault == nil:
			case !fault.IsEnd:
				started[fault.ID] = &timedFault{Fault: fault.Fault, interval: interval{start: record.Time - s.maxError, end: clock.Never}}
				// All components may get the same flags, but a manager misbehaves only if it is the target.
				if s.Kind != history.KindManager || fault.Target == trace.NewManagerTarget(s.ManagerIndex) {
					t.faults = append(t.faults, started[fault.ID])
				}
			case started[fault.ID] != nil:
				started[fault.ID].end = record.Time + s.maxError
			}
		}
	}
	for _, external := range c.ExternalFaults {
		fault := &timedFault{Fault: external.Fault, interval: interval{start: c.stages[history.StageRun] + clock.Time(external.AtMs*1000), end: clock.Never}}
		if external.UnixMs != 0 {
			fault.start = c.primary.convertUnixTime(int64(external.UnixMs * 1000))
		}
		if external.DurationMs != 0 {
			fault.end = fault.start.Add(external.Duration())
		}
		t.faults = append(t.faults, fault)
	}
	for _, fault := range t.faults {
		t.boundaries = append(t.boundaries, fault.start, fault.end)
		for _, index := range fault.Target.ListManagers(t.fleet) {
			t.addFailure(index, fault)
		}
	}
	slices.Sort(t.boundaries)
	t.boundaries = slices.Compact(t.boundaries)
}

func (t *timeline) addFailure(index int, fault *timedFault) {
	failure := fault.interval
	switch fault.Action {
	case trace.ActionPause, trace.ActionByzantine:
	case trace.ActionKill:
		// A restart that takes longer is the cluster's failure, not the fault's.
		failure.end = min(t.findReadyTime(index, fault.end), fault.end.Add(maxCommitGap))
	case trace.ActionWipe, trace.ActionRollback:
		failure.end = t.findReadyTime(index, fault.end)
	default:
		return
	}
	t.failures[index] = append(t.failures[index], failure)
	t.boundaries = append(t.boundaries, failure.end)
}

// findSample returns the first time from start on at which a sample of manager index satisfies isSatisfied.
func (t *timeline) findSample(index int, start clock.Time, isSatisfied func(*history.Sample) bool) clock.Time {
	first := clock.Never
	for _, record := range t.samples[index] {
		if record.Time >= start && isSatisfied(record.Sample) {
			first = min(first, record.Time)
		}
	}
	return first
}

func (t *timeline) findReadyTime(index int, start clock.Time) clock.Time {
	return t.findSample(index, start, func(sample *history.Sample) bool { return sample.IsReady })
}

// isConnected reports whether a client or worker is up and can reach three honest managers.
func (t *timeline) isConnected(endpoint trace.Endpoint, at clock.Time) bool {
	var isUnreachable [certificate.ManagerCount]bool
	for _, fault := range t.faults {
		if !fault.contains(at) {
			continue
		}
		isHit := fault.Target.Contains(endpoint)
		if isHit && (fault.Action == trace.ActionKill || fault.Action == trace.ActionPause) {
			return false
		}
		for index := range isUnreachable {
			if fault.Action == trace.ActionPartition && fault.Target.Contains(t.fleet.GetManagerEndpoint(index)) != isHit {
				isUnreachable[index] = true
			}
		}
	}
	count := 0
	for index, failures := range t.failures {
		if !isUnreachable[index] && !slices.ContainsFunc(failures, func(failure interval) bool { return failure.contains(at) }) {
			count++
		}
	}
	return count >= certificate.Quorum
}

// listOutages returns the sorted intervals in which endpoint is not connected.
func (t *timeline) listOutages(endpoint trace.Endpoint) []interval {
	outages, found := t.outages[endpoint]
	if !found {
		for i := 1; i < len(t.boundaries); i++ {
			if !t.isConnected(endpoint, t.boundaries[i-1]) {
				outages = append(outages, interval{start: t.boundaries[i-1], end: t.boundaries[i]})
			}
		}
		t.outages[endpoint] = outages
	}
	return outages
}

// isCutOff reports whether an outage of endpoint, or the recovery from one, may have delayed work that began at
// start and ended at end. An outage that begins long after start excuses nothing.
func (t *timeline) isCutOff(endpoint trace.Endpoint, start, end clock.Time) bool {
	return slices.ContainsFunc(t.listOutages(endpoint), func(outage interval) bool {
		return outage.start <= min(end, start.Add(inFlightAllowance)) && start <= outage.end.Add(recoveryAllowance)
	})
}

// wasAffected reports whether a fault with one of actions had affected endpoint by the time at.
func (t *timeline) wasAffected(endpoint trace.Endpoint, at clock.Time, actions ...string) bool {
	return slices.ContainsFunc(t.faults, func(fault *timedFault) bool {
		return fault.start <= at && slices.Contains(actions, fault.Action) && fault.Target.Contains(endpoint)
	})
}

// wasStopped reports whether a fault kept the process of manager index from running during some part of window.
func (t *timeline) wasStopped(index int, window interval) bool {
	actions := []string{trace.ActionKill, trace.ActionPause, trace.ActionWipe, trace.ActionRollback}
	return slices.ContainsFunc(t.faults, func(fault *timedFault) bool {
		return fault.start < window.end && window.start < fault.end &&
			slices.Contains(actions, fault.Action) && fault.Target.Contains(t.fleet.GetManagerEndpoint(index))
	})
}

// checkCommitGap finds the longest time in which connected clients had commands outstanding and got no receipt.
func (c *checker) checkCommitGap() {
	var outstanding []interval
	var dueTimes, receiptTimes []clock.Time
	for _, sent := range c.commands {
		dueTimes = append(dueTimes, sent.dueAt)
		if sent.isAcknowledged() {
			receiptTimes = append(receiptTimes, sent.doneAt)
		}
	}
	slices.Sort(dueTimes)
	slices.Sort(receiptTimes)
	for _, sent := range c.commands {
		if sent.event.Phase != trace.PhaseRun {
			continue
		}
		waiting := interval{start: sent.dueAt, end: sent.doneAt}
		// A refusal takes no time, but a run of refusals is a gap: each lasts until the next command is due.
		if next, _ := slices.BinarySearch(dueTimes, sent.dueAt+1); sent.Status == history.StatusRefused && next < len(dueTimes) {
			waiting.end = max(waiting.end, min(dueTimes[next], sent.dueAt.Add(inFlightAllowance)))
		}
		for _, outage := range c.timeline.listOutages(trace.Endpoint{Region: sent.region}) {
			if outage.end > waiting.start && outage.start < waiting.end {
				outstanding = append(outstanding, interval{start: waiting.start, end: outage.start})
				waiting.start = outage.end
			}
		}
		outstanding = append(outstanding, waiting)
	}
	longest := findLongestGap(outstanding, receiptTimes)
	c.report.LongestCommitGapMs = convertToMs(longest.end - longest.start)
	if gap := longest.end.Sub(longest.start); gap > maxCommitGap {
		c.addViolation(RuleCommitGap, "no receipt for %v from %.0f ms on, with three honest managers connected", gap.Round(time.Millisecond), c.getRunMs(longest.start))
	}
}

// findLongestGap returns the longest part of the union of intervals that holds none of the sorted receiptTimes.
func findLongestGap(intervals []interval, receiptTimes []clock.Time) (longest interval) {
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	current := interval{start: -clock.Never, end: -clock.Never}
	consider := func(candidate interval) {
		if candidate.end-candidate.start > longest.end-longest.start {
			longest = candidate
		}
	}
	for _, next := range intervals {
		if next.start > current.end {
			current = next
		}
		current.end = max(current.end, next.end)
		for ; len(receiptTimes) > 0 && receiptTimes[0] <= current.end; receiptTimes = receiptTimes[1:] {
			consider(interval{start: current.start, end: receiptTimes[0]})
			current.start = max(current.start, receiptTimes[0])
		}
		consider(current)
	}
	return longest
}
