package leadership

import (
	"math"
	"time"
)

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

// getBlockInterval returns the shortest time between two proposals while a commit takes commitDelay. Each block costs
// every manager signatures, messages and a sync, so the interval is as long as the round trips let it go unnoticed.
func (p *Policy) getBlockInterval(commitDelay time.Duration) time.Duration {
	return max(p.network.commitDelay/blocksPerCommitDelay, commitDelay/maxBlocksInFlight, minBlockInterval)
}

// getLoadedInterval returns the shortest time between two proposals at load, the share of one processor that execution needs.
// A block of 11 ms costs a quarter less for each command than one of 3 ms, which a slow follower needs more than a short wait.
func (p *Policy) getLoadedInterval(load float64) time.Duration {
	return time.Duration(float64(p.network.commitDelay) * min(load/fullLoad, 1) / loadedBlocksPerCommitDelay)
}

// loadAverage is a moving average of the estimated execution time for each second. All managers derive it from the same
// estimates, so it does not depend on their speed.
type loadAverage struct {
	value     float64
	updatedAt time.Time
}

func (a *loadAverage) addCost(now time.Time, cost time.Duration) {
	a.value = a.value*math.Exp(-max(now.Sub(a.updatedAt), 0).Seconds()/loadTimeConstant.Seconds()) + cost.Seconds()/loadTimeConstant.Seconds()
	a.updatedAt = now
}

// GetNextProposalTime returns from when this manager, as the leader, may propose another block of its view.
func (p *Policy) GetNextProposalTime() time.Time { return p.view.pacing.nextProposalAt }

// RecordProposal records a proposal of this manager.
func (p *Policy) RecordProposal(now time.Time) {
	pacing := &p.view.pacing
	pacing.nextProposalAt = now.Add(max(p.getBlockInterval(pacing.measureCommitDelay(now)), p.getLoadedInterval(p.pacingLoad.value), p.backoff.interval))
	pacing.uncommittedTimes = append(pacing.uncommittedTimes, now)
}

// pauseAfterExecution delays the leader's next block while its blocks commit later than the network and one execution
// explain. The followers then execute more slowly than it does, and larger blocks cost them less for each command.
// The pause stays within the deadline of the next block.
func (p *Policy) pauseAfterExecution(now time.Time, executed *Block) {
	pacing, cost, networkDelay := &p.view.pacing, executed.cost, p.network.commitDelay
	// A follower must not lower the throughput by withholding its votes.
	if executed.isSaturated {
		networkDelay = p.network.longestRoundTrip + cost
	}
	excess := pacing.measureCommitDelay(now) - networkDelay - cost
	pause := min(excess/2, (costFactor-1)*cost, stallTimeout/2)
	pacing.nextProposalAt = getLatest(pacing.nextProposalAt, now.Add(pause))
}

// RecordBacklog records that peer has blockCount certified blocks that it has not executed, and that its TakeClaimedBacklog
// is relayedBlockCount.
func (p *Policy) RecordBacklog(peer int, blockCount, relayedBlockCount uint64) {
	p.peers[peer].backlogBlockCount, p.peers[peer].relayedBlockCount = blockCount, relayedBlockCount
	if peer != p.view.leader {
		for recipient := range p.peers {
			p.peers[recipient].unsentBlockCount = max(p.peers[recipient].unsentBlockCount, blockCount)
		}
	}
}

// TakeClaimedBacklog returns the highest claim since this manager's last ping to recipient. With only the current one, a
// follower that withdraws its claim before each ping would make this manager pause, and the leader not.
func (p *Policy) TakeClaimedBacklog(now time.Time, recipient int) uint64 {
	blockCount := max(p.getClaimedBacklog(now), p.peers[recipient].unsentBlockCount)
	p.peers[recipient].unsentBlockCount = 0
	return blockCount
}

// getClaimedBacklog returns the highest backlog that a follower has claimed to this manager. The leader also counts the
// claims that followers relay, so it pauses whenever one of them does. They do not, so no claim circulates.
func (p *Policy) getClaimedBacklog(now time.Time) (blockCount uint64) {
	for peer := range p.peers {
		if peer == p.view.leader || now.Sub(p.network.links[peer].lastSeenAt) >= pingTimeout {
			continue
		}
		blockCount = max(blockCount, p.peers[peer].backlogBlockCount)
		if p.view.leader == p.self {
			blockCount = max(blockCount, p.peers[peer].relayedBlockCount)
		}
	}
	return blockCount
}

// GetNextExecutionTime returns from when this manager may execute another block for a vote.
func (p *Policy) GetNextExecutionTime() time.Time { return p.view.pacing.nextExecutionAt }

// pauseForLaggingPeers delays this manager's next vote or proposal while a follower falls behind the commits. Otherwise a
// faulty leader could propose until that follower needs seconds to catch up, and then leave all commits to it. An honest
// leader pauses too, so a false claim of a lag builds no queue, and costs at most a third of the throughput.
func (p *Policy) pauseForLaggingPeers(now time.Time, cost time.Duration) {
	// The pause begins at a lag of half a stall timeout, and is complete at a whole one.
	lag := float64(p.getClaimedBacklog(now)) * cost.Seconds() / stallTimeout.Seconds()
	share := min(2*lag-1, 1)
	if share <= 0 {
		return
	}
	end, pacing := now.Add(time.Duration(share*float64(min(cost, stallTimeout)/2))), &p.view.pacing
	if p.view.leader == p.self {
		pacing.nextProposalAt = getLatest(pacing.nextProposalAt, end)
	} else {
		pacing.nextExecutionAt = end
	}
}
