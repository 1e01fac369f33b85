package oracle

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var workloadCount = flag.Uint64("workloads", 1000, "the number of workload histories")

func TestWorkloadsKeepTheirPromises(t *testing.T) {
	// A move of a rebalance and an offline restart are rare, so only a long run has all their pairs.
	const minHistoryCount, minRareHistoryCount = 1000, 10_000
	findings, statistics := runHistories(WithWorkloads, *workloadCount)
	t.Logf("%d histories:\n%v", *workloadCount, statistics)
	reportFindings(t, WithWorkloads, findings)
	for _, pair := range listFeaturePairs(allFeatures) {
		isRare := strings.Contains(pair, string(featureRebalance)) || strings.Contains(pair, string(featureOfflineRestart))
		if *workloadCount >= minHistoryCount && (!isRare || *workloadCount >= minRareHistoryCount) && statistics.events[pair] == 0 {
			t.Errorf("no history has combined %s", pair)
		}
	}
}

func TestWorkloadsOfLevel5BreakPromises(t *testing.T) {
	findings, _ := runHistories(WithWorkloadsAtLevel5, *workloadCount/2)
	if *shrunkPattern != "" {
		reportFindings(t, WithWorkloadsAtLevel5, findings)
	}
	for _, expected := range []string{"repeats the work", "no other replica is ready", "its quota is", "a rollback had undone"} {
		require.True(t, slices.ContainsFunc(findings, func(f finding) bool { return strings.Contains(f.violation.Description, expected) }), expected)
	}
}
