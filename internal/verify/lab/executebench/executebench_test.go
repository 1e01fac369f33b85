package executebench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/lab/generator"
)

// The digests come from the state machine of release.Level2Commit. These fleets reach the code that the small ones of
// the differential test do not: bitmaps of many words, deep trees, and blocks that are sealed on other processors.
func TestLevel2DigestsMatchTheRelease(t *testing.T) {
	for _, test := range []struct {
		name, expectedDigest              string
		workerCount, taskCount            int
		shape                             generator.Shape
		crashPercent, pendingServiceCount int
	}{
		{
			name: "pending services", workerCount: 500, taskCount: 2000, shape: generator.Shape{FillPercent: 98}, pendingServiceCount: 300,
			expectedDigest: "466bad78b25307a3",
		},
		{name: "default", workerCount: 1500, taskCount: 12_000, expectedDigest: "8aaaf3211661e054"},
		{
			name: "full and crashing", workerCount: 700, taskCount: 8000, shape: generator.Shape{FillPercent: 105}, crashPercent: 20,
			expectedDigest: "7a4f0f345a6a9cfe",
		},
		{
			name: "large services", workerCount: 600, taskCount: 9000, shape: generator.Shape{MinReplicas: 1000, MaxReplicas: 4000},
			expectedDigest: "3826c981fc6a3784",
		},
		{name: "dense workers", workerCount: 8, taskCount: 8000, shape: generator.Shape{FillPercent: 30}, expectedDigest: "e4abc8a0a4dec583"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			options, err := generator.GetPreset("peak")
			require.NoError(t, err)
			options.Workers, options.Tasks, options.Shape = test.workerCount, test.taskCount, test.shape
			options.Bulk.PendingServiceCount = test.pendingServiceCount
			options.Duration, options.CommandRate = 1500*time.Millisecond, 1500
			workload, err := generator.Generate(options)
			require.NoError(t, err)
			report, err := Run(workload, Options{
				FeatureLevel: 2, BlockInterval: 20 * time.Millisecond, CrashPercent: test.crashPercent,
			})
			require.NoError(t, err)
			require.Equal(t, test.expectedDigest, report.Digest[:16])
		})
	}
}
