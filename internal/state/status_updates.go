package state

import (
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The outcome of a task whose worker told the managers different things.
const (
	disputedExitCode    = -1
	disputedExitMessage = "the worker reported different outcomes to different managers"
)

// NeedsStatusUpdate reports whether manager signer should put statusUpdate, which it has from worker workerIndex, into
// its next report: the task is that worker's, and the state has neither confirmed the status update nor stored the
// manager's claim.
func (s *State) NeedsStatusUpdate(signer int, workerIndex uint32, statusUpdate *statepb.TaskStatusUpdate) bool {
	progress, found := s.Fleet().GetTaskProgress(statusUpdate.GetTaskId())
	if !found || progress.WorkerIndex != workerIndex || signer < 0 || signer >= certificate.ManagerCount {
		return false
	}
	addedFlags := parseClaim(statusUpdate).flags &^ getConfirmedFlags(progress)
	if progress.Held {
		// The state ignores what a held task's worker says about its run, so no number of reports would settle that.
		addedFlags &= claimPrepared | claimExited
	}
	if addedFlags == 0 {
		return false
	}
	stored := s.witnesses.getClaims(statusUpdate.GetTaskId())
	return addedFlags&^stored[signer].flags != 0
}

// applyStatusUpdates adds the status updates of reports to the claims, and applies those that two managers now agree
// on. It groups them by task first, so that a status update that two reports of one block hold is never stored.
func (c witnessController) applyStatusUpdates(reports []Report, timeAdvanced bool) {
	grouped := groupedUpdatesPool.Get().(*groupedUpdates)
	defer groupedUpdatesPool.Put(grouped)
	grouped.groupByTask(reports)
	rowsBefore := c.witnesses.claims.Len()
	for index, taskID := range grouped.taskIDs {
		if index%store.PrefetchBatchSize == 0 {
			c.getStore().PrefetchStatusUpdates(grouped.taskIDs[index:min(index+store.PrefetchBatchSize, len(grouped.taskIDs))])
		}
		c.settleClaims(taskID, &grouped.claims[index])
	}

	// The sweep drops claims about tasks that ended without a confirmed exit, and settles those about tasks that
	// have begun to stop since.
	sweepRows := 2 * max(c.witnesses.claims.Len()-rowsBefore, 0)
	if timeAdvanced {
		sweepRows += claimSweepRows
	}
	var taskIDs []uint64
	taskIDs, c.header.ClaimCursor = listKeysFrom(&c.witnesses.claims, c.header.ClaimCursor, sweepRows)
	for batch := range slices.Chunk(taskIDs, store.PrefetchBatchSize) {
		c.getStore().PrefetchTaskRecords(batch)
		for _, taskID := range batch {
			c.settleClaims(taskID, &taskClaims{})
		}
	}
}

// settleClaims applies what the stored and the added claims about a task confirm, and stores the rest. Claims about an
// unknown task are dropped, so a manager holds at most one claim for each task.
func (c witnessController) settleClaims(taskID uint64, added *taskClaims) {
	progress, found := c.Fleet().GetTaskProgress(taskID)
	if !found {
		c.witnesses.claims.Delete(taskID)
		return
	}
	stored := c.witnesses.getClaims(taskID)
	claims := stored
	for index := range claims {
		claims[index] = claims[index].merge(added[index])
	}
	witnessed := claims.getWitnessedFlags()
	if progress.IgnoresStart {
		// The claims stay stored, so that managers do not repeat them in every report.
		witnessed &^= claimStarted | claimHealthy | claimFailing
	}
	previousFlags := getConfirmedFlags(progress)
	confirmed := claim{flags: previousFlags | witnessed&^claimExited}
	if witnessed&claimExited != 0 {
		comparesStart := !confirmed.has(claimStarted) && !progress.IgnoresStart && !c.IsBelowLevel4()
		confirmed = confirmed.merge(confirmExit(&claims, progress.Stopping, c.Fleet().IsJobTask(taskID), comparesStart))
	}
	if confirmed.flags != previousFlags {
		statusUpdate := statepb.TaskStatusUpdate{TaskId: taskID}
		confirmed.fillStatusUpdate(&statusUpdate)
		c.orchestrator.ApplyStatusUpdate(&statusUpdate)
	}
	for index := range claims {
		claims[index].flags &^= confirmed.flags
	}
	if confirmed.has(claimExited) {
		claims = taskClaims{}
	}
	if claims != stored {
		c.witnesses.setClaims(taskID, &claims)
	}
}

// confirmExit returns the exit that claims establish, or the zero claim. No part of the outcome ever depends on one
// manager's claim. With comparesStart, two claims of a negative exit code must also agree on whether the task has started,
// because such an exit without a start withdraws the task's volume claims. The same holds for any exit of a job, which may
// then run again.
func confirmExit(claims *taskClaims, isStopping, isJob, comparesStart bool) claim {
	exitCount := 0
	for index, first := range claims {
		if !first.has(claimExited) {
			continue
		}
		exitCount++
		for _, second := range claims[index+1:] {
			isStartDisputed := comparesStart && (first.getOutcome().exitCode < 0 || isJob) && second.has(claimStarted) != first.has(claimStarted)
			if second.has(claimExited) && second.getOutcome() == first.getOutcome() && !isStartDisputed {
				return claim{flags: claimExited, outcome: first.outcome}
			}
		}
	}
	switch {
	case isStopping && !isJob && exitCount >= certificate.Witnesses:
		// The outcome of a task that was told to stop decides nothing.
		return claim{flags: claimExited}
	case exitCount >= certificate.Quorum:
		// Two of these managers are honest and disagree, so waiting might never end.
		return claim{flags: claimExited, outcome: &exitOutcome{exitCode: disputedExitCode, message: disputedExitMessage}}
	}
	return claim{}
}
