package witness

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestConditionCarriesTheUnreadyTasksWithinItsSizeLimit(t *testing.T) {
	f := newScannedFleet(t, 1)
	require.NoError(t, f.BindAgent(f.keys[0], &workerpb.AgentDescription{InstanceId: 5, Address: strings.Repeat("a.", 120) + "test"}, f.now))
	heartbeat := &workerpb.Heartbeat{
		UnreadyTaskIds: slices.Repeat([]uint64{7}, 2*statepb.MaxUnreadyTasks), Problem: &api.WorkerProblem{Message: strings.Repeat("x", 1000)},
	}
	runSecond := func() []*statepb.WorkerCondition {
		return f.runSecond(func(int) *workerpb.Heartbeat { return heartbeat }).Conditions
	}
	conditions := runSecond()
	require.Len(t, conditions[0].UnreadyTaskIds, statepb.MaxUnreadyTasks)
	require.LessOrEqual(t, conditions[0].SizeVT(), statepb.MaxConditionBytes)
	f.executeReports(certificate.Witnesses, conditions)

	heartbeat.UnreadyTaskIds = nil
	conditions = runSecond()
	require.Empty(t, conditions[0].UnreadyTaskIds)
	require.NotEmpty(t, conditions[0].Address)
}
