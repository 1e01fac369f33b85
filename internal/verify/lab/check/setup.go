package check

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quorate/quorate/internal/verify/lab/history"
)

// SetupReport covers the tasks that started in the setup phase. Its times are milliseconds since the start of that phase.
type SetupReport struct {
	// Assigned holds the commit of each task's block, and Started the task's start.
	Assigned Distribution `json:"assigned"`
	Started  Distribution `json:"started"`
	// WorkersFinished holds the last start on each worker.
	WorkersFinished Distribution `json:"workers_finished"`
	// StartDelay is the time from each commit until the start.
	StartDelay Distribution `json:"start_delay"`
}

func (c *checker) measureSetup() {
	start, end := c.stages[history.StageSetup], c.stages[history.StageReady]
	var assigned, started, delays []float64
	lastStarts := map[int]float64{}
	for _, known := range c.tasks {
		if known.startedAt > end {
			continue
		}
		startMs := convertToMs(known.startedAt - start)
		assigned, started = append(assigned, convertToMs(known.added.committedAt-start)), append(started, startMs)
		delays = append(delays, convertToMs(known.startedAt-known.added.committedAt))
		lastStarts[known.Worker] = max(lastStarts[known.Worker], startMs)
	}
	c.report.SetupMs = SetupReport{
		Assigned: summarizeDistribution(assigned), Started: summarizeDistribution(started),
		WorkersFinished: summarizeDistribution(slices.Collect(maps.Values(lastStarts))), StartDelay: summarizeDistribution(delays),
	}
}

func (r SetupReport) formatTable() string {
	return fmt.Sprintf("%-24s %s\n%s\n%s\n%s\n%s\n", "setup, ms", distributionHeading, r.Assigned.formatRow("tasks assigned"),
		r.Started.formatRow("tasks started"), r.WorkersFinished.formatRow("workers finished"), r.StartDelay.formatRow("commit to start"))
}
