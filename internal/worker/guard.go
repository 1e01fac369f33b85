package worker

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// This file and package certificate are all that decides which tasks a worker runs. It does no I/O.

var (
	// errStaleUpdate is no sign of a fault: every manager pushes each assignment update, and an honest one may lag.
	errStaleUpdate = errors.New("the assignment update is not newer than the verified assignment")
	errEpochEnded  = errors.New("the checkpoint names a next manager set")
	errNoLease     = errors.New("fewer than three managers have confirmed the epoch within the lease duration")
	errNotRead     = errors.New("fewer than three managers have answered the read of the assignment")
	errSuperseded  = errors.New("fewer than three managers have confirmed the assignment within the lease duration")
)

// position assignment updates the checkpoints of one cluster. The height alone does not: a new epoch starts from the
// reconfiguration block, even if the old epoch committed descendants of it.
type position struct{ epoch, height uint64 }

func (p position) isBefore(other position) bool {
	return p.epoch < other.epoch || p.epoch == other.epoch && p.height < other.height
}

// unverifiedUpdate is an assignment update that has only been decoded.
type unverifiedUpdate struct {
	*workerpb.AssignmentUpdate
	assignment *workerpb.Assignment
	checkpoint certificate.Checkpoint
}

func decodeAssignmentUpdate(update *workerpb.AssignmentUpdate) (unverifiedUpdate, error) {
	if size := len(update.GetAssignment()); size > maxAssignmentBytes {
		return unverifiedUpdate{}, fmt.Errorf("assignment has %d bytes, limit %d", size, maxAssignmentBytes)
	}
	assignment := &workerpb.Assignment{}
	err := api.CheckFieldCount(update.GetAssignment(), assignment, maxAssignmentFields)
	if err == nil {
		err = assignment.UnmarshalVT(update.GetAssignment())
	}
	if err != nil {
		return unverifiedUpdate{}, fmt.Errorf("assignment: %w", err)
	}
	for _, task := range assignment.Tasks {
		if len(task.SpecHash) != len(certificate.Hash{}) {
			return unverifiedUpdate{}, fmt.Errorf("task %d has a spec hash of %d bytes", task.Id, len(task.SpecHash))
		}
	}
	checkpoint, err := certificate.DecodeCheckpoint(update.GetCertificate().GetCheckpoint())
	return unverifiedUpdate{AssignmentUpdate: update, assignment: assignment, checkpoint: checkpoint}, err
}

// guard holds the newest verified assignment, and releases it only under a lease that began with a read.
type guard struct {
	workerKey certificate.PublicKey
	managers  *certificate.Managers
	// mark is the position of the newest checkpoint verified for this worker's assignment. It survives restarts.
	mark position
	// assignment is the one at mark, or nil before the first assignment update since the start.
	assignment *workerpb.Assignment
	// verifiedCheckpoint is the last checkpoint whose signatures were verified.
	verifiedCheckpoint certificate.Checkpoint
	verifiedCount      uint64

	// confirmedAt and readAt hold, by manager index, when the newest answered heartbeat and read were SENT.
	confirmedAt, readAt [certificate.ManagerCount]time.Time
	// confirmedCounters holds the change counter in each newest answer, and currentAt when the newest heartbeat was sent
	// whose answer named no assignment newer than this one.
	confirmedCounters [certificate.ManagerCount]uint64
	currentAt         [certificate.ManagerCount]time.Time
	// hasRead is set when a read completes, and cleared when the lease lapses.
	hasRead    bool
	epochEnded bool
}

// setManagers enters the epoch of managers, in which the worker has no lease yet.
func (g *guard) setManagers(managers *certificate.Managers) {
	*g = guard{
		workerKey: g.workerKey, managers: managers, mark: g.mark, assignment: g.assignment, verifiedCount: g.verifiedCount,
	}
}

// authorizeAction returns the assignment that the worker may act on at now. Every call of the driver depends on it.
// Managers renew a lease while a newer assignment update waits for their link, so the lease alone does not bound an
// assignment update's age.
func (g *guard) authorizeAction(now time.Time) (*workerpb.Assignment, error) {
	if err := g.checkLease(now); err != nil {
		return nil, err
	}
	if !hasRecentQuorum(g.currentAt, now) {
		return nil, errSuperseded
	}
	return g.assignment, nil
}

// checkLease fails unless the worker holds a lease that began with a read.
func (g *guard) checkLease(now time.Time) error {
	switch {
	case !hasRecentQuorum(g.confirmedAt, now):
		return errNoLease
	case !g.hasRead:
		return errNotRead
	}
	return nil
}

// acceptAssignmentUpdate is the only writer of g.assignment. The cheap checks come first, so that only the first copy
// of a pushed assignment update costs signature checks. The answer to a read is verified, and raises the mark, even if
// it changes nothing.
func (g *guard) acceptAssignmentUpdate(update *unverifiedUpdate, isReadResponse bool) error {
	checkpoint, assignment := &update.checkpoint, update.assignment
	updatePosition := position{checkpoint.Epoch, checkpoint.Height}
	isOlder := updatePosition.isBefore(g.mark)
	isChange := g.assignment == nil || assignment.ChangeCounter > g.assignment.ChangeCounter
	if checkpoint.Epoch < g.managers.Epoch() || !isReadResponse && (isOlder || !isChange) {
		return errStaleUpdate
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

// updateFreshness counts each answer that names no newer assignment as a confirmation of this one.
func (g *guard) updateFreshness() {
	for index, counter := range g.confirmedCounters {
		if counter <= g.assignment.GetChangeCounter() {
			g.currentAt[index] = g.confirmedAt[index]
		}
	}
}

// recordHeartbeatReply records the reply of manager index to a heartbeat sent at sentAt.
func (g *guard) recordHeartbeatReply(index int, reply *workerpb.HeartbeatReply, sentAt, now time.Time) {
	if !hasRecentQuorum(g.confirmedAt, now) {
		g.hasRead = false
	}
	if reply.Epoch == g.managers.Epoch() && sentAt.After(g.confirmedAt[index]) {
		g.confirmedAt[index], g.confirmedCounters[index] = sentAt, reply.ChangeCounter
		g.updateFreshness()
	}
}

// acceptRead records the answer of manager index to a read sent at sentAt. One of any three managers is an honest
// signer of every committed block, so after three answers the mark is at or past all that committed before they were
// sent.
func (g *guard) acceptRead(index int, update *unverifiedUpdate, sentAt, now time.Time) error {
	if err := g.acceptAssignmentUpdate(update, true); err != nil {
		return err
	}
	if g.epochEnded {
		return errEpochEnded
	}
	if sentAt.After(g.readAt[index]) {
		g.readAt[index] = sentAt
	}
	g.hasRead = g.hasRead || g.assignment != nil && hasRecentQuorum(g.readAt, now)
	return nil
}

// needsRead reports whether the worker lacks authority and a read from manager index would help to gain it.
func (g *guard) needsRead(index int, now time.Time) bool {
	err := g.checkLease(now)
	return err != nil && (g.assignment == nil || getAge(g.readAt[index], now) >= streampb.LeaseDuration/2)
}

func hasRecentQuorum(sentAt [certificate.ManagerCount]time.Time, now time.Time) bool {
	recentCount := 0
	for _, instant := range sentAt {
		if getAge(instant, now) < streampb.LeaseDuration {
			recentCount++
		}
	}
	return recentCount >= certificate.Quorum
}

// getAge returns the larger of the elapsed monotonic and wall-clock times. The monotonic clock stands still while the
// machine is suspended. A step of the wall clock can only end a lease early.
func getAge(instant, now time.Time) time.Duration {
	return max(now.Sub(instant), now.Round(0).Sub(instant.Round(0)))
}
