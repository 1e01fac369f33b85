package consensus

import (
	"bytes"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// At feature level 1, some managers may run a release that knows only views of one block. That is a special case of
// the protocol, and this file holds all that the Core does differently for it.

const (
	// sequentialWindowBlocks is the length of the uncommitted chain up to which that release proposes payloads of any size.
	sequentialWindowBlocks = 8
	// settlementDelay is how long a leader without work waits for the commit of its base. Proposing at once would
	// chain empty blocks without end.
	settlementDelay = 60 * time.Millisecond
)

// isSequential reports whether a child of parent must be the only block of its view.
func (c *Core) isSequential(parent *block) bool {
	return !c.application.AllowsPipelining(parent.execution.State)
}

func (c *Core) isInSequentialWindow(candidate *block) bool {
	return candidate.header.IsSole() && candidate.Height <= c.root.Height+sequentialWindowBlocks && c.isSequential(c.root)
}

// getSettlementTime returns when the leader of a sequential view must propose a block although the application has no
// work: for a locked block, for the read wait of a manager that has voted, for a rejoin, or as the first of an epoch.
func (c *Core) getSettlementTime() (at time.Time, isUnsettled bool) {
	isUnsettled = c.root.commit == nil || c.base != c.root || !c.selectRejoinNonce().IsZero()
	for index := range c.newestSigned {
		isUnsettled = isUnsettled || !c.root.Reaches(c.newestSigned[index].blockVotePosition)
	}
	delay := settlementDelay
	// While an honest manager is down, the faulty one's skip votes lock each block without a timeout. The leader therefore
	// slows the growth of the uncommitted chain, within the timeout of its followers.
	if c.getLeader() == c.self && c.base.Height > c.root.Height+sequentialWindowBlocks {
		delay = max(delay, c.GetTimeout()/2)
	}
	return c.timers.enteredAt.Add(delay), isUnsettled
}

// isUnknownToLevel1 reports whether that release would refuse three closing votes as a certificate. It accepts three
// skip votes, or votes for three different blocks. In any other case, two of the votes lock a sole header.
func isUnknownToLevel1(votes []*peerpb.Vote) bool {
	hasSoleHeader, areAllDifferent := false, true
	for index, vote := range votes {
		header, err := certificate.DecodeHeader(vote.Header.GetHeader())
		if err == nil && !header.IsSole() {
			return false
		}
		hasSoleHeader = hasSoleHeader || err == nil
		areAllDifferent = areAllDifferent && err == nil && !bytes.Equal(vote.Header.Header, votes[(index+1)%len(votes)].Header.GetHeader())
	}
	return hasSoleHeader && !areAllDifferent
}
