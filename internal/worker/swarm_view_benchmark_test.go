package worker_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

const (
	benchmarkProxyCount   = 64
	benchmarkServiceCount = 3000
	benchmarkReplicas     = 10
	benchmarkCommandRate  = 200
	benchmarkPhase        = 10 * time.Second
)

// BenchmarkCommandsBesideSwarmViews alternates phases of scale commands without and with proxies that poll a cluster of 30,000 tasks.
// With one network, each proxy sees every task. All nodes share this process and its garbage collector. Use -benchtime 3x.
func BenchmarkCommandsBesideSwarmViews(b *testing.B) {
	for _, networkCount := range []int{benchmarkProxyCount, 1} {
		b.Run(fmt.Sprint("networks=", networkCount), func(b *testing.B) {
			c := testcluster.Start(b, testcluster.Options{Workers: 200})
			recorders := map[*viewRecorder]uint64{}
			for index := range benchmarkProxyCount {
				recorder, taskID := addProxy(c, fmt.Sprint("proxy", index), fmt.Sprint("network", index%networkCount))
				recorder.keepsOnlyLastView, recorders[recorder] = true, taskID
			}
			var operations []*api.Operation
			for index := range benchmarkServiceCount {
				operations = append(operations, deploySpec(newSimulatedSpec(fmt.Sprint("web", index), fmt.Sprint("network", index%networkCount), benchmarkReplicas)))
			}
			for batch := range slices.Chunk(operations, 100) {
				c.Apply(batch...)
			}
			c.WaitForService(fmt.Sprint("web", benchmarkServiceCount-1), benchmarkReplicas)
			var baseline, polled []time.Duration
			var maxAge time.Duration
			for b.Loop() {
				baseline = append(baseline, measureScaleCommands(b, c)...)
				startedAt := time.Now()
				for recorder, taskID := range recorders {
					recorder.setTask(taskID)
				}
				polled = append(polled, measureScaleCommands(b, c)...)
				for recorder := range recorders {
					age, _ := recorder.GetSwarmViewAge()
					maxAge = max(maxAge, min(age, time.Since(startedAt)))
					recorder.setTask(0)
				}
			}
			b.ReportMetric(getP99Ms(baseline), "p99-ms-without")
			b.ReportMetric(getP99Ms(polled), "p99-ms-with")
			b.ReportMetric(maxAge.Seconds(), "max-view-age-s")
		})
	}
}

func getP99Ms(latencies []time.Duration) float64 {
	return slices.Sorted(slices.Values(latencies))[len(latencies)*99/100].Seconds() * 1000
}

// measureScaleCommands returns the time from the due time of each command until its receipt.
func measureScaleCommands(b *testing.B, c *testcluster.Cluster) []time.Duration {
	latencies, startedAt := make([]time.Duration, benchmarkCommandRate*int(benchmarkPhase.Seconds())), time.Now()
	errs := make([]error, len(latencies))
	var commands sync.WaitGroup
	for index := range latencies {
		dueAt := startedAt.Add(time.Duration(index) * time.Second / benchmarkCommandRate)
		time.Sleep(time.Until(dueAt))
		scale := &api.ScaleService{Name: fmt.Sprint("web", rand.N(benchmarkServiceCount)), Replicas: benchmarkReplicas - 2 + rand.Uint32N(5)}
		commands.Go(func() {
			errs[index] = c.Client.Execute(b.Context(), &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: scale}}).Err
			latencies[index] = time.Since(dueAt)
		})
	}
	commands.Wait()
	require.NoError(b, errors.Join(errs...))
	b.Logf("p99 %.1f ms", getP99Ms(latencies))
	return latencies
}
