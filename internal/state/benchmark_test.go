package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
	"github.com/stretchr/testify/require"
)

const benchmarkServiceCount = 1000

// newLargeCluster returns 2,000 workers that run 30,000 tasks.
func newLargeCluster(b *testing.B) *cluster {
	c := newCluster(b)
	var operations []*api.Operation
	for index := range 2000 {
		operations = append(operations, buildAddWorker(fmt.Sprint("w", index)))
	}
	for index := range benchmarkServiceCount {
		operations = append(operations, buildDeploy(fmt.Sprint("web", index), 30))
	}
	c.applyOperations(operations...)
	c.settleTasks()
	return c
}

func BenchmarkEmptyBlock(b *testing.B) {
	c := newLargeCluster(b)
	for b.Loop() {
		c.executeBlock(nil)
	}
}

func BenchmarkClockReport(b *testing.B) {
	c := newLargeCluster(b)
	for index := 0; b.Loop(); index++ {
		c.clockMs += 60
		c.executeReports(nil, index%4)
	}
}

// BenchmarkScaleByRole measures blocks of 32 commands that each start or stop one task.
func BenchmarkScaleByRole(b *testing.B) {
	for _, keyName := range []string{"root", "scaler"} {
		b.Run(keyName, func(b *testing.B) {
			const commandCount = 32
			c := newLargeCluster(b)
			c.applyOperations(buildAddBounded("scaler", api.Role_ROLE_SCALER, "web", &api.OperatorBounds{ReplicaQuota: 50_000, MaxReplicas: 100}))
			client := c.openSession(keyName)
			var commands []*Command
			for index := range commandCount {
				commands = append(commands, client.buildCommand(buildScale(fmt.Sprint("web", 31*index), uint32(29+index%2*2))))
			}
			for b.Loop() {
				_, effects := c.state.Execute(Block{Height: c.state.Height() + 1, Commands: commands})
				require.Equal(b, commandCount, len(effects.TaskChanges), "task change count")
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*commandCount), "ns/command")
		})
	}
}

// BenchmarkScaleCommands measures blocks of commands from 64 sessions. With taskDelta 1, each command starts or stops
// one task, and the next block holds the status updates of all four managers about it.
func BenchmarkScaleCommands(b *testing.B) {
	for _, taskDelta := range []uint32{0, 1} {
		for _, commandCount := range []int{1, 32, 512} {
			b.Run(fmt.Sprintf("tasks=%d/commands=%d", taskDelta, commandCount), func(b *testing.B) {
				c, random := newLargeCluster(b), rand.New(rand.NewPCG(1, 1))
				var sessions []*session
				for range 64 {
					sessions = append(sessions, c.openSession("root"))
				}
				var extraReplicas [benchmarkServiceCount]uint32
				var reports []Report
				var elapsed time.Duration
				for b.Loop() {
					var commands []*Command
					for range commandCount {
						client, service := sessions[random.IntN(len(sessions))], random.IntN(benchmarkServiceCount)
						client.acknowledged = max(client.sequence, 16) - 16
						extraReplicas[service] ^= taskDelta
						commands = append(commands, client.buildCommand(buildScale(fmt.Sprint("web", service), 30+extraReplicas[service])))
					}
					start := time.Now()
					effects := c.executeBlock(reports, commands...)
					elapsed += time.Since(start)
					require.Equal(b, commandCount, len(effects.Results), "result count")
					report := &statepb.Report{}
					for _, change := range effects.TaskChanges {
						report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: change.TaskID, Started: true, Healthy: true, Exited: !change.Start})
					}
					if reports = nil; len(report.StatusUpdates) > 0 {
						reports = c.buildReports(report, 0, 1, 2, 3)
					}
				}
				b.ReportMetric(float64(elapsed.Nanoseconds())/float64(b.N*commandCount), "execute-ns/command")
			})
		}
	}
}

// BenchmarkRegionFailsAndReturns measures the blocks that mark as many of 100,000 workers down and up as one report can name.
func BenchmarkRegionFailsAndReturns(b *testing.B) {
	const workerCount = 100_000
	c := newCluster(b)
	for first := 0; first < workerCount; first += 1000 {
		var operations []*api.Operation
		for index := range 1000 {
			operations = append(operations, buildAddWorker(fmt.Sprint("w", first+index)))
		}
		c.applyOperations(operations...)
	}
	var indexes []uint32
	for index := range uint32(validity.MaxReportWorkers) {
		indexes = append(indexes, index)
	}
	measureBlock := func(name string, report *statepb.Report, expectedDownCount int) {
		block := Block{Height: c.state.Height() + 1, Reports: c.buildReports(report, 0, 1, 2)}
		var next *State
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				next, _ = c.state.Execute(block)
			}
			require.Equal(b, expectedDownCount, next.getStore().Totals.DownWorkers)
		})
		c.executeBlock(block.Reports)
	}
	measureBlock("suspect", &statepb.Report{UnresponsiveWorkers: indexes}, 0)
	measureBlock("down", &statepb.Report{UnresponsiveWorkers: indexes}, len(indexes))
	measureBlock("outdated", &statepb.Report{UnresponsiveWorkers: indexes}, len(indexes))
	for c.state.HasWork() {
		c.executeBlock(nil)
	}
	measureBlock("up", &statepb.Report{ResponsiveWorkers: indexes}, 0)
}
