package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// reportLatencies runs operation b.N times, and reports the median and the 99th percentile.
func reportLatencies(b *testing.B, operation func() error) {
	var latencies []time.Duration
	for b.Loop() {
		startedAt := time.Now()
		require.NoError(b, operation())
		latencies = append(latencies, time.Since(startedAt))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkCluster measures one client against four managers in the same process, on loopback and with fsync.
func BenchmarkCluster(b *testing.B) {
	const serviceCount, replicas = 100, 300
	cluster, ctx := testcluster.Start(b, testcluster.Options{Workers: 40}), b.Context()
	c := cluster.Dial(cluster.AdminConfig, client.WithWaitForCredits())
	for index := range serviceCount {
		spec := &api.ServiceSpec{Name: fmt.Sprint("service", index), Replicas: new(uint32(replicas)), Task: &api.TaskSpec{Image: "registry.example/app:1.2.3"}}
		require.NoError(b, c.DeployService(ctx, spec).Err)
	}
	for index := range serviceCount {
		cluster.WaitForService(fmt.Sprint("service", index), replicas)
	}

	b.Run("GetService", func(b *testing.B) {
		reportLatencies(b, func() error {
			_, err := c.GetService(ctx, "service0")
			return err
		})
	})
	b.Run("List30000Tasks", func(b *testing.B) {
		reportLatencies(b, func() error {
			tasks, err := c.ListTasks(ctx, "")
			if err == nil && len(tasks) != serviceCount*replicas {
				return fmt.Errorf("the read gives %d tasks", len(tasks))
			}
			return err
		})
	})
	b.Run("Execute", func(b *testing.B) {
		reportLatencies(b, func() error { return c.ScaleService(ctx, "service0", replicas).Err })
	})
	b.Run("Pipeline", func(b *testing.B) {
		operation := &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "service0", Replicas: replicas}}}
		window := make([]*client.Pending, 1024)
		for index := range b.N + len(window) {
			slot := &window[index%len(window)]
			if *slot != nil {
				require.NoError(b, (*slot).Wait(ctx).Err)
			}
			if *slot = nil; index < b.N {
				*slot = c.Submit(operation)
			}
		}
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
	})
}
