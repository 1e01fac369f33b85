package witness

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// reporter is manager 0 with one worker, whose tasks have been assigned.
type reporter struct {
	*testing.T
	chain   *managertest.Chain
	witness *Witness
	key     certificate.PublicKey
	// lagging is the state before the tasks were assigned.
	lagging                    *state.State
	taskIDs                    []uint64
	sequence, proposedSequence uint64
}

func newReporter(t *testing.T, taskCount uint32) *reporter {
	r := &reporter{T: t, chain: managertest.NewChain(t), witness: New(), sequence: 1}
	r.key = addWorker(r.chain, "north-0")
	r.lagging = r.chain.State
	// A large service exceeds the budget of one block.
	for changes := deployService(r.chain, taskCount).TaskChanges; len(changes) > 0; changes = r.chain.Execute(state.Block{}).TaskChanges {
		for _, change := range changes {
			r.taskIDs = append(r.taskIDs, change.TaskID)
		}
		if len(r.taskIDs) >= int(taskCount) {
			break
		}
	}
	return r
}

func (r *reporter) sendStatusUpdate(statusUpdate *statepb.TaskStatusUpdate) {
	recordStatus(r.T, r.witness, r.key, r.chain.State.Fleet().GetChangeCounter(0), statusUpdate)
}

func (r *reporter) signReport(committed *state.State) *statepb.Report {
	r.sequence++
	statusUpdates := r.witness.CollectStatusUpdates(Draft{Committed: committed, Sequence: r.sequence, ProposedSequence: r.proposedSequence})
	return &statepb.Report{Sequence: r.sequence, StatusUpdates: statusUpdates}
}

func (r *reporter) expectReport(statusUpdateCount int, situation string) *statepb.Report {
	r.Helper()
	report := r.signReport(r.chain.State)
	if len(report.StatusUpdates) != statusUpdateCount {
		r.Fatalf("%s: the report has status updates %v, expected %d", situation, report.StatusUpdates, statusUpdateCount)
	}
	return report
}

func (r *reporter) commitReport(report *statepb.Report) {
	r.proposedSequence = max(r.proposedSequence, report.Sequence)
	r.chain.Execute(state.Block{Reports: []state.Report{{Signer: 0, Body: report}}})
}

func (r *reporter) expectSettled() {
	r.Helper()
	if r.expectReport(0, "after the commit"); r.witness.HasUnsettledWorkers() || len(r.witness.observations[r.key].statusUpdates) > 0 {
		r.Error("the witness still holds status updates after their commit")
	}
}

func TestStatusUpdateIsKeptWhileTheStateLagsAndRepeatedUntilProposed(t *testing.T) {
	r := newReporter(t, 1)
	r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: r.taskIDs[0], Started: true, Healthy: true})
	if statusUpdates := r.signReport(r.lagging).StatusUpdates; len(statusUpdates) != 0 {
		t.Fatalf("got %v for a state that lacks the task", statusUpdates)
	}
	r.expectReport(1, "once the state has the task")
	proposed := r.expectReport(1, "while no block holds the first report")
	r.proposedSequence = proposed.Sequence
	r.expectReport(0, "while a block holds the status update")
	r.commitReport(proposed)
	r.expectSettled()
}

func TestStormOfExitsIsSpreadOverReportsAndDelaysNoOtherWorker(t *testing.T) {
	const taskCount, maxExits = 10, 4
	r := newReporter(t, taskCount)
	otherKey := addWorker(r.chain, "north-1")
	otherTaskID := deployService(r.chain, taskCount+1).TaskChanges[0].TaskID
	for _, taskID := range r.taskIDs {
		r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 1})
	}
	started := &statepb.TaskStatusUpdate{TaskId: otherTaskID, Started: true}
	recordStatus(t, r.witness, otherKey, r.chain.State.Fleet().GetChangeCounter(1), started)
	for _, expectedCount := range []int{maxExits + 1, maxExits, taskCount - 2*maxExits} {
		r.sequence++
		draft := Draft{Committed: r.chain.State, Sequence: r.sequence, ProposedSequence: r.proposedSequence, MaxExits: maxExits}
		statusUpdates := r.witness.CollectStatusUpdates(draft)
		if len(statusUpdates) != expectedCount {
			t.Fatalf("the report has status updates %v, expected %d", statusUpdates, expectedCount)
		}
		r.commitReport(&statepb.Report{Sequence: r.sequence, StatusUpdates: statusUpdates})
	}
	r.expectSettled()
}

func TestLeaderCanDelayAStatusUpdateOnlyOnce(t *testing.T) {
	r := newReporter(t, 1)
	r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: r.taskIDs[0], Exited: true, ExitCode: 3})
	r.proposedSequence = r.expectReport(1, "at first").Sequence
	r.commitReport(r.expectReport(0, "while a block that will not commit holds the status update"))
	for range 3 {
		r.proposedSequence = r.expectReport(1, "after a later report has committed without the status update").Sequence
	}
	r.commitReport(r.expectReport(1, "while blocks hold the repeated status update"))
	r.expectSettled()
}

func TestEveryStatusUpdateCommitsWhicheverReportsAreLost(t *testing.T) {
	for seed := range uint64(50) {
		r, random := newReporter(t, 20), rand.New(rand.NewPCG(seed, 0))
		newest := map[uint64]*statepb.TaskStatusUpdate{}
		var uncommitted []*statepb.Report
		for range 200 {
			switch taskID := r.taskIDs[random.IntN(len(r.taskIDs))]; random.IntN(4) {
			case 0:
				previous := newest[taskID]
				newest[taskID] = &statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Healthy: previous.GetStarted(), Exited: previous.GetHealthy()}
				r.sendStatusUpdate(newest[taskID])
			case 1:
				uncommitted = append(uncommitted, r.signReport(r.chain.State))
			case 2:
				r.proposedSequence = r.sequence
			case 3:
				if len(uncommitted) > 0 {
					index := random.IntN(len(uncommitted))
					r.commitReport(uncommitted[index])
					uncommitted = uncommitted[index+1:]
				}
			}
		}
		for range 2 {
			r.commitReport(r.signReport(r.chain.State))
		}
		for _, statusUpdate := range newest {
			if r.chain.State.NeedsStatusUpdate(0, 0, statusUpdate) {
				t.Fatalf("seed %d: status update %v is missing after two reports in a row have committed", seed, statusUpdate)
			}
		}
		r.expectSettled()
	}
}

func TestStatusUpdatesBeyondTheReportLimitFollowInTheNextReport(t *testing.T) {
	const taskCount = 1200
	r := newReporter(t, taskCount)
	message := string(make([]byte, statepb.MaxStatusUpdateMessageBytes))
	for _, taskID := range r.taskIDs {
		r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, Message: message})
	}
	first := r.signReport(r.chain.State)
	if size := first.SizeVT(); size > maxReportStatusUpdateBytes+16 || len(first.StatusUpdates) == taskCount {
		t.Fatalf("the report has %d status updates in %d bytes, limit %d bytes", len(first.StatusUpdates), size, maxReportStatusUpdateBytes)
	}
	r.commitReport(first)
	r.commitReport(r.expectReport(taskCount-len(first.StatusUpdates), "after a full report"))
	r.expectSettled()
}

func TestStatusUpdatesAboutUnknownTasksAreExaminedOnce(t *testing.T) {
	r := newReporter(t, 1)
	// The change counter claims an assignment that the committed state has yet to reach.
	status := &workerpb.WorkerStatus{Complete: true, ChangeCounter: math.MaxUint64}
	for taskID := range uint64(maxWorkerTasks) {
		status.StatusUpdates = append(status.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: 1<<40 + taskID, Started: true})
	}
	if err := r.witness.RecordStatus(r.key, status); err != nil {
		t.Fatal(err)
	}
	r.expectReport(0, "for unknown tasks")
	if queued := r.witness.observations[r.key].queuedTasks; len(queued) > 0 {
		t.Errorf("%d status updates would be examined again for each report", len(queued))
	}
}

func TestSmallReportStaysWithinItsSize(t *testing.T) {
	r := newReporter(t, 100)
	for _, taskID := range r.taskIDs {
		r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, Message: string(make([]byte, statepb.MaxStatusUpdateMessageBytes))})
	}
	report := &statepb.Report{Sequence: math.MaxUint64, ClockMs: -1, Height: math.MaxUint64, FeatureLevel: math.MaxUint32, UnresponsiveWorkers: []uint32{65535}}
	report.StatusUpdates = r.witness.CollectStatusUpdates(Draft{Committed: r.chain.State, Sequence: 2, IsSmall: true})
	if size, limit := report.SizeVT(), GetSmallReportBytes(1); size > limit || size < limit/2 {
		t.Errorf("the report has %d bytes, expected %d to %d", size, limit/2, limit)
	}
}

func TestExitOfAStoppedTaskIsReportedWithoutItsOutcome(t *testing.T) {
	r := newReporter(t, 1)
	deployService(r.chain, 0)
	r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: r.taskIDs[0], Started: true, Exited: true, ExitCode: 143, Message: "terminated"})
	report := r.expectReport(1, "after the exit")
	if expected := (&statepb.TaskStatusUpdate{TaskId: r.taskIDs[0], Exited: true}); !report.StatusUpdates[0].EqualVT(expected) {
		t.Errorf("got status update %v, expected %v", report.StatusUpdates[0], expected)
	}
	r.commitReport(report)
	r.expectSettled()
}

func TestReducedReportsLoseNoStatusUpdate(t *testing.T) {
	r := newReporter(t, 5)
	for _, taskID := range r.taskIDs {
		r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true})
	}
	for _, limit := range []int{0, 2} {
		r.sequence++
		statusUpdates := r.witness.CollectStatusUpdates(Draft{Committed: r.chain.State, Sequence: r.sequence, ReducedStatusUpdates: validity.MaxReportStatusUpdates - limit})
		if len(statusUpdates) != limit {
			t.Fatalf("the report has %d status updates, expected %d", len(statusUpdates), limit)
		}
		r.commitReport(&statepb.Report{Sequence: r.sequence, StatusUpdates: statusUpdates})
	}
	r.commitReport(r.expectReport(3, "after the reduced reports"))
	r.expectSettled()
}

func TestFailingFlagEntersReportsFromLevel3(t *testing.T) {
	for _, level := range []uint32{2, 3} {
		r := &reporter{T: t, chain: managertest.NewChainAtLevel(t, level), witness: New(), sequence: 1}
		r.key = addWorker(r.chain, "north-0")
		taskID := deployService(r.chain, 1).TaskChanges[0].TaskID
		r.sendStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Failing: true})
		report := r.expectReport(1, "after the failed health check")
		if isFailing := report.StatusUpdates[0].Failing; isFailing != (level == 3) {
			t.Errorf("at level %d, the report has failing=%t", level, isFailing)
		}
		r.commitReport(report)
		r.expectSettled()
	}
}
