package witness

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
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
	for _, change := range deployService(r.chain, taskCount).TaskChanges {
		r.taskIDs = append(r.taskIDs, change.TaskID)
	}
	return r
}

func (r *reporter) sendFact(fact *api.TaskFact) {
	recordStatus(r.T, r.witness, r.key, r.chain.State.Fleet().GetChangeCounter(0), fact)
}

func (r *reporter) signReport(committed *state.State) *api.Report {
	r.sequence++
	facts := r.witness.CollectFacts(Draft{Committed: committed, Sequence: r.sequence, ProposedSequence: r.proposedSequence})
	return &api.Report{Sequence: r.sequence, Facts: facts}
}

func (r *reporter) expectReport(factCount int, situation string) *api.Report {
	r.Helper()
	report := r.signReport(r.chain.State)
	if len(report.Facts) != factCount {
		r.Fatalf("%s: the report has facts %v, expected %d", situation, report.Facts, factCount)
	}
	return report
}

func (r *reporter) commitReport(report *api.Report) {
	r.proposedSequence = max(r.proposedSequence, report.Sequence)
	r.chain.Execute(state.Block{Reports: []state.Report{{Signer: 0, Body: report}}})
}

func (r *reporter) expectSettled() {
	r.Helper()
	if r.expectReport(0, "after the commit"); r.witness.HasUnsettledWorkers() || len(r.witness.observations[r.key].facts) > 0 {
		r.Error("the witness still holds facts after their commit")
	}
}

func TestFactIsKeptWhileTheStateLagsAndRepeatedUntilProposed(t *testing.T) {
	r := newReporter(t, 1)
	r.sendFact(&api.TaskFact{TaskId: r.taskIDs[0], Started: true, Healthy: true})
	if facts := r.signReport(r.lagging).Facts; len(facts) != 0 {
		t.Fatalf("got %v for a state that lacks the task", facts)
	}
	r.expectReport(1, "once the state has the task")
	proposed := r.expectReport(1, "while no block holds the first report")
	r.proposedSequence = proposed.Sequence
	r.expectReport(0, "while a block holds the fact")
	r.commitReport(proposed)
	r.expectSettled()
}

func TestLeaderCanDelayAFactOnlyOnce(t *testing.T) {
	r := newReporter(t, 1)
	r.sendFact(&api.TaskFact{TaskId: r.taskIDs[0], Exited: true, ExitCode: 3})
	r.proposedSequence = r.expectReport(1, "at first").Sequence
	r.commitReport(r.expectReport(0, "while a block that will not commit holds the fact"))
	for range 3 {
		r.proposedSequence = r.expectReport(1, "after a later report has committed without the fact").Sequence
	}
	r.commitReport(r.expectReport(1, "while blocks hold the repeated fact"))
	r.expectSettled()
}

func TestEveryFactCommitsWhicheverReportsAreLost(t *testing.T) {
	for seed := range uint64(50) {
		r, random := newReporter(t, 20), rand.New(rand.NewPCG(seed, 0))
		newest := map[uint64]*api.TaskFact{}
		var uncommitted []*api.Report
		for range 200 {
			switch taskID := r.taskIDs[random.IntN(len(r.taskIDs))]; random.IntN(4) {
			case 0:
				previous := newest[taskID]
				newest[taskID] = &api.TaskFact{TaskId: taskID, Started: true, Healthy: previous.GetStarted(), Exited: previous.GetHealthy()}
				r.sendFact(newest[taskID])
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
		for _, fact := range newest {
			if r.chain.State.NeedsFact(0, 0, fact) {
				t.Fatalf("seed %d: fact %v is missing after two reports in a row have committed", seed, fact)
			}
		}
		r.expectSettled()
	}
}

func TestFactsBeyondTheReportLimitFollowInTheNextReport(t *testing.T) {
	const taskCount = 1200
	r := newReporter(t, taskCount)
	message := string(make([]byte, api.MaxFactMessageBytes))
	for _, taskID := range r.taskIDs {
		r.sendFact(&api.TaskFact{TaskId: taskID, Exited: true, Message: message})
	}
	first := r.signReport(r.chain.State)
	if size := first.SizeVT(); size > maxReportFactBytes+16 || len(first.Facts) == taskCount {
		t.Fatalf("the report has %d facts in %d bytes, limit %d bytes", len(first.Facts), size, maxReportFactBytes)
	}
	r.commitReport(first)
	r.commitReport(r.expectReport(taskCount-len(first.Facts), "after a full report"))
	r.expectSettled()
}

func TestFactsAboutUnknownTasksAreRateLimitedAndExaminedOnce(t *testing.T) {
	r := newReporter(t, 1)
	// The change counter claims an assignment that the committed state has yet to reach.
	status := &api.WorkerStatus{Complete: true, ChangeCounter: math.MaxUint64}
	for taskID := range uint64(maxWorkerTasks) {
		status.Facts = append(status.Facts, &api.TaskFact{TaskId: 1<<40 + taskID, Started: true})
	}
	start := time.Now()
	statusCount := 0
	for now := start; now.Sub(start) < time.Minute && statusCount < 100; now = now.Add(r.witness.GetStatusDelay(r.key, now)) {
		if err := r.witness.RecordStatus(r.key, status, now); err != nil {
			t.Fatal(err)
		}
		statusCount++
	}
	if limit := 2 + int(time.Minute/(maxWorkerTasks*factCost)); statusCount > limit {
		t.Errorf("the worker may send %d statuses of %d facts in a minute, expected at most %d", statusCount, maxWorkerTasks, limit)
	}
	r.expectReport(0, "for unknown tasks")
	if queued := r.witness.observations[r.key].queuedTasks; len(queued) > 0 {
		t.Errorf("%d facts would be examined again for each report", len(queued))
	}

	honest := addWorker(r.chain, "north-1")
	if err := r.witness.RecordStatus(honest, status, start); err != nil || r.witness.GetStatusDelay(honest, start) != 0 {
		t.Errorf("another worker's first status got error %v and delay %v, expected neither", err, r.witness.GetStatusDelay(honest, start))
	}
}

func TestSmallReportStaysWithinItsSize(t *testing.T) {
	r := newReporter(t, 100)
	for _, taskID := range r.taskIDs {
		r.sendFact(&api.TaskFact{TaskId: taskID, Exited: true, Message: string(make([]byte, api.MaxFactMessageBytes))})
	}
	report := &api.Report{Sequence: math.MaxUint64, ClockMs: -1, Height: math.MaxUint64, FeatureLevel: math.MaxUint32, SilentWorkers: []uint32{65535}}
	report.Facts = r.witness.CollectFacts(Draft{Committed: r.chain.State, Sequence: 2, IsSmall: true})
	if size, limit := report.SizeVT(), GetSmallReportBytes(1); size > limit || size < limit/2 {
		t.Errorf("the report has %d bytes, expected %d to %d", size, limit/2, limit)
	}
}

func TestExitOfAStoppedTaskIsReportedWithoutItsOutcome(t *testing.T) {
	r := newReporter(t, 1)
	deployService(r.chain, 0)
	r.sendFact(&api.TaskFact{TaskId: r.taskIDs[0], Started: true, Exited: true, ExitCode: 143, Message: "terminated"})
	report := r.expectReport(1, "after the exit")
	if expected := (&api.TaskFact{TaskId: r.taskIDs[0], Exited: true}); !report.Facts[0].EqualVT(expected) {
		t.Errorf("got fact %v, expected %v", report.Facts[0], expected)
	}
	r.commitReport(report)
	r.expectSettled()
}

func TestReducedReportsLoseNoFact(t *testing.T) {
	r := newReporter(t, 5)
	for _, taskID := range r.taskIDs {
		r.sendFact(&api.TaskFact{TaskId: taskID, Started: true})
	}
	for _, limit := range []int{0, 2} {
		r.sequence++
		facts := r.witness.CollectFacts(Draft{Committed: r.chain.State, Sequence: r.sequence, ReducedFacts: MaxReportFacts - limit})
		if len(facts) != limit {
			t.Fatalf("the report has %d facts, expected %d", len(facts), limit)
		}
		r.commitReport(&api.Report{Sequence: r.sequence, Facts: facts})
	}
	r.commitReport(r.expectReport(3, "after the reduced reports"))
	r.expectSettled()
}
