package guard

import (
	"errors"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Refusal is a manager's response to an agent whose key another agent uses.
type Refusal struct {
	// Update is unverified.
	Update *workerpb.AssignmentUpdate
	// RequestedAt is when the refused request was sent.
	RequestedAt time.Time
}

// AuthorizeFinalStops returns the assignment whose omitted tasks a displaced agent may stop. refusals is indexed by
// manager. Three recent ones with valid assignment updates confirm the epoch as a lease does, but authorize no start.
func (g *Guard) AuthorizeFinalStops(refusals [certificate.ManagerCount]Refusal, now time.Time) (*workerpb.Assignment, error) {
	var confirmedAt [certificate.ManagerCount]time.Time
	for index, refusal := range refusals {
		if update, err := DecodeAssignmentUpdate(refusal.Update); err == nil && g.AcceptAssignmentUpdate(&update, true) == nil {
			confirmedAt[index] = refusal.RequestedAt
		}
	}
	if g.assignment == nil || g.epochEnded || !hasRecentQuorum(confirmedAt, now) {
		return nil, errors.New("fewer than three managers have sent a current assignment with their refusal")
	}
	return g.assignment, nil
}
