package leadership

import "time"

// RecordBlockRequest records that peer has requested a block.
func (p *Policy) RecordBlockRequest(now time.Time, peer int) {
	p.view.requestCounts[peer]++
	if p.view.requestCounts[peer] > outlierCount {
		p.peers[peer].starvedAt = now
	}
}

// NeedsEcho reports whether a follower should pass the leader's small blocks and its votes on to peer. One complaint
// does not end a view, so a leader can starve one follower, or keep the base of the next view from its successor.
// An echo costs messages, so it is sent only to a peer that has had to request blocks, and at the end of a term.
func (p *Policy) NeedsEcho(now time.Time, peer int) bool {
	return now.Sub(p.peers[peer].starvedAt) < memory || p.isTermEnding(now, p.getTermLength())
}
