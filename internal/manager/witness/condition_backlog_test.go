package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestOneScanSuppliesTheConditionsOfSeveralReports(t *testing.T) {
	const workerCount = 2*statepb.Level6MaxReportConditions + 10
	f := newScannedFleet(t, workerCount)
	for _, key := range f.keys {
		require.NoError(t, f.BindAgent(key, &workerpb.AgentDescription{InstanceId: 5, CpuMillis: 1234}, f.now))
	}
	conditions := f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{} }).Conditions
	for _, expectedCount := range []int{statepb.Level6MaxReportConditions, statepb.Level6MaxReportConditions, 10} {
		require.Len(t, conditions, expectedCount)
		// Until they commit, each report repeats them.
		f.AdvanceConditions(f.chain.State)
		require.Equal(t, conditions, f.GetLiveness(f.now).Conditions)
		f.executeReports(certificate.Witnesses, conditions)
		f.AdvanceConditions(f.chain.State)
		conditions = f.GetLiveness(f.now).Conditions
	}
	for index := range uint32(workerCount) {
		require.EqualValues(t, 1234, f.chain.State.Fleet().GetWorkerSpec(index).CpuMillis)
	}
}

func TestConditionsTakeTheirFieldsFromTheStatusUpdates(t *testing.T) {
	f := newScannedFleet(t, 1)
	draft := f.CollectVolumeUpdates(Draft{Committed: f.chain.State, ConditionCount: statepb.Level6MaxReportConditions}, f.now).Remainder
	statusUpdateCount := validity.MaxReportStatusUpdates - draft.ReducedStatusUpdates
	require.Less(t, statusUpdateCount*statusUpdateFields+statepb.Level6MaxReportConditions*conditionFields, validity.MaxReportFields)
	const maxWorkerListBytes = 2 * 3 * validity.MaxReportWorkers
	require.Less(t, maxReportStatusUpdateBytes+maxReportVolumeUpdateBytes+maxWorkerListBytes+statepb.Level6MaxReportConditionBytes, validity.MaxReportBytes-1<<10)
}
