// Package guard decides which tasks a worker may run. It does no I/O and reads no clock, and package certificate
// does its cryptography.
//
// The guard keeps the newest assignment whose Merkle path leads to a checkpoint that three managers have signed. It
// authorizes an action on that assignment only while all of these hold:
//
//   - Three managers have confirmed the epoch within the lease duration.
//   - Since that lease began, three managers have responded to a read of the assignment.
//   - Three managers have recently named no newer assignment.
//
// There are two other rules. By that of refusal.go, an agent that another has displaced stops tasks. By that of offline_restart.go,
// an agent without a lease restarts the tasks whose assignment asks for it.
package guard

import (
	"bytes"
	"errors"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

var (
	// ErrStaleUpdate is no sign of a fault: every manager pushes each assignment update, and an honest one may lag.
	ErrStaleUpdate = errors.New("the assignment update is not newer than the verified assignment")
	// ErrEpochEnded says that the stream must be reopened, because its greeting then brings the next manager set.
	ErrEpochEnded = errors.New("the checkpoint names a next manager set")
	// ErrNoLease says that the worker keeps its running tasks, and starts and stops none.
	ErrNoLease = errors.New("fewer than three managers have confirmed the epoch within the lease duration")

	errNotRead    = errors.New("fewer than three managers have responded to the read of the assignment")
	errSuperseded = errors.New("fewer than three managers have confirmed the assignment within the lease duration")
)

// Position orders the checkpoints of one cluster. The height alone does not: a new epoch starts from the
// reconfiguration block, even if the old epoch committed descendants of it.
type Position struct{ Epoch, Height uint64 }

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool {
	return p.Epoch < other.Epoch || p.Epoch == other.Epoch && p.Height < other.Height
}

// Guard holds the newest verified assignment, and releases it only under a lease that began with a read.
type Guard struct {
	workerKey certificate.PublicKey
	managers  *certificate.Managers
	// mark is the position of the newest checkpoint verified for this worker's assignment. It survives restarts.
	mark Position
	// assignment is the one at mark, or nil before the first assignment update since the start.
	assignment *workerpb.Assignment
	// verifiedCheckpoint is the last checkpoint whose signatures were verified.
	verifiedCheckpoint certificate.Checkpoint
	verifiedCount      uint64

	// confirmedAt and readAt hold, by manager index, when the newest confirmed heartbeat and read were SENT.
	confirmedAt, readAt [certificate.ManagerCount]time.Time
	// confirmedCounters holds the change counter in each newest response, and currentAt when the newest heartbeat was
	// sent whose response named no assignment newer than this one.
	confirmedCounters [certificate.ManagerCount]uint64
	currentAt         [certificate.ManagerCount]time.Time
	// hasRead is set when a read completes, and cleared when the lease lapses.
	hasRead    bool
	epochEnded bool
	// hasHeldLease is set with hasRead, and stays set until the next epoch.
	hasHeldLease bool
	// refusedAt holds the newest argument of RecordRefusal for each manager.
	refusedAt [certificate.ManagerCount]time.Time
}

// New returns a Guard without an assignment or a lease, for the worker with workerKey in the epoch of managers.
func New(workerKey certificate.PublicKey, managers *certificate.Managers) *Guard {
	return &Guard{workerKey: workerKey, managers: managers}
}

// RestoreMark sets the mark that an earlier process has stored. It must precede the first assignment update.
func (g *Guard) RestoreMark(mark Position) { g.mark = mark }

// SetManagers enters the epoch of managers, in which the worker has no lease yet.
func (g *Guard) SetManagers(managers *certificate.Managers) {
	*g = Guard{
		workerKey: g.workerKey, managers: managers, mark: g.mark, assignment: g.assignment, verifiedCount: g.verifiedCount,
	}
}

// AuthorizeAction returns the assignment that the worker may act on at now. Every call of a running agent to the
// driver depends on it.
// Managers renew a lease while a newer assignment update waits for their link, so the lease alone does not bound an
// assignment update's age.
func (g *Guard) AuthorizeAction(now time.Time) (*workerpb.Assignment, error) {
	if err := g.CheckLease(now); err != nil {
		return nil, err
	}
	if !hasRecentQuorum(g.currentAt, now) {
		return nil, errSuperseded
	}
	return g.assignment, nil
}

// CheckLease fails unless the worker holds a lease that began with a read.
func (g *Guard) CheckLease(now time.Time) error {
	switch {
	case !hasRecentQuorum(g.confirmedAt, now):
		return ErrNoLease
	case !g.hasRead:
		return errNotRead
	}
	return nil
}

// AcceptAssignmentUpdate is the only writer of g.assignment. The cheap checks come first, so that only the first copy
// of a pushed assignment update costs signature checks. The response to a read is verified, and raises the mark, even if
// it changes nothing.
func (g *Guard) AcceptAssignmentUpdate(update *UnverifiedUpdate, isReadResponse bool) error {
	checkpoint, assignment := &update.checkpoint, update.assignment
	updatePosition := Position{checkpoint.Epoch, checkpoint.Height}
	isOlder := updatePosition.IsBefore(g.mark)
	isChange := g.assignment == nil || assignment.ChangeCounter > g.assignment.ChangeCounter
	if checkpoint.Epoch < g.managers.Epoch() || !isReadResponse && (isOlder || !isChange) {
		return ErrStaleUpdate
	}
	if !bytes.Equal(assignment.WorkerKey, g.workerKey[:]) {
		return errors.New("the assignment is another worker's")
	}
	if err := certificate.VerifyMerkleProof(checkpoint.AssignmentsRoot, update.Assignment, update.Path); err != nil {
		return err
	}
	if *checkpoint != g.verifiedCheckpoint {
		g.verifiedCount++
		if _, err := g.managers.VerifyCommit(update.Certificate); err != nil {
			return err
		}
		g.verifiedCheckpoint = *checkpoint
	}
	g.epochEnded = g.epochEnded || checkpoint.EndsEpoch()
	if !isOlder {
		g.mark, g.assignment = updatePosition, assignment
		g.updateFreshness()
	}
	return nil
}

// updateFreshness counts each response that names no newer assignment as a confirmation of this one.
func (g *Guard) updateFreshness() {
	for index, counter := range g.confirmedCounters {
		if counter <= g.assignment.GetChangeCounter() {
			g.currentAt[index] = g.confirmedAt[index]
		}
	}
}

// RecordHeartbeatReply records the reply of manager index to a heartbeat sent at sentAt.
func (g *Guard) RecordHeartbeatReply(index int, reply *workerpb.HeartbeatReply, sentAt, now time.Time) {
	if !hasRecentQuorum(g.confirmedAt, now) {
		g.hasRead = false
	}
	if reply.Epoch == g.managers.Epoch() && sentAt.After(g.confirmedAt[index]) {
		g.confirmedAt[index], g.confirmedCounters[index] = sentAt, reply.ChangeCounter
		g.updateFreshness()
	}
}

// AcceptRead records the response of manager index to a read sent at sentAt. One of any three managers is an honest
// signer of every committed block, so after three responses the mark is at or past all that committed before they were
// sent.
func (g *Guard) AcceptRead(index int, update *UnverifiedUpdate, sentAt, now time.Time) error {
	if err := g.AcceptAssignmentUpdate(update, true); err != nil {
		return err
	}
	if g.epochEnded {
		return ErrEpochEnded
	}
	if sentAt.After(g.readAt[index]) {
		g.readAt[index] = sentAt
	}
	g.hasRead = g.hasRead || g.assignment != nil && hasRecentQuorum(g.readAt, now)
	g.hasHeldLease = g.hasHeldLease || g.CheckLease(now) == nil
	return nil
}

func hasRecentQuorum(sentAt [certificate.ManagerCount]time.Time, now time.Time) bool {
	recentCount := 0
	for _, instant := range sentAt {
		if GetAge(instant, now) < streampb.LeaseDuration {
			recentCount++
		}
	}
	return recentCount >= certificate.Quorum
}

// GetAge returns the larger of the elapsed monotonic and wall-clock times. The monotonic clock stands still while the
// machine is suspended. A step of the wall clock can only end a lease early.
func GetAge(instant, now time.Time) time.Duration {
	return max(now.Sub(instant), now.Round(0).Sub(instant.Round(0)))
}
