package leadership

import "time"

// pacing is the state of a manager's pauses between blocks.
type pacing struct {
	// uncommittedTimes holds when the leader proposed each block that has not committed, oldest first.
	uncommittedTimes []time.Time
	nextProposalAt   time.Time
	// nextExecutionAt is the end of a follower's pause.
	nextExecutionAt time.Time
}

// measureCommitDelay returns for how long the leader's oldest uncommitted block has waited.
func (p *pacing) measureCommitDelay(now time.Time) time.Duration {
	if len(p.uncommittedTimes) == 0 {
		return 0
	}
	return now.Sub(p.uncommittedTimes[0])
}

// recordCommit removes the times up to that of a committed block of the leader.
func (p *pacing) recordCommit(proposedAt time.Time) {
	for len(p.uncommittedTimes) > 0 && !p.uncommittedTimes[0].After(proposedAt) {
		p.uncommittedTimes = p.uncommittedTimes[1:]
	}
}

// getBlockInterval returns the shortest time between two proposals while a commit takes commitDelay. Each block costs
// every manager signatures, messages and a sync, so the interval is as long as the round trips let it go unnoticed.
func (p *Policy) getBlockInterval(commitDelay time.Duration) time.Duration {
	return max(p.network.commitDelay/blocksPerCommitDelay, commitDelay/maxBlocksInFlight, minBlockInterval)
}

// GetNextProposalTime returns from when this manager, as the leader, may propose another block of its view.
func (p *Policy) GetNextProposalTime() time.Time { return p.pacing.nextProposalAt }

// RecordProposal records a proposal of this manager. isFirst is set for the first block of a view.
func (p *Policy) RecordProposal(now time.Time, isFirst bool) {
	pacing := &p.pacing
	if isFirst {
		pacing.uncommittedTimes = nil
	}
	pacing.nextProposalAt = now.Add(p.getBlockInterval(pacing.measureCommitDelay(now)))
	pacing.uncommittedTimes = append(pacing.uncommittedTimes, now)
}

// pauseAfterExecution delays the leader's next block while its blocks commit later than the network and one execution
// explain. The followers then execute more slowly than it does, and larger blocks cost them less for each command.
// The pause stays within the deadline of the next block.
func (p *Policy) pauseAfterExecution(now time.Time, executed *Block) {
	pacing, cost, networkDelay := &p.pacing, executed.cost, p.network.commitDelay
	// A follower must not lower the throughput by withholding its votes.
	if executed.isSaturated {
		networkDelay = p.network.longestRoundTrip + cost
	}
	excess := pacing.measureCommitDelay(now) - networkDelay - cost
	pause := min(excess/2, (costFactor-1)*cost, stallTimeout/2)
	pacing.nextProposalAt = getLatest(pacing.nextProposalAt, now.Add(pause))
}

// RecordBacklog records that peer has blockCount certified blocks that it has not executed.
func (p *Policy) RecordBacklog(peer int, blockCount uint64) {
	p.peers[peer].backlogBlockCount = blockCount
}

// GetNextExecutionTime returns from when this manager may execute another block for a vote.
func (p *Policy) GetNextExecutionTime() time.Time { return p.pacing.nextExecutionAt }

// pauseForLaggingPeers delays a follower's next vote while a peer falls behind the commits. Otherwise a faulty manager
// could vote until that peer needs seconds to catch up, and then leave all commits to it. Followers pause, because the
// leader may be that faulty manager. A false claim costs at most a third of their speed.
func (p *Policy) pauseForLaggingPeers(now time.Time, cost time.Duration) {
	var blockCount uint64
	for peer := range p.peers {
		if now.Sub(p.network.links[peer].lastSeenAt) < pingTimeout {
			blockCount = max(blockCount, p.peers[peer].backlogBlockCount)
		}
	}
	// The pause begins at a lag of half a stall timeout, and is complete at a whole one.
	lag := float64(blockCount) * cost.Seconds() / stallTimeout.Seconds()
	share := min(max(2*lag-1, 0), 1)
	p.pacing.nextExecutionAt = now.Add(time.Duration(share * float64(min(cost, stallTimeout)/2)))
}
