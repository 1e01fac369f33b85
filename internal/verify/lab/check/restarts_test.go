package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

func TestSecondStartNeedsThePolicyAnExitAndAnOutage(t *testing.T) {
	for _, missing := range []string{"nothing", "policy", "exit", "outage"} {
		f := newFixture(t)
		f.Workload.Events[0].OfflineRestart = missing != "policy"
		if missing != "outage" {
			f.ExternalFaults = []ExternalFault{{AtMs: 1000, Fault: trace.Fault{Action: trace.ActionPartition, Target: "workers:a-0", DurationMs: 20_000}}}
		}
		if missing != "exit" {
			f.addWorkerEvent(9000, history.WorkerEvent{Exited: 1})
		}
		f.addWorkerEvent(15_000, history.WorkerEvent{Started: 1})
		report, err := Check(f.Input)
		require.NoError(t, err)
		require.Equal(t, missing != "nothing", report.ViolationCounts[RuleRepeatedStart] > 0, "without %s: %v", missing, report.Violations)
	}
}

func TestOverlappingRunsOfAServiceWithAVolumeAreTwoWriters(t *testing.T) {
	f := newFixture(t)
	f.Workload.Events[0].Volume = "local"
	report, err := Check(f.Input)
	require.NoError(t, err)
	require.Equal(t, 1, report.ViolationCounts[RuleTwoWriters])
}
