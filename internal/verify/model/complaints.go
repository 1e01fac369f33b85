package model

import "fmt"

// complaintView is the one view of the model of complaints.
const complaintView = 1

// ComplaintConfig selects an instance of the model of complaints, which decides when managers close one view.
type ComplaintConfig struct {
	Variant Variant
	// Faulty is the index of the Byzantine manager.
	Faulty int
}

type complaintState struct {
	hasTimedOut bool
	closed      set
	// offered holds, for each manager, the signers of the complaints that it keeps resending.
	offered, journaled [managerCount]set
}

// Check visits every reachable state, until one violates any of properties. By default it checks all properties.
func (c ComplaintConfig) Check(properties ...Property) (stateCount int, violation *Violation) {
	return exploreStates[complaintState](c, properties)
}

func (c ComplaintConfig) forEachStep(s complaintState, visit func(step, complaintState)) {
	c.forEachClosingVote(s, newSet(c.Faulty), visit)
	for signer := range managerCount {
		if signer == c.Faulty {
			continue
		}
		next := s
		next.hasTimedOut = true
		next.offered[signer] |= newSet(signer)
		if c.Variant == CloseOnOwnTimeout {
			next.closed |= newSet(signer)
		}
		visit(step{signer, "complains about view %d", complaintView}, next)
		next = s
		next.offered[signer] = s.journaled[signer]
		visit(step{signer, "restarts in view %d", complaintView}, next)
	}
}

func (c ComplaintConfig) forEachClosingVote(s complaintState, complaints set, visit func(step, complaintState)) {
	for _, offered := range s.offered {
		complaints |= offered
	}
	for received := complaints; received != 0; received = (received - 1) & complaints {
		if received.countMembers() < 2 && !received.contains(getLeader(complaintView)) && c.Variant != CloseOnOneComplaint {
			continue
		}
		for signer := range managerCount {
			if signer == c.Faulty || s.closed.contains(signer) {
				continue
			}
			next := s
			next.closed |= newSet(signer)
			if c.Variant != ComplaintsNotForwarded {
				next.offered[signer] |= received
				if c.Variant != ComplaintsNotJournaled {
					next.journaled[signer] = received
				}
			}
			visit(step{signer, "closes the view on the complaints of the managers in bit mask %04b", int(received)}, next)
		}
	}
}

func (c ComplaintConfig) listViolations(s complaintState) (violated []Property) {
	if s.closed != 0 && !s.hasTimedOut && getLeader(complaintView) != c.Faulty {
		violated = append(violated, NoForcedViewChange)
	}
	hasStep := false
	c.forEachClosingVote(s, 0, func(step, complaintState) { hasStep = true })
	if !hasStep && s.closed != 0 && s.closed.countMembers() < managerCount-1 {
		violated = append(violated, JointViewChange)
	}
	return violated
}

func (ComplaintConfig) describeState(s complaintState) string {
	return fmt.Sprintf("the managers in bit mask %04b have closed the view", s.closed)
}
