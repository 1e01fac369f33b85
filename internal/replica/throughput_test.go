package replica

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorate/quorate/internal/verify/simulation/ledger"
)

// BenchmarkCommit orders unsigned 200-byte commands on four replicas in one process, with TLS, signatures and fsync.
// Each command goes to all four pools, and counts when all four have applied it.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct {
		name     string
		inFlight uint64
	}{{"latency", 1}, {"throughput", 16_000}} {
		b.Run(load.name, func(b *testing.B) {
			cluster := newTestCluster(b)
			var applied [4]atomic.Uint64
			progress := sync.NewCond(&sync.Mutex{})
			for index, manager := range cluster.managers {
				manager.onCommit = func(state *ledger.State) {
					progress.L.Lock()
					defer progress.L.Unlock()
					applied[index].Store(state.Applied)
					progress.Broadcast()
				}
			}
			waitForApplied := func(number uint64) {
				progress.L.Lock()
				defer progress.L.Unlock()
				for min(applied[0].Load(), applied[1].Load(), applied[2].Load(), applied[3].Load()) < number {
					progress.Wait()
				}
			}
			cluster.startManagers(0, 1, 2, 3)
			cluster.waitUntilReady(0, 1, 2, 3)
			b.ResetTimer()
			var group sync.WaitGroup
			for _, manager := range cluster.managers {
				group.Go(func() {
					body := make([]byte, 200)
					for number := range uint64(b.N) {
						if number%min(load.inFlight, 100) == 0 && number >= load.inFlight {
							waitForApplied(number + 1 - load.inFlight)
						}
						manager.application.Submit(time.Now(), ledger.Command{Number: number + 1, Body: body})
						manager.replica.NotifyWork()
					}
				})
			}
			group.Wait()
			waitForApplied(uint64(b.N))
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
		})
	}
}
