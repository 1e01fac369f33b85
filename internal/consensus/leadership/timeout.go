package leadership

import "time"

// Progress is what a manager is waiting for in the current view.
type Progress struct {
	// Head is the block that the leader's next one should extend, or nil if no further block is expected.
	Head *Block
	// IsFirstBlockMissing means that Head is of an earlier view.
	IsFirstBlockMissing bool
	// IsNextBlockAnnounced means that a header or a vote has shown that the leader has proposed at the height after Head.
	IsNextBlockAnnounced bool
	// HasWork means that Head lacks work that the leader holds. It was sent the oldest at WorkSentAt, which is zero for
	// work that Head itself has left.
	HasWork    bool
	WorkSentAt time.Time
	// IsWindowFull means that the leader may have to wait for a commit before it proposes.
	IsWindowFull       bool
	HasUncommittedVote bool
	// OldestVotedAt is when this manager voted for the oldest block that has not committed, or zero.
	OldestVotedAt time.Time
	// OldestMarkedAt is when this manager voted for the oldest uncommitted block that marks a follower, or zero.
	// MarkedPeer is that follower.
	OldestMarkedAt time.Time
	MarkedPeer     int
	// IsRejoinWaiting means that a rejoining manager needs the view to end.
	IsRejoinWaiting bool
	// FailedViewCount is by how many views the last commit is older than a choice of a successor explains.
	FailedViewCount uint64
}

// timeout is one wait of a manager from startedAt. The leader is late at dueAt, and has failed at expiresAt.
type timeout struct {
	startedAt, dueAt, expiresAt time.Time
	reason                      string
	// needsVotes means that the wait also depends on the followers.
	needsVotes bool
}

// CheckLeader reports whether this manager should complain about the current view. If not, wakeAt is when to check
// again, or zero.
func (p *Policy) CheckLeader(now time.Time, progress *Progress) (hasFailed bool, wakeAt time.Time) {
	if progress.IsWindowFull {
		p.view.fullWindowAt = now
	}
	if p.isOnlyUnavailablePeer(now, p.view.leader) {
		p.complain("it was unavailable")
	}
	blockTimeout := p.getBlockTimeout(progress)
	if blockTimeout.reason != "" && p.hasOmittedProposal(now, blockTimeout.startedAt, progress) {
		p.complain(blockTimeout.reason)
	}
	timeouts := [...]timeout{
		blockTimeout, p.getCommitTimeout(now, progress), p.getDrainTimeout(now, progress), p.getTermTimeout(progress),
		p.updateMarkTimeout(now, progress),
	}
	for _, current := range timeouts {
		if current.reason == "" {
			continue
		}
		// The manager also wakes at dueAt. If it was not scheduled then, the awaited message may be in its own queue.
		next := current.dueAt
		if !now.Before(current.dueAt) {
			next = current.expiresAt
			if !p.pausedAt.After(current.dueAt) {
				next = next.Add(p.measurePause(current.dueAt, now))
			}
		}
		if !now.Before(next) {
			p.complain(current.reason)
			if current.reason == markTimeoutReason {
				marked := &p.peers[progress.MarkedPeer]
				marked.markExpiries = append(marked.markExpiries, now)
			}
			// While a manager is unavailable, the faulty one can hold a commit for as long as it has made the timeout.
			if !current.needsVotes || p.ListUnavailablePeers(now) == 0 {
				p.recordLeaderDelay(now, current.startedAt, current.expiresAt.Sub(current.dueAt), 0)
			}
		} else if wakeAt.IsZero() || next.Before(wakeAt) {
			wakeAt = next
		}
	}
	return p.HasLeaderFailed(), wakeAt
}

// HasLeaderFailed reports whether this manager has found a reason to complain about the current view.
func (p *Policy) HasLeaderFailed() bool { return p.view.complaint != "" || p.isBanned(p.view.leader) }

// extendDelay returns the timeout of something that is due after delay. It doubles with each failed view, so that a
// view commits in the end, however wrong the matrix is.
func (p *Policy) extendDelay(delay time.Duration, failedViewCount uint64) time.Duration {
	return doubleDuration(delay+p.tolerance.stall, failedViewCount)
}

// GetTimeout returns how long after it was sent work the current leader may take to deliver a block.
func (p *Policy) GetTimeout(failedViewCount uint64) time.Duration {
	if p.self == NoPeer || p.view.leader == NoPeer {
		return 0
	}
	return min(p.extendDelay(p.getBlockDelay(0, 0), failedViewCount), p.maxTimeout)
}

func (p *Policy) getBlockTimeout(progress *Progress) timeout {
	var since time.Time
	switch {
	case progress.Head == nil || p.view.leader == p.self:
		return timeout{}
	case progress.IsFirstBlockMissing:
		since = p.view.timedFrom
	case !progress.HasWork || progress.IsWindowFull:
		return timeout{}
	case progress.WorkSentAt.IsZero():
		since = getLatest(p.view.votedAt, p.view.uncommittedSince, p.view.fullWindowAt, p.view.timedFrom)
	default:
		since = getLatest(progress.WorkSentAt, p.view.fullWindowAt, p.view.timedFrom)
	}
	delay := min(p.getBlockDelay(progress.Head.cost, 0), p.maxTimeout)
	limit := min(p.extendDelay(delay, progress.FailedViewCount), p.maxTimeout)
	return timeout{since, since.Add(delay), since.Add(limit), "a block did not arrive in time", false}
}

// getCommitTimeout returns a long timeout, because a commit also depends on the followers. A leader that delays it
// misses the deadlines of its blocks or votes first.
func (p *Policy) getCommitTimeout(now time.Time, progress *Progress) timeout {
	if !progress.HasUncommittedVote {
		return timeout{}
	}
	delay, limit := p.getCommitDelay(now, progress)
	since := getLatest(p.view.uncommittedSince, p.view.timedFrom)
	return timeout{since, since.Add(delay), since.Add(limit), "its blocks did not commit", true}
}

// getDrainTimeout bounds the age of the oldest uncommitted vote, and of the oldest work that no block holds. Each commit
// restarts the commit timeout and a full window stops the block timeout, but nothing that the leader sends affects this.
func (p *Policy) getDrainTimeout(now time.Time, progress *Progress) timeout {
	since := progress.OldestVotedAt
	if progress.HasWork && !progress.WorkSentAt.IsZero() && (since.IsZero() || progress.WorkSentAt.Before(since)) {
		since = progress.WorkSentAt
	}
	if since.IsZero() || p.view.leader == p.self {
		return timeout{}
	}
	_, limit := p.getCommitDelay(now, progress)
	dueAt := getLatest(since, p.view.timedFrom).Add(drainTimeout)
	return timeout{since, dueAt, dueAt.Add(limit), "its blocks committed too slowly", true}
}

// getCommitDelay returns after how long a commit is due, and after how long it has failed.
func (p *Policy) getCommitDelay(now time.Time, progress *Progress) (delay, limit time.Duration) {
	delay = min(2*p.network.longestRoundTrip+costFactor*p.view.longestCost+p.getMargin(), p.maxTimeout)
	limit = p.extendDelay(delay, progress.FailedViewCount)
	// While a follower is unavailable, the leader is honest and its blocks will commit, or two managers have failed and
	// another view would only lengthen the uncommitted chain. updateMarkTimeout covers the blocks that mark a follower.
	if p.ListUnavailablePeers(now) == 0 || !p.IsAvailable(now, p.view.leader) {
		limit = min(limit, p.maxTimeout)
	}
	// The leader's own complaint ends the view by itself, so it waits for those of the followers first.
	if p.view.leader == p.self {
		limit *= 2
	}
	return delay, limit
}

// getTermTimeout expires if the leader goes on proposing, or keeps a rejoin waiting, after the end of its term.
func (p *Policy) getTermTimeout(progress *Progress) timeout {
	end := p.getLatestTermEnd()
	hasOverrun := progress.IsRejoinWaiting || p.view.votedAt.After(end)
	if !hasOverrun || progress.Head == nil || p.view.startedAt.IsZero() || p.view.leader == p.self {
		return timeout{}
	}
	return timeout{end, end, end.Add(stallTimeout + 2*p.getBackoffAllowance()), "it did not end its term", false}
}
