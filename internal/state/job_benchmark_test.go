package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// BenchmarkDueSchedules times the blocks of a cluster with 30,000 tasks and 10,000 scheduled jobs that are all due at once, or not at all.
// A block follows every 5 ms, and has commandCount scale commands and the status updates about the previous one. A job's task exits
// at once, so each block also ends runs. The time of a block is the least of three executions, which excludes the machine's other load.
func BenchmarkDueSchedules(b *testing.B) {
	const jobCount, blockIntervalMs = 10_000, 5
	base := newLargeCluster(b)
	for first := 0; first < jobCount; first += 1000 {
		var deploys []*api.Operation
		for index := range 1000 {
			deploys = append(deploys, buildScheduledJob(fmt.Sprint("job", first+index), hourMs))
		}
		base.applyOperations(deploys...)
		base.settleTasks()
	}
	for _, test := range []struct{ commandCount, dueCount int }{{8, 0}, {8, jobCount}, {0, jobCount}} {
		b.Run(fmt.Sprintf("commands=%d/due=%d", test.commandCount, test.dueCount), func(b *testing.B) {
			for b.Loop() {
				c, random := &cluster{t: b, state: base.state, clockMs: base.clockMs, sequence: base.sequence, sessionCount: base.sessionCount}, rand.New(rand.NewPCG(1, 1))
				if test.dueCount > 0 {
					c.clockMs = c.getService("job0").JobStatus.NextRunAtMs - 2000
				}
				c.advanceTime(1750)
				client := c.openSession("root")
				var extraReplicas [benchmarkServiceCount]uint32
				var durations []time.Duration
				var changes []orchestrator.TaskChange
				for startCount := 0; startCount < test.dueCount || test.dueCount == 0 && len(durations) < 2500; {
					var commands []*Command
					for range test.commandCount {
						service := random.IntN(benchmarkServiceCount)
						extraReplicas[service] ^= 1
						client.acknowledged = max(client.sequence, 16) - 16
						commands = append(commands, client.buildCommand(buildScale(fmt.Sprint("web", service), 30+extraReplicas[service])))
					}
					report := &statepb.Report{}
					for _, change := range changes {
						isJob := change.Cause.Kind == api.CauseKind_CAUSE_KIND_SCHEDULE
						if startCount += store.CountIf(isJob); change.Cause.Kind != api.CauseKind_CAUSE_KIND_TASK_EXIT {
							report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: change.TaskID, Started: true, Healthy: true, Exited: isJob || !change.Start})
						}
					}
					c.clockMs += blockIntervalMs
					block, parent := Block{Height: c.state.Height() + 1, Reports: c.buildReports(report, 0, 1, 2, 3), Commands: commands}, c.state
					least := time.Hour
					for range 3 {
						start := time.Now()
						next, effects := parent.Execute(block)
						least, c.state, changes = min(least, time.Since(start)), next, effects.TaskChanges
					}
					durations = append(durations, least)
				}
				require.Equal(b, test.dueCount > 0, c.getService(fmt.Sprint("job", jobCount-1)).JobStatus.LastSuccessAtMs != 0)
				slices.Sort(durations)
				b.ReportMetric(float64(len(durations)), "blocks")
				b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-us")
				b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-us")
			}
		})
	}
}
