package orchestrator

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// jobScalingHistory applies random commands to a job without a schedule, and judges only the tasks that its workers see.
type jobScalingHistory struct {
	*simulation
	random *rand.Rand
	job    *api.ServiceSpec
	// runCount counts the accepted RunJob commands.
	runCount int
	// workByTask names the work of each task: its run, image and slot. finalWork holds the work that must not start again.
	workByTask map[uint64]string
	finalWork  map[string]bool
	// repetitionCount counts the tasks that were assigned for final work.
	repetitionCount int
}

// countRepetitions runs the history of seed.
func countRepetitions(t reporter, seed uint64) int {
	h := &jobScalingHistory{
		simulation: newRegionalSimulation(t, 2), random: rand.New(rand.NewPCG(seed, 0)), workByTask: map[uint64]string{}, finalWork: map[string]bool{},
	}
	if seed%2 == 0 {
		small := blockBudget
		small.foreground, small.perCommand, small.idleBacklog, small.busyBacklog, small.firstQuantum, small.backlogQuantum = 40, 0, 40, 40, 40, 40
		h.budget = &small
	}
	h.job = h.makeJob(pickOne(h.random, never, onFailure), 3)
	h.job.Update = &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK}
	h.runStep(func(o *Orchestrator) { h.submitDeploy(o, h.job) })
	h.job.Replicas = nil
	for range 80 {
		h.runStep(h.submitCommand)
		reloaded, err := reloadFleet(h.fleet)
		h.requireNoError(err)
		h.require(bytes.Equal(encodeSnapshot(h.fleet), encodeSnapshot(reloaded)), "seed %d: the snapshot changes the state", seed)
		h.fleet = reloaded
	}
	for range 60 {
		h.runStep(func(*Orchestrator) {})
	}
	h.require(h.getJob().HasOnlyFinishedSlots() && !h.getJob().Job.GetStatus().GetLastRun().IsActive(), "seed %d: the job has not ended: %v", seed, h.getService("web"))
	return h.repetitionCount
}

func (h *jobScalingHistory) submitCommand(o *Orchestrator) {
	switch h.random.IntN(16) {
	case 0, 1, 2, 3:
		h.submitScale(o, "web", h.random.Uint32N(6))
	case 4:
		h.secretVersions["key"]++
		version, digest, _ := h.resolveSecret("key")
		o.RollSecret(h.nextCommandID(), "key", version, digest)
	case 5:
		h.job.Task.Image = fmt.Sprint("v", h.height)
		h.submitDeploy(o, h.job)
	case 6:
		h.runCount += store.CountIf(o.RunJob(h.nextCommandID(), &api.RunJob{Name: "web"}) == nil)
	}
}

// runStep runs one block with apply, and with the starts and exits of some tasks.
func (h *jobScalingHistory) runStep(apply func(*Orchestrator)) {
	h.timeMs += maxClockStepMs
	var statusUpdates []*statepb.TaskStatusUpdate
	for _, w := range h.fleet.store.Workers.Ascend(0) {
		for task := range w.Tasks.All() {
			update := &statepb.TaskStatusUpdate{TaskId: task.ID, Started: task.Started || !task.IsStopping(), Exited: task.Started || task.IsStopping()}
			update.Healthy, update.Completed = update.Started, task.Started && h.random.IntN(4) > 0
			update.ExitCode = int32(store.CountIf(task.Started && !update.Completed))
			// Each exit of a stopped task is reported at once, so that its slot cannot return before it.
			if task.IsStopping() || h.random.IntN(3) > 0 {
				statusUpdates = append(statusUpdates, update)
				work := h.workByTask[task.ID]
				h.finalWork[work] = h.finalWork[work] || update.Completed || update.Started && h.job.Restart.Condition == never
			}
		}
	}
	effects := h.runBlock(func(o *Orchestrator) {
		for _, update := range statusUpdates {
			o.ApplyStatusUpdate(update)
		}
		apply(o)
	})
	for _, change := range effects.TaskChanges {
		if work := fmt.Sprint(h.runCount, change.task.Template.Spec.GetImage(), "/", change.task.Slot); change.Start {
			h.workByTask[change.TaskID], h.repetitionCount = work, h.repetitionCount+store.CountIf(h.finalWork[work])
		}
	}
}

func TestRandomScalesAndUpdatesRepeatNoReplica(t *testing.T) {
	t.Parallel()
	require.NotZero(t, countRepetitions(level5Reporter{t}, 1), "the history does not show the repetitions of feature level 5")
	for seed := *firstSeed; seed < *firstSeed+*historyCount/10; seed++ {
		require.Zero(t, countRepetitions(t, seed), "seed %d", seed)
	}
}
