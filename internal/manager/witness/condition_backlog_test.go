package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestOneScanSuppliesTheConditionsOfSeveralReports(t *testing.T) {
	const workerCount = 2*statepb.Level5MaxReportConditions + 10
	f := newScannedFleet(t, workerCount)
	for _, key := range f.keys {
		require.NoError(t, f.BindAgent(key, &workerpb.AgentDescription{InstanceId: 5, CpuMillis: 1234}, f.now))
	}
	conditions := f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{} }).Conditions
	for _, expectedCount := range []int{statepb.Level5MaxReportConditions, statepb.Level5MaxReportConditions, 10} {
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
