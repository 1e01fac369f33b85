package guard

import (
	"errors"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A worker without a lease accepts no new order. It may only continue one that asks for offline restarts, and that it has
// verified under a lease. Every input of this file can prevent such a restart, and none can cause one.

// RecordRefusal records that manager index has refused this agent at now, as a duplicate or as unknown.
func (g *Guard) RecordRefusal(index int, now time.Time) { g.refusedAt[index] = now }

// IsConfirmedSince reports whether three managers have confirmed the epoch in response to heartbeats sent after instant.
func (g *Guard) IsConfirmedSince(instant time.Time) bool {
	confirmedCount := 0
	for _, confirmedAt := range g.confirmedAt {
		if confirmedAt.After(instant) {
			confirmedCount++
		}
	}
	return confirmedCount >= certificate.Quorum
}

// AuthorizeOfflineRestart returns nil if the worker may run ordered again at now. The caller has got ordered from AuthorizeAction,
// and has seen the task start and exit.
func (g *Guard) AuthorizeOfflineRestart(ordered *workerpb.AssignedTask, now time.Time) error {
	refusalCount := 0
	for _, refusedAt := range g.refusedAt {
		if !refusedAt.IsZero() && !g.IsConfirmedSince(refusedAt) {
			refusalCount++
		}
	}
	switch {
	case g.CheckLease(now) == nil:
		return errors.New("the worker has a lease, so the managers decide on restarts")
	case !g.hasHeldLease || g.epochEnded:
		return errors.New("the worker has not held a lease of the newest manager set")
	case refusalCount >= certificate.Witnesses:
		return errors.New("two managers have refused this agent since its last lease")
	case g.assignment.GetRestoreId() != 0:
		return errors.New("a restore of the cluster is unfinished")
	case ordered.GetOfflineRestart() == nil || !slices.ContainsFunc(g.assignment.GetTasks(), ordered.EqualVT):
		return errors.New("the newest certified assignment does not ask for this restart")
	}
	return nil
}
