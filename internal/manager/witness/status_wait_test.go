package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestStatusIsCompleteAfterALaterHeartbeatOfEachWorkerAndAllStatusUpdates(t *testing.T) {
	r, now := newReporter(t, 2), time.Now()
	require.NoError(t, r.witness.BindAgent(r.key, &workerpb.AgentDescription{InstanceId: 5}, now))
	scanAfterHeartbeat := func() {
		now = now.Add(time.Second)
		require.NoError(t, r.witness.RecordHeartbeat(r.key, 5, &workerpb.Heartbeat{}, now))
		r.witness.ScanWorkers(r.chain.State, now)
	}
	signReport := func(updateLimit int) *statepb.Report {
		r.sequence++
		draft := Draft{
			Committed: r.chain.State, Sequence: r.sequence, ProposedSequence: r.proposedSequence,
			ReducedStatusUpdates: validity.MaxReportStatusUpdates - updateLimit,
		}
		statusUpdates := r.witness.CollectStatusUpdates(draft)
		return &statepb.Report{Sequence: r.sequence, StatusUpdates: statusUpdates, IsStatusIncomplete: r.witness.IsStatusIncomplete(draft)}
	}
	require.False(t, signReport(2).IsStatusIncomplete, "without a wait")

	r.chain.Apply(&api.Operation{Kind: &api.Operation_PauseOrchestration{PauseOrchestration: &api.PauseOrchestration{}}})
	r.chain.Apply(&api.Operation{Kind: &api.Operation_ResumeOrchestration{ResumeOrchestration: &api.ResumeOrchestration{}}})
	require.True(t, signReport(2).IsStatusIncomplete, "before a scan")
	scanAfterHeartbeat()
	require.True(t, signReport(2).IsStatusIncomplete, "with a heartbeat from before the first scan")

	for _, taskID := range r.taskIDs {
		r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true})
	}
	scanAfterHeartbeat()
	first := signReport(1)
	require.True(t, first.IsStatusIncomplete, "with a status update that has no room")
	r.proposedSequence = first.Sequence
	require.True(t, signReport(2).IsStatusIncomplete, "while the block with the first status update may fail")
	r.commitReport(first)
	last := signReport(2)
	require.False(t, last.IsStatusIncomplete)
	require.Len(t, last.StatusUpdates, 1)
}

func TestStatusIsIncompleteWhileAWorkerHasAnUnreadyRun(t *testing.T) {
	r, now := newReporter(t, 1), time.Now()
	require.NoError(t, r.witness.BindAgent(r.key, &workerpb.AgentDescription{InstanceId: 5}, now))
	r.chain.Apply(&api.Operation{Kind: &api.Operation_PauseOrchestration{PauseOrchestration: &api.PauseOrchestration{}}})
	r.chain.Apply(&api.Operation{Kind: &api.Operation_ResumeOrchestration{ResumeOrchestration: &api.ResumeOrchestration{}}})
	r.witness.ScanWorkers(r.chain.State, now)
	for index, hasUnreadyRun := range []bool{true, false} {
		now = now.Add(time.Second)
		require.NoError(t, r.witness.RecordHeartbeat(r.key, 5, &workerpb.Heartbeat{HasUnreadyRun: hasUnreadyRun}, now))
		r.witness.ScanWorkers(r.chain.State, now)
		draft := Draft{Committed: r.chain.State, Sequence: r.sequence + uint64(index) + 1, ProposedSequence: r.proposedSequence}
		r.witness.CollectStatusUpdates(draft)
		require.Equal(t, hasUnreadyRun, r.witness.IsStatusIncomplete(draft))
	}
}
