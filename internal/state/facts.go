package state

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/fleet"
)

// The outcome of a task whose worker told the managers different things.
const (
	disputedExitCode    = -1
	disputedExitMessage = "the worker reported different outcomes to different managers"
)

// claim is one manager's unconfirmed knowledge about a task. The zero value is no claim.
type claim struct {
	prepared, started, healthy, exited bool
	exitCode                           int32
	message                            string
}

// taskClaims is indexed by manager.
type taskClaims [certificate.ManagerCount]claim

// addFact returns c extended by fact. Flags stay set and the first outcome stands, so a manager can make the state
// rewrite a task's claims at most four times.
func (c claim) addFact(fact *api.TaskFact) claim {
	c.started, c.healthy = c.started || fact.GetStarted(), c.healthy || fact.GetHealthy()
	c.prepared = c.prepared || fact.GetPrepared()
	if fact.GetExited() && !c.exited {
		c.exited, c.exitCode, c.message = true, fact.ExitCode, truncateText(fact.Message, api.MaxFactMessageBytes)
	}
	return c
}

// omitConfirmed returns c without what the state already knows.
func (c claim) omitConfirmed(progress fleet.TaskProgress) claim {
	c.started, c.healthy = c.started && !progress.Started, c.healthy && !progress.Healthy
	c.prepared = c.prepared && progress.Held
	return c
}

func (w *witnessStore) getClaims(taskID uint64) (claims taskClaims) {
	stored, _ := w.claims.Get(taskID)
	for index, fact := range stored.GetFacts() {
		if fact != noClaim {
			claims[index] = claim{}.addFact(fact)
		}
	}
	return claims
}

func (w *witnessStore) setClaims(taskID uint64, claims taskClaims) {
	if claims == (taskClaims{}) {
		w.claims.Delete(taskID)
	} else if claims != w.getClaims(taskID) {
		stored := commonClaims[claims]
		if stored == nil {
			stored = encodeClaims(claims)
		}
		w.claims.Set(taskID, stored)
	}
}

// commonClaims holds the rows that nearly all tasks have between the first and the second report of a fact.
var commonClaims = func() map[taskClaims]*api.TaskClaims {
	rows := map[taskClaims]*api.TaskClaims{}
	for index := range certificate.ManagerCount {
		for _, first := range []claim{{started: true}, {started: true, healthy: true}, {healthy: true}, {exited: true}} {
			var claims taskClaims
			claims[index] = first
			rows[claims] = encodeClaims(claims)
		}
	}
	return rows
}()

func encodeClaims(claims taskClaims) *api.TaskClaims {
	stored := &api.TaskClaims{Facts: make([]*api.TaskFact, len(claims))}
	for index, claim := range claims {
		stored.Facts[index] = noClaim
		if claim.prepared || claim.started || claim.healthy || claim.exited {
			stored.Facts[index] = &api.TaskFact{
				Prepared: claim.prepared, Started: claim.started, Healthy: claim.healthy,
				Exited: claim.exited, ExitCode: claim.exitCode, Message: claim.message,
			}
		}
	}
	return stored
}

var noClaim = &api.TaskFact{}

// NeedsFact reports whether manager signer should put fact, which it has from worker workerIndex, into its next
// report: the task is that worker's, and the state has neither confirmed the fact nor stored the manager's claim.
func (s *State) NeedsFact(signer int, workerIndex uint32, fact *api.TaskFact) bool {
	progress, found := s.fleet.GetTaskProgress(fact.GetTaskId())
	if !found || progress.WorkerIndex != workerIndex || signer < 0 || signer >= certificate.ManagerCount {
		return false
	}
	stored := s.witnesses.getClaims(fact.GetTaskId())[signer]
	return stored.addFact(fact).omitConfirmed(progress) != stored.omitConfirmed(progress)
}

// applyFacts adds the facts of reports to the claims, and applies those that two managers now agree on. It groups
// them by task first, so that a fact that two reports of one block hold is never stored.
func (s *State) applyFacts(reports []Report, timeAdvanced bool) {
	type signedFact struct {
		taskID uint64
		// position keeps the order of the block among the facts of one task.
		position, signer int32
		fact             *api.TaskFact
	}
	factCount := 0
	for _, report := range reports {
		factCount += len(report.Body.Facts)
	}
	facts := make([]signedFact, 0, factCount)
	for _, report := range reports {
		for _, fact := range report.Body.Facts {
			facts = append(facts, signedFact{fact.GetTaskId(), int32(len(facts)), int32(report.Signer), fact})
		}
	}
	// The position makes this a total order.
	slices.SortFunc(facts, func(left, right signedFact) int {
		if left.taskID == right.taskID {
			return int(left.position - right.position)
		}
		return cmp.Compare(left.taskID, right.taskID)
	})

	rowsBefore := s.witnesses.claims.Len()
	for len(facts) > 0 {
		taskID := facts[0].taskID
		claims := s.witnesses.getClaims(taskID)
		for ; len(facts) > 0 && facts[0].taskID == taskID; facts = facts[1:] {
			claims[facts[0].signer] = claims[facts[0].signer].addFact(facts[0].fact)
		}
		s.settleClaims(taskID, claims)
	}

	// The sweep drops claims about tasks that ended without a confirmed exit, and settles those about tasks that
	// have begun to stop since.
	sweepRows := 2 * max(s.witnesses.claims.Len()-rowsBefore, 0)
	if timeAdvanced {
		sweepRows += claimSweepRows
	}
	var taskIDs []uint64
	taskIDs, s.header.ClaimCursor = listKeysFrom(&s.witnesses.claims, s.header.ClaimCursor, sweepRows)
	for _, taskID := range taskIDs {
		s.settleClaims(taskID, s.witnesses.getClaims(taskID))
	}
}

// settleClaims applies what claims confirm, and stores the rest. Claims about an unknown task are dropped, so a
// manager holds at most one claim for each task.
func (s *State) settleClaims(taskID uint64, claims taskClaims) {
	progress, found := s.fleet.GetTaskProgress(taskID)
	if !found {
		s.witnesses.claims.Delete(taskID)
		return
	}
	var preparedCount, startedCount, healthyCount int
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
	}
	confirmed := progress
	confirmed.Held = progress.Held && preparedCount < certificate.Witnesses
	confirmed.Started = progress.Started || startedCount >= certificate.Witnesses
	confirmed.Healthy = progress.Healthy || healthyCount >= certificate.Witnesses
	exit := confirmExit(&claims, progress.Stopping)
	if confirmed != progress || exit.exited {
		s.fleet.ApplyFact(&api.TaskFact{
			TaskId: taskID, Prepared: !confirmed.Held, Started: confirmed.Started, Healthy: confirmed.Healthy,
			Exited: exit.exited, ExitCode: exit.exitCode, Message: exit.message,
		})
	}
	for index := range claims {
		claims[index] = claims[index].omitConfirmed(confirmed)
	}
	if exit.exited {
		claims = taskClaims{}
	}
	s.witnesses.setClaims(taskID, claims)
}

// confirmExit returns the exit that claims establish, or the zero claim. No part of the outcome ever rests on one
// manager's word.
func confirmExit(claims *taskClaims, isStopping bool) claim {
	exitCount := 0
	for index, first := range claims {
		if !first.exited {
			continue
		}
		exitCount++
		for _, second := range claims[index+1:] {
			if second.exited && second.exitCode == first.exitCode && second.message == first.message {
				return first
			}
		}
	}
	switch {
	case isStopping && exitCount >= certificate.Witnesses:
		// The outcome of a task that was told to stop decides nothing.
		return claim{exited: true}
	case exitCount >= certificate.Quorum:
		// Two of these managers are honest and disagree, so waiting might never end.
		return claim{exited: true, exitCode: disputedExitCode, message: disputedExitMessage}
	}
	return claim{}
}
