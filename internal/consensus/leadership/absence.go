package leadership

import (
	"math/bits"
	"time"

	"github.com/quorate/quorate/certificate"
)

// The leader marks a follower in its headers while both other followers report that one as unavailable, which spares them
// the comparison of those headers. Their reports reach each other sooner than a marked block does, so each absence begins
// with a round trip of comparisons.

// absenceReport is what one manager's pings have said about another manager.
type absenceReport struct {
	// reportedAt is the time of the last ping in which that was unavailable, and isCurrent says that none has followed.
	reportedAt time.Time
	isCurrent  bool
	// isRepeated means that this absence began within markHoldTime of the previous one.
	isRepeated bool
}

// ListUnavailablePeers returns a bit for each manager that this one finds unavailable.
func (p *Policy) ListUnavailablePeers(now time.Time) (unavailable uint32) {
	for peer := range p.peers {
		if !p.IsAvailable(now, peer) {
			unavailable |= 1 << peer
		}
	}
	return unavailable
}

// ListReportedPeers returns the unavailable managers for a ping. If all peers are, the fault is probably local.
func (p *Policy) ListReportedPeers(now time.Time) uint32 {
	if unavailable := p.ListUnavailablePeers(now); bits.OnesCount32(unavailable) < certificate.Quorum {
		return unavailable
	}
	return 0
}

// RecordUnavailablePeers records a ping with the result of ListReportedPeers at reporter, which may be this manager.
func (p *Policy) RecordUnavailablePeers(now time.Time, reporter int, unavailable uint32) {
	if reporter == NoPeer {
		return
	}
	for target := range p.peers {
		report, isCurrent := &p.peers[reporter].absenceReports[target], unavailable&(1<<target) != 0
		if isCurrent && !report.isCurrent {
			report.isRepeated = now.Sub(report.reportedAt) < markHoldTime
		}
		if report.isCurrent = isCurrent; isCurrent {
			report.reportedAt = now
		}
	}
}

// HasReportedUnavailable reports whether target was unavailable in the last ping of reporter.
func (p *Policy) HasReportedUnavailable(reporter, target int) bool {
	return p.peers[reporter].absenceReports[target].isCurrent
}

// SelectMarkedPeer returns the follower that this manager, as the leader, marks now, or NoPeer. A repeated report counts
// for markHoldTime, or a faulty follower could keep the others comparing by changing its claim.
func (p *Policy) SelectMarkedPeer(now time.Time) int {
	held := NoPeer
	for target := range p.peers {
		isCurrent, isHeld := target != p.self, target != p.self
		for reporter := range p.peers {
			if report := &p.peers[reporter].absenceReports[target]; reporter != p.self && reporter != target {
				isRecent := report.isCurrent || report.isRepeated && now.Sub(report.reportedAt) < markHoldTime
				isHeld = isHeld && isRecent && p.IsAvailable(now, reporter)
				isCurrent = isCurrent && isHeld && report.isCurrent
			}
		}
		if isCurrent {
			return target
		}
		if isHeld {
			held = target
		}
	}
	return held
}

// releaseMarks follows a failed view, in which a commit may have needed the vote of a follower that had returned.
func (p *Policy) releaseMarks() {
	for reporter := range p.peers {
		for target := range p.peers {
			p.peers[reporter].absenceReports[target].isRepeated = false
		}
	}
}

// RecordMark records a block of the current view that marks target. A marked follower does not time the leader's
// blocks, so a leader must not be able to mark one at will. An honest one has had this manager's report.
func (p *Policy) RecordMark(now time.Time, target int) {
	if p.self == p.view.leader || p.self == target {
		return
	}
	if now.Sub(p.peers[p.self].absenceReports[target].reportedAt) > markHoldTime+2*pingTimeout {
		p.complain("it has marked an available manager")
	}
}
