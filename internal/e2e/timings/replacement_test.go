package timings

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/state"
)

// BenchmarkReplacement replaces a manager of a cluster with the most secrets, without and with the recovery key. A second client
// sends one command after another meanwhile, and gap-ms is the longest time between two of its receipts.
func BenchmarkReplacement(b *testing.B) {
	for _, method := range []string{"dealings", "recovery-key"} {
		b.Run(method, func(b *testing.B) {
			c := startCluster(b, size{secrets: state.MaxSecrets})
			prober := c.Dial(c.AdminConfig)
			assert.NoError(b, prober.DeployService(b.Context(), newServiceSpec("probe")).Err)
			var longestGap time.Duration
			var probes sync.WaitGroup
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			probes.Go(func() {
				for previous := time.Now(); ctx.Err() == nil; previous = time.Now() {
					time.Sleep(5 * time.Millisecond)
					assert.NoError(b, prober.ScaleService(b.Context(), "probe", 0).Err)
					longestGap = max(longestGap, time.Since(previous))
				}
			})
			for b.Loop() {
				identityPath := c.writeFile(b, string(bootstrap.EncodeIdentity(c.AddLearner().Identity)))
				retired := c.Managers[len(c.Managers)-2]
				arguments := []string{"manager", "replace", retired.Identity.Name, identityPath}
				if method == "recovery-key" {
					arguments = append(arguments, "--recovery-key", c.RecoveryKeyPath)
				}
				c.runCLI(b, arguments...)
				retired.Stop()
			}
			cancel()
			probes.Wait()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N), "s/op")
			b.ReportMetric(longestGap.Seconds()*1000, "gap-ms")
		})
	}
}
