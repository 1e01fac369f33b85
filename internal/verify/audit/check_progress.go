package main

import (
	"maps"
	"slices"
	"time"
)

// interval is a span of the record's time.
type interval struct{ start, end time.Duration }

// findIntervals returns the maximal intervals of the record in which isSelected holds for the active faults.
func (r *record) findIntervals(isSelected func(active []fault) bool) []interval {
	times := []time.Duration{0, r.FinalAt}
	for _, f := range r.Faults {
		times = append(times, f.StartAt, f.EndAt)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	var intervals []interval
	for index, start := range times[:len(times)-1] {
		active := slices.DeleteFunc(slices.Clone(r.Faults), func(f fault) bool { return start < f.StartAt || f.EndAt <= start })
		if !isSelected(active) {
			continue
		}
		if last := len(intervals) - 1; last >= 0 && intervals[last].end == start {
			intervals[last].end = times[index+1]
		} else {
			intervals = append(intervals, interval{start, times[index+1]})
		}
	}
	return intervals
}

// countManagers counts the distinct managers that have a fault with one of actions.
func countManagers(active []fault, actions ...faultAction) int {
	managers := map[int]bool{}
	for _, f := range active {
		if f.Worker == "" && slices.Contains(actions, f.Action) {
			managers[f.Manager] = true
		}
	}
	return len(managers)
}

// hasHonestQuorum reports whether three honest managers run and are connected. A manager counts from the start of its process, so the
// time that it takes to catch up is charged to the cluster.
func hasHonestQuorum(active []fault) bool {
	return countManagers(active, actionByzantine, actionStop, actionPartition) <= 1
}

// checkQuorum checks that no request gets a response while two managers are dead or paused, and that no command gets
// one while they are cut off from the other two. A read needs no link between managers.
func (c *checker) checkQuorum() {
	for _, outage := range c.findIntervals(func(active []fault) bool { return countManagers(active, actionStop, actionPartition) >= 2 }) {
		for _, executed := range c.executions {
			if outage.start < executed.SentAt && executed.ResolvedAt < outage.end {
				c.reportf("%s got a result while two managers were down or cut off", executed.describe())
			}
		}
	}
	for _, outage := range c.findIntervals(func(active []fault) bool { return countManagers(active, actionStop) >= 2 }) {
		for _, observed := range c.Reads {
			if observed.Error == "" && outage.start < observed.StartAt && observed.EndAt < outage.end {
				c.reportf("the read of %s at %v got a response while two managers were down", observed.Client, observed.StartAt)
			}
		}
	}
}

// findLongestGaps returns, for each client, the longest interval with an honest quorum and without a response.
func (r *record) findLongestGaps() map[string]interval {
	responseTimes := map[string][]time.Duration{}
	for _, name := range r.Sessions {
		responseTimes[name] = nil
	}
	for _, sent := range r.Commands {
		if sent.Result != nil && slices.Contains(r.Sessions, sent.Client) {
			responseTimes[sent.Client] = append(responseTimes[sent.Client], sent.ResolvedAt)
		}
	}
	for _, observed := range r.Reads {
		if observed.Error == "" && observed.Client != finalReader {
			responseTimes[observed.Client] = append(responseTimes[observed.Client], observed.EndAt)
		}
	}
	gaps := map[string]interval{}
	for _, quorum := range r.findIntervals(hasHonestQuorum) {
		for name, times := range responseTimes {
			slices.Sort(times)
			previous, end := max(quorum.start, r.LoadStart), min(quorum.end, r.LoadEnd)
			first, _ := slices.BinarySearch(times, previous)
			for index := first; previous < end; index++ {
				next := end
				if index < len(times) {
					next = min(times[index], end)
				}
				if longest := gaps[name]; next-previous > longest.end-longest.start {
					gaps[name] = interval{previous, next}
				}
				previous = next
			}
		}
	}
	return gaps
}

// checkProgress checks each client by itself, so that censorship of one shows.
func (c *checker) checkProgress() {
	gaps := c.findLongestGaps()
	for _, name := range slices.Sorted(maps.Keys(gaps)) {
		if gap := gaps[name]; gap.end-gap.start > maxCommitGap {
			c.reportf("%s had no response from %v to %v, while three honest managers ran", name, gap.start, gap.end)
		}
	}
}
