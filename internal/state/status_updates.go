package state

import (
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The outcome of a task whose worker told the managers different things.
const (
	disputedExitCode    = -1
	disputedExitMessage = "the worker reported different outcomes to different managers"
)

// claim is one manager's unconfirmed knowledge about a task. The zero value is no claim.
type claim struct {
	prepared, started, healthy, failing, exited bool
	// completed is part of the outcome, like exitCode and message.
	completed bool
	exitCode  int32
	message   string
}

// taskClaims is indexed by manager.
type taskClaims [certificate.ManagerCount]claim

// addStatusUpdate returns c extended by statusUpdate. Flags stay set and the first outcome is kept, so a manager can
// make the state rewrite a task's claims at most five times.
func (c claim) addStatusUpdate(statusUpdate *statepb.TaskStatusUpdate) claim {
	c.started, c.healthy = c.started || statusUpdate.GetStarted(), c.healthy || statusUpdate.GetHealthy()
	c.prepared = c.prepared || statusUpdate.GetPrepared()
	c.failing = c.failing || statusUpdate.GetFailing()
	if statusUpdate.GetExited() && !c.exited {
		c.exited, c.exitCode, c.message = true, statusUpdate.ExitCode, truncateText(statusUpdate.Message, statepb.MaxStatusUpdateMessageBytes)
		c.completed = statusUpdate.Completed
	}
	return c
}

// omitConfirmed returns c without what the state already knows.
func (c claim) omitConfirmed(progress query.TaskProgress) claim {
	c.started, c.healthy = c.started && !progress.Started, c.healthy && !progress.Healthy
	c.prepared = c.prepared && progress.Held
	c.failing = c.failing && !progress.Failing
	return c
}

func (w *witnessStore) getClaims(taskID uint64) (claims taskClaims) {
	stored, _ := w.claims.Get(taskID)
	for index, statusUpdate := range stored.GetStatusUpdates() {
		if statusUpdate != noClaim {
			claims[index] = claim{}.addStatusUpdate(statusUpdate)
		}
	}
	return claims
}

func (w *witnessStore) setClaims(taskID uint64, claims *taskClaims) {
	if *claims == (taskClaims{}) {
		w.claims.Delete(taskID)
		return
	}
	stored := commonClaims[*claims]
	if stored == nil {
		stored = encodeClaims(*claims)
	}
	w.claims.Set(taskID, stored)
}

// commonClaims holds the rows that nearly all tasks have between the first and the second report of a status update.
var commonClaims = func() map[taskClaims]*statepb.TaskClaims {
	rows := map[taskClaims]*statepb.TaskClaims{}
	for index := range certificate.ManagerCount {
		for _, first := range []claim{{started: true}, {started: true, healthy: true}, {healthy: true}, {exited: true}} {
			var claims taskClaims
			claims[index] = first
			rows[claims] = encodeClaims(claims)
		}
	}
	return rows
}()

func encodeClaims(claims taskClaims) *statepb.TaskClaims {
	stored := &statepb.TaskClaims{StatusUpdates: make([]*statepb.TaskStatusUpdate, len(claims))}
	for index, claim := range claims {
		stored.StatusUpdates[index] = noClaim
		if claim.prepared || claim.started || claim.healthy || claim.failing || claim.exited {
			stored.StatusUpdates[index] = &statepb.TaskStatusUpdate{
				Prepared: claim.prepared, Started: claim.started, Healthy: claim.healthy, Failing: claim.failing,
				Exited: claim.exited, ExitCode: claim.exitCode, Message: claim.message, Completed: claim.completed,
			}
		}
	}
	return stored
}

var noClaim = &statepb.TaskStatusUpdate{}

// NeedsStatusUpdate reports whether manager signer should put statusUpdate, which it has from worker workerIndex, into
// its next report: the task is that worker's, and the state has neither confirmed the status update nor stored the
// manager's claim.
func (s *State) NeedsStatusUpdate(signer int, workerIndex uint32, statusUpdate *statepb.TaskStatusUpdate) bool {
	progress, found := s.Fleet().GetTaskProgress(statusUpdate.GetTaskId())
	if !found || progress.WorkerIndex != workerIndex || signer < 0 || signer >= certificate.ManagerCount {
		return false
	}
	if progress.Held {
		// The state ignores what a held task's worker says about its run, so no number of reports would settle that.
		statusUpdate = &statepb.TaskStatusUpdate{
			TaskId: statusUpdate.TaskId, Prepared: statusUpdate.Prepared, Exited: statusUpdate.Exited,
		}
	}
	stored := s.witnesses.getClaims(statusUpdate.GetTaskId())[signer]
	return stored.addStatusUpdate(statusUpdate).omitConfirmed(progress) != stored.omitConfirmed(progress)
}

// applyStatusUpdates adds the status updates of reports to the claims, and applies those that two managers now agree
// on. It groups them by task first, so that a status update that two reports of one block hold is never stored.
func (c witnessController) applyStatusUpdates(reports []Report, timeAdvanced bool) {
	grouped := groupedUpdatesPool.Get().(*groupedUpdates)
	defer groupedUpdatesPool.Put(grouped)
	grouped.groupByTask(reports)
	rowsBefore := c.witnesses.claims.Len()
	for taskIDs := range slices.Chunk(grouped.taskIDs, store.PrefetchBatchSize) {
		c.getStore().PrefetchTasks(taskIDs)
		for _, taskID := range taskIDs {
			stored := c.witnesses.getClaims(taskID)
			claims := stored
			for update := range grouped.listUpdates(taskID) {
				signer := reports[update.reportIndex].Signer
				claims[signer] = claims[signer].addStatusUpdate(reports[update.reportIndex].Body.StatusUpdates[update.index])
			}
			c.settleClaims(taskID, &stored, &claims)
		}
	}

	// The sweep drops claims about tasks that ended without a confirmed exit, and settles those about tasks that
	// have begun to stop since.
	sweepRows := 2 * max(c.witnesses.claims.Len()-rowsBefore, 0)
	if timeAdvanced {
		sweepRows += claimSweepRows
	}
	var taskIDs []uint64
	taskIDs, c.header.ClaimCursor = listKeysFrom(&c.witnesses.claims, c.header.ClaimCursor, sweepRows)
	for _, taskID := range taskIDs {
		stored := c.witnesses.getClaims(taskID)
		c.settleClaims(taskID, &stored, new(stored))
	}
}

// settleClaims applies what claims confirm, and stores the rest. Claims about an unknown task are dropped, so a
// manager holds at most one claim for each task.
func (c witnessController) settleClaims(taskID uint64, stored, claims *taskClaims) {
	progress, found := c.Fleet().GetTaskProgress(taskID)
	if !found {
		c.witnesses.claims.Delete(taskID)
		return
	}
	var preparedCount, startedCount, healthyCount, failingCount int
	for _, claim := range claims {
		if claim.prepared {
			preparedCount++
		}
		if claim.started {
			startedCount++
		}
		if claim.healthy {
			healthyCount++
		}
		if claim.failing {
			failingCount++
		}
	}
	confirmed := progress
	confirmed.Held = progress.Held && preparedCount < certificate.Witnesses
	confirmed.Started = progress.Started || startedCount >= certificate.Witnesses
	confirmed.Healthy = progress.Healthy || healthyCount >= certificate.Witnesses
	confirmed.Failing = progress.Failing || failingCount >= certificate.Witnesses
	if progress.IgnoresStart {
		// The claims stay stored, so that managers do not repeat them in every report.
		confirmed.Started, confirmed.Healthy, confirmed.Failing = progress.Started, progress.Healthy, progress.Failing
	}
	comparesStart := !confirmed.Started && !progress.IgnoresStart && !c.IsBelowLevel4()
	exit := confirmExit(claims, progress, comparesStart)
	if confirmed != progress || exit.exited {
		c.orchestrator.ApplyStatusUpdate(&statepb.TaskStatusUpdate{
			TaskId: taskID, Prepared: !confirmed.Held, Started: confirmed.Started, Healthy: confirmed.Healthy,
			Failing: confirmed.Failing, Exited: exit.exited, ExitCode: exit.exitCode, Message: exit.message, Completed: exit.completed,
		})
	}
	for index := range claims {
		claims[index] = claims[index].omitConfirmed(confirmed)
	}
	if exit.exited {
		*claims = taskClaims{}
	}
	if *claims != *stored {
		c.witnesses.setClaims(taskID, claims)
	}
}

// confirmExit returns the exit that claims establish, or the zero claim. No part of the outcome ever depends on one
// manager's claim. With comparesStart, two claims of a negative exit code must also agree on whether the task has started,
// because such an exit without a start withdraws the task's volume claims. The same holds for any exit of a job, which may
// then run again.
func confirmExit(claims *taskClaims, progress query.TaskProgress, comparesStart bool) claim {
	exitCount := 0
	for index, first := range claims {
		if !first.exited {
			continue
		}
		exitCount++
		for _, second := range claims[index+1:] {
			isStartDisputed := comparesStart && (first.exitCode < 0 || progress.IsJob) && second.started != first.started
			if second.exited && second.exitCode == first.exitCode && second.message == first.message && second.completed == first.completed && !isStartDisputed {
				return first
			}
		}
	}
	switch {
	case progress.Stopping && !progress.IsJob && exitCount >= certificate.Witnesses:
		// The outcome of a task that was told to stop decides nothing.
		return claim{exited: true}
	case exitCount >= certificate.Quorum:
		// Two of these managers are honest and disagree, so waiting might never end.
		return claim{exited: true, exitCode: disputedExitCode, message: disputedExitMessage}
	}
	return claim{}
}
