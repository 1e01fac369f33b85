package consensus

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// fetch is a block that is needed and not held.
type fetch struct {
	reference
	demand demand
	// isNeeded is renewed by each search for a block to execute.
	isNeeded bool
	// holders have referred to the block, and requested have been asked for it in this attempt.
	holders, requested    PeerSet
	neededAt, requestedAt time.Time
	attemptCount          int
}

// serveRecord limits how often one block is sent to one peer.
type serveRecord struct {
	at       time.Time
	interval time.Duration
}

func (c *Core) needBlock(target reference, holders PeerSet, isFinal bool) {
	missing := c.fetches[target.hash]
	if missing == nil {
		missing = &fetch{reference: target, demand: demandJustified, neededAt: c.now}
		c.fetches[target.hash] = missing
	}
	missing.isNeeded = true
	missing.holders |= holders & AllManagers &^ SelectPeer(c.self)
	if isFinal {
		missing.reference, missing.demand = target, demandFinal
	}
}

// requestBlocks asks for the blocks that selectBlock has missed, and for those that peers have voted for since.
func (c *Core) requestBlocks() {
	if current := c.findRound(c.view); current != nil {
		for _, proposed := range current.slots {
			if c.blocks[proposed.hash] == nil && proposed.Height <= c.root.Height+WindowBlocks && c.pendingBytes[c.getLeader()] < windowBytes {
				c.needBlock(proposed.reference, proposed.holders, false)
			}
		}
	}
	maps.DeleteFunc(c.fetches, func(_ certificate.Hash, missing *fetch) bool { return !missing.isNeeded })
	if len(c.fetches) == 0 {
		return
	}
	// Blocks are in transit one after the other, so each also waits for the bytes before it.
	byteCount := uint64(0)
	for _, missing := range slices.SortedFunc(maps.Values(c.fetches), compareFetches) {
		size, isKnown := c.findPayloadSize(missing.reference)
		byteCount += size
		transferTime := time.Duration(byteCount) * fetchDelayPerByte
		delay := fetchDelay
		if c.expectsBlocksOf(missing.View) {
			delay += min(transferTime, maxServeInterval)
		}
		if c.isDue(missing.neededAt.Add(delay)) {
			c.requestBlock(missing, transferTime, isKnown, size)
		}
	}
}

// expectsBlocksOf reports whether the leader of view is still trusted to deliver. Otherwise it could stall the next view
// by naming a large block that it withholds.
func (c *Core) expectsBlocksOf(view uint64) bool {
	current := c.findRound(view)
	if view < c.view || current == nil {
		return view >= c.view
	}
	hasComplained := c.self >= 0 && current.complaints[c.self] != nil
	return !hasComplained && !current.hasEnoughComplaints() && len(current.formedLocks) == 0
}

func compareFetches(first, second *fetch) int {
	if order := first.Compare(second.Position); order != 0 {
		return order
	}
	return bytes.Compare(first.hash[:], second.hash[:])
}

func (c *Core) findPayloadSize(target reference) (size uint64, isKnown bool) {
	if current := c.findRound(target.View); current != nil {
		if proposed := current.findSlot(target.Height); proposed != nil && proposed.hash == target.hash {
			return proposed.header.PayloadSize, true
		}
	}
	return 0, false
}

// requestBlock asks the holders of a small block at once, and those of a large one in turn. After a timeout every
// peer counts as a holder.
func (c *Core) requestBlock(missing *fetch, transferTime time.Duration, hasSlot bool, size uint64) {
	timeout := min((minServeInterval+transferTime)<<min(missing.attemptCount, 4), maxServeInterval/2)
	if missing.requestedAt.IsZero() {
		missing.requestedAt = c.now
	}
	if c.isDue(missing.requestedAt.Add(timeout)) || missing.holders == 0 {
		missing.holders, missing.requested, missing.requestedAt = AllManagers&^SelectPeer(c.self), 0, c.now
		missing.attemptCount++
		c.scheduleWake(c.now.Add(timeout))
	}
	recipients := missing.holders &^ missing.requested
	if size > maxParallelFetchBytes {
		// A leader that has not delivered its block may not serve it either.
		if missing.requested&^SelectPeer(peerpb.GetLeader(missing.View)) != 0 {
			return
		}
		recipients = selectHolder(recipients, peerpb.GetLeader(missing.View)+1+missing.attemptCount)
	}
	if recipients == 0 {
		return
	}
	// The blocks of the current view are requested one by one, as their slots appear.
	count := uint64(1)
	if !hasSlot || missing.View != c.view {
		count = c.countMissingAncestors(missing.Position) + 1
	}
	missing.requested |= recipients
	c.sendMessage(recipients, &peerpb.PeerMessage{BlockRequest: missing.hash[:], RequestedBlockCount: uint32(min(count, maxFetchedBlocks))})
}

// selectHolder returns the first of holders from index start on.
func selectHolder(holders PeerSet, start int) PeerSet {
	for offset := range certificate.ManagerCount {
		if peer := (start + offset) % certificate.ManagerCount; holders.Contains(peer) {
			return SelectPeer(peer)
		}
	}
	return 0
}

// countMissingAncestors returns the number of heights between target and the highest held block below it.
func (c *Core) countMissingAncestors(target Position) uint64 {
	highest := c.root.Height
	for _, held := range c.blocks {
		if held.isValid() && held.Height < target.Height && held.View <= target.View {
			highest = max(highest, held.Height)
		}
	}
	return max(target.Height, highest+1) - highest - 1
}

func (c *Core) findRecentBlock(hash certificate.Hash) *block {
	for _, final := range slices.Backward(c.recent) {
		if final.hash == hash {
			return final
		}
	}
	return nil
}

// serveBlocks sends a peer the block with hash and, up to count blocks in all, its ancestors.
func (c *Core) serveBlocks(to int, hash certificate.Hash, count uint32) {
	var messages []*peerpb.Block
	for byteCount := 0; len(messages) < int(min(max(count, 1), maxFetchedBlocks)) && byteCount < maxFetchedBytes; {
		target := c.blocks[hash]
		if target == nil || target == c.root {
			target = c.findRecentBlock(hash)
		}
		if target == nil || target.status == blockInvalid || c.now.Sub(target.served[to].at) < target.served[to].interval {
			break
		}
		target.served[to] = serveRecord{c.now, min(max(2*target.served[to].interval, minServeInterval), maxServeInterval)}
		message := c.buildBlockMessage(target)
		message.Justification = c.sendLaterPages(SelectPeer(to), message.Justification)
		messages, byteCount, hash = append(messages, message), byteCount+message.SizeVT(), target.header.ParentHash
	}
	switch {
	case len(messages) == 0:
	case count == 0:
		c.sendMessage(SelectPeer(to), &peerpb.PeerMessage{Block: messages[0]})
	default:
		c.sendMessage(SelectPeer(to), &peerpb.PeerMessage{FetchedBlocks: messages})
	}
}
