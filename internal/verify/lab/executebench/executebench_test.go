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

// The digest comes from release 0.4.0. These blocks and this snapshot update the directory on several processors.
func TestLevel4DigestWithNetworksMatchesTheRelease(t *testing.T) {
	report := runFleet(t, Options{FeatureLevel: 4}, func(options *generator.Options) { options.ServicesPerNetwork = 5 })
	require.Equal(t, "74e4ff061ecae89c", report.Digest[:16])
}

func TestFleetWithVolumesMakesProgressAndReloads(t *testing.T) {
	addContainers := func(options *generator.Options) { options.WriterCount, options.ServicesPerNetwork = 1, 5 }
	plain := runFleet(t, Options{FeatureLevel: 5}, addContainers)
	withVolumes := runFleet(t, Options{FeatureLevel: 5, VolumePercent: 20}, addContainers)
	require.Greater(t, withVolumes.SnapshotMiB, 1.1*plain.SnapshotMiB)
	require.Greater(t, withVolumes.TaskChangeCount, plain.TaskChangeCount*3/4)
}

func runFleet(t *testing.T, options Options, configure func(*generator.Options)) *Report {
	generatorOptions, err := generator.GetPreset("peak")
	require.NoError(t, err)
	generatorOptions.Workers, generatorOptions.Tasks = 1500, 12_000
	generatorOptions.Duration, generatorOptions.CommandRate = 1500*time.Millisecond, 1500
	configure(&generatorOptions)
	workload, err := generator.Generate(generatorOptions)
	require.NoError(t, err)
	options.BlockInterval, options.MeasuresSnapshot = 20*time.Millisecond, true
	report, err := Run(workload, options)
	require.NoError(t, err)
	return report
}
