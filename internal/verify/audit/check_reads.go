package main

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"
)

// checkReads checks linearizability. The results give the order of the commands, so it remains to assign each read
// a prefix of that order. Reads take, in the order of their starts, the shortest prefix that is allowed. That never
// excludes a valid assignment of a later read.
func (c *checker) checkReads() {
	// latestSend[i] is the latest send time among the first i+1 executions.
	latestSend := make([]time.Duration, len(c.executions))
	for index, executed := range c.executions {
		latestSend[index] = max(executed.SentAt, latestSend[max(index-1, 0)])
	}
	type assignment struct {
		endAt  time.Duration
		length int
	}
	var concurrent []assignment
	seenLength := 0
	for _, observed := range slices.SortedFunc(slices.Values(c.Reads), func(a, b *read) int { return cmp.Compare(a.StartAt, b.StartAt) }) {
		if observed.IsErrorUndefined {
			c.reportf("the read of %s at %v has an error that is no refusal: %q", observed.Client, observed.StartAt, observed.Error)
		}
		if observed.Error != "" {
			continue
		}
		concurrent = slices.DeleteFunc(concurrent, func(earlier assignment) bool {
			if earlier.endAt < observed.StartAt {
				seenLength = max(seenLength, earlier.length)
			}
			return earlier.endAt < observed.StartAt
		})
		acknowledgedLength := sort.Search(len(c.executions), func(i int) bool { return c.executions[i].committedBy >= observed.StartAt })
		sentLength := sort.Search(len(latestSend), func(i int) bool { return latestSend[i] > observed.EndAt })
		if length := c.findPrefix(observed, max(acknowledgedLength, seenLength), sentLength); length >= 0 {
			concurrent = append(concurrent, assignment{observed.EndAt, length})
			continue
		}
		c.reportf("the read of %s from %v to %v shows the state after %d commands (-1: none), but %d were acknowledged and %d "+
			"were read before it, and %d were sent before its end: %v", observed.Client, observed.StartAt, observed.EndAt,
			c.findPrefix(observed, 0, len(c.executions)), acknowledgedLength, seenLength, sentLength, observed.Services)
	}
}

// findPrefix returns the least length from low to high at which a block ends and the model has the state that
// observed shows, or -1.
func (c *checker) findPrefix(observed *read, low, high int) int {
	for length := low; length <= high; length++ {
		var state services
		if length > 0 {
			last := c.executions[length-1]
			if length < len(c.executions) && c.executions[length].Result.Height == last.Result.Height {
				continue
			}
			state = last.after
		}
		if observed.Service == "" && maps.Equal(state, observed.Services) ||
			observed.Service != "" && state[observed.Service] == observed.Services[observed.Service] {
			return length
		}
	}
	return -1
}
