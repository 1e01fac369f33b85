package check

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// addFirstMilestones records the path of the first command, which is due at 100 and starts its last task on b-0 at 150.
// Manager 1 leads, and the managers finish the execution at firstFinishMs, 108, 109 and 117.
func (f *fixture) addFirstMilestones(firstFinishMs int) {
	addBlockMilestone := func(manager, milliseconds int, kind history.MilestoneKind) {
		addRecord(f.managers[manager], milliseconds, history.Record{Milestone: &history.Milestone{Kind: kind, View: 5, Height: 1}})
	}
	addRecord(f.managers[1], 101, history.Record{Milestone: &history.Milestone{Kind: history.MilestoneCommandReceived, Command: f.commands[0].ID}})
	addBlockMilestone(1, 103, history.MilestoneBlockSent)
	for manager, finishedMs := range []int{firstFinishMs, 108, 109, 117} {
		addBlockMilestone(manager, 106, history.MilestoneBlockReceived)
		addBlockMilestone(manager, finishedMs-2, history.MilestoneExecutionStarted)
		addBlockMilestone(manager, finishedMs, history.MilestoneExecutionFinished)
		addBlockMilestone(manager, 120+manager, history.MilestoneCommitted)
	}
	for manager, receivedMs := range map[int]int{0: 145, 1: 149, 3: 140} {
		update := &history.Milestone{Kind: history.MilestoneUpdateReceived, Height: 1, WorkerKey: 7, Worker: 1, Manager: manager}
		addRecord(f.fleet, receivedMs, history.Record{Milestone: update})
	}
	for _, file := range f.Files {
		slices.SortStableFunc(file.Records, func(a, b history.Record) int { return cmp.Compare(a.Time, b.Time) })
	}
}

func TestPhasesFollowTheLastVoteAndTheFirstUpdate(t *testing.T) {
	for name, test := range map[string]struct {
		isFaulty, hasConcentrator bool
		firstFinishMs             int
		expectedVoter             int
		expectedPhasesMs          [len(phaseNames)]float64
	}{
		"the third of four votes":       {expectedPhasesMs: [...]float64{1, 2, 3, 4, 2, 11, 0, 17, 10, 0}},
		"a withheld vote":               {isFaulty: true, expectedVoter: 3, expectedPhasesMs: [...]float64{1, 2, 3, 9, 2, 6, 0, 17, 10, 0}},
		"an execution after the commit": {isFaulty: true, firstFinishMs: 130, expectedVoter: 3, expectedPhasesMs: [...]float64{1, 2, 3, 9, 2, 6, 0, 17, 10, 0}},
		"a concentrator":                {hasConcentrator: true, expectedPhasesMs: [...]float64{1, 2, 3, 4, 2, 11, 5, 12, 10, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Workload.Fleet.RoundTripMs = map[string]float64{"b-d": 2}
			f.addFirstMilestones(cmp.Or(test.firstFinishMs, 112))
			if test.isFaulty {
				f.addFault(trace.ActionByzantine, "manager:2", 0, 0)
			}
			if test.hasConcentrator {
				forwarded := &history.Milestone{Kind: history.MilestoneUpdateForwarded, Height: 1, WorkerKey: 7}
				addRecord(f.addFile(history.KindConcentrator, "concentrator", 3), 128, history.Record{Milestone: forwarded})
			}
			report := f.check(t).Phases
			require.Equal(t, 2, report.IncompletePaths)
			require.Len(t, report.Slowest, 1)
			path := report.Slowest[0]
			require.Equal(t, test.expectedPhasesMs, path.PhasesMs)
			require.Equal(t, []int{1, test.expectedVoter, 3}, []int{path.Leader, path.Voter, path.Sender})
			require.InDelta(t, 50, report.Total.Max, 0.001)
			require.InDelta(t, 1, report.Phases[slices.Index(phaseNames[:], "to agent")].Propagation, 0.001)
		})
	}
}

func TestSetupIsTimedForEachTaskAndWorker(t *testing.T) {
	f := newFixture(t)
	addRecord(f.replay, 100, history.Record{Stage: history.StageSetup})
	addRecord(f.replay, 200, history.Record{Stage: history.StageReady})
	report := f.check(t)
	require.Nil(t, report.Phases)
	require.Equal(t, Latency{P50: 10, P99: 10, Max: 10, Count: 2}, report.SetupMs.Assigned.Latency)
	require.Equal(t, Distribution{Latency: Latency{P50: 30, P99: 50, Max: 50, Count: 2}, P90: 50, Mean: 40}, report.SetupMs.WorkersFinished)
	require.InDelta(t, 30, report.SetupMs.StartDelay.Mean, 0.001)
}
