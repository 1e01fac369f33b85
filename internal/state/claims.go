package state

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// claimFlags is a set of the flags of a statepb.TaskStatusUpdate.
type claimFlags uint8

const (
	claimPrepared claimFlags = 1 << iota
	claimStarted
	claimHealthy
	claimFailing
	claimExited
	claimFlagsEnd
)

func selectFlag(flag claimFlags, isSet bool) claimFlags {
	return flag * claimFlags(store.CountIf(isSet))
}

// claim is one manager's unconfirmed knowledge about a task. The zero value is no claim.
type claim struct {
	// outcome is immutable. It is nil unless the task has exited with a code, a message or a completion.
	outcome *exitOutcome
	flags   claimFlags
}

type exitOutcome struct {
	exitCode  int32
	completed bool
	message   string
}

// taskClaims is indexed by manager.
type taskClaims [certificate.ManagerCount]claim

func parseClaim(statusUpdate *statepb.TaskStatusUpdate) claim {
	if statusUpdate == nil {
		return claim{}
	}
	flags := selectFlag(claimPrepared, statusUpdate.Prepared) | selectFlag(claimStarted, statusUpdate.Started) |
		selectFlag(claimHealthy, statusUpdate.Healthy) | selectFlag(claimFailing, statusUpdate.Failing) |
		selectFlag(claimExited, statusUpdate.Exited)
	if !statusUpdate.Exited || (statusUpdate.ExitCode == 0 && statusUpdate.Message == "" && !statusUpdate.Completed) {
		return claim{flags: flags}
	}
	message := truncateText(statusUpdate.Message, statepb.MaxStatusUpdateMessageBytes)
	return claim{flags: flags, outcome: &exitOutcome{statusUpdate.ExitCode, statusUpdate.Completed, message}}
}

func (c claim) has(flag claimFlags) bool { return c.flags&flag != 0 }

func (c claim) getOutcome() exitOutcome {
	if c.outcome == nil {
		return exitOutcome{}
	}
	return *c.outcome
}

// merge returns c extended by later. Flags stay set and the first outcome is kept, so a manager can make the state
// rewrite a task's claims at most five times.
func (c claim) merge(later claim) claim {
	if !c.has(claimExited) {
		c.outcome = later.outcome
	}
	c.flags |= later.flags
	return c
}

// getConfirmedFlags returns the flags whose claims add nothing to progress.
func getConfirmedFlags(progress query.TaskProgress) claimFlags {
	return selectFlag(claimPrepared, !progress.Held) | selectFlag(claimStarted, progress.Started) |
		selectFlag(claimHealthy, progress.Healthy) | selectFlag(claimFailing, progress.Failing)
}

// getWitnessedFlags returns the flags that certificate.Witnesses managers claim.
func (claims *taskClaims) getWitnessedFlags() claimFlags {
	// claimedBy[count] holds the flags that more than count managers claim.
	var claimedBy [certificate.Witnesses]claimFlags
	for _, claim := range claims {
		for count := len(claimedBy) - 1; count > 0; count-- {
			claimedBy[count] |= claimedBy[count-1] & claim.flags
		}
		claimedBy[0] |= claim.flags
	}
	return claimedBy[len(claimedBy)-1]
}

// fillStatusUpdate sets the fields of statusUpdate other than the task's ID.
func (c claim) fillStatusUpdate(statusUpdate *statepb.TaskStatusUpdate) {
	statusUpdate.Prepared, statusUpdate.Started, statusUpdate.Healthy = c.has(claimPrepared), c.has(claimStarted), c.has(claimHealthy)
	statusUpdate.Failing, statusUpdate.Exited = c.has(claimFailing), c.has(claimExited)
	outcome := c.getOutcome()
	statusUpdate.ExitCode, statusUpdate.Completed, statusUpdate.Message = outcome.exitCode, outcome.completed, outcome.message
}

func (w *witnessStore) getClaims(taskID uint64) (claims taskClaims) {
	stored, _ := w.claims.Get(taskID)
	for index, statusUpdate := range stored.GetStatusUpdates() {
		if statusUpdate != noClaim {
			claims[index] = parseClaim(statusUpdate)
		}
	}
	return claims
}

func (w *witnessStore) setClaims(taskID uint64, claims *taskClaims) {
	claimCount, lastIndex := 0, 0
	for index, claim := range claims {
		if claim.flags != 0 {
			claimCount, lastIndex = claimCount+1, index
		}
	}
	switch last := claims[lastIndex]; {
	case claimCount == 0:
		w.claims.Take(taskID)
	case claimCount == 1 && last.outcome == nil:
		w.claims.Set(taskID, singleClaimRows[lastIndex][last.flags])
	default:
		w.claims.Set(taskID, encodeClaims(claims))
	}
}

// singleClaimRows holds, by manager and flags, the rows that nearly all tasks have between the first and the second
// report of a status update.
var singleClaimRows = func() (rows [certificate.ManagerCount][claimFlagsEnd]*statepb.TaskClaims) {
	for index := range rows {
		for flags := range claimFlagsEnd {
			var claims taskClaims
			claims[index].flags = flags
			rows[index][flags] = encodeClaims(&claims)
		}
	}
	return rows
}()

func encodeClaims(claims *taskClaims) *statepb.TaskClaims {
	stored := &statepb.TaskClaims{StatusUpdates: make([]*statepb.TaskStatusUpdate, len(claims))}
	for index, claim := range claims {
		stored.StatusUpdates[index] = noClaim
		if claim.flags != 0 {
			stored.StatusUpdates[index] = &statepb.TaskStatusUpdate{}
			claim.fillStatusUpdate(stored.StatusUpdates[index])
		}
	}
	return stored
}

var noClaim = &statepb.TaskStatusUpdate{}
