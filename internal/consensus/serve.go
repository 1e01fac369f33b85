package consensus

import (
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// serveRecord limits how often one block is sent to one peer.
type serveRecord struct {
	at       time.Time
	interval time.Duration
}

// admitCopy reports whether another copy may be sent at now, and counts it.
func (r *serveRecord) admitCopy(now time.Time) bool {
	if now.Sub(r.at) < r.interval {
		return false
	}
	r.at, r.interval = now, min(max(2*r.interval, minServeInterval), maxServeInterval)
	return true
}

// isCopyInTransit reports whether the last copy of target that peer was served may still be queued on their link.
func (c *Core) isCopyInTransit(peer int, target *block) bool {
	servedAt := target.served[peer].at
	return c.now.Sub(servedAt) < maxTransitTime && c.policy.IsInTransit(peer, servedAt)
}

func (c *Core) findRecentBlock(hash certificate.Hash) *block {
	for _, final := range slices.Backward(c.recent) {
		if final.hash == hash {
			return final
		}
	}
	return nil
}

// findServableBlock returns the block with hash if the manager holds it and attests it, or nil.
func (c *Core) findServableBlock(hash certificate.Hash) *block {
	target := c.blocks[hash]
	if target == nil || target == c.root {
		target = c.findRecentBlock(hash)
	}
	if target == nil || !target.isAttested() {
		return nil
	}
	return target
}

// serveBlocks sends a peer the block with hash and, up to count blocks in all, its ancestors.
func (c *Core) serveBlocks(to int, hash certificate.Hash, count uint32) {
	var messages []*peerpb.Block
	var payloadBytes, proofBytes int
	requested := c.findServableBlock(hash)
	for target := requested; target != nil; target = c.findServableBlock(target.header.ParentHash) {
		isFull := len(messages) >= int(min(count, maxFetchedBlocks)) || proofBytes >= maxFetchedProofBytes ||
			payloadBytes+len(target.payload) > maxFetchedPayloadBytes
		if isFull || c.isCopyInTransit(to, target) || !target.served[to].admitCopy(c.now) {
			break
		}
		message := c.buildPagedBlock(to, target)
		messages = append(messages, message)
		payloadBytes += len(message.Payload)
		proofBytes += message.SizeVT() - len(message.Payload)
	}
	if len(messages) == 0 {
		return
	}
	// The peer does not know the size of the ancestors, and may repeat its request while they are in transit.
	requested.served[to].interval += time.Duration(payloadBytes-len(requested.payload)) * fetchDelayPerByte
	c.sendMessage(SelectPeer(to), &peerpb.PeerMessage{FetchedBlocks: messages})
}

// pushBlock sends a peer the valid block target, unless it has requested it. This copy does not count as served, or it
// would cut short the response to a later request.
func (c *Core) pushBlock(to int, target *block) {
	if target.served[to].at.IsZero() {
		c.sendMessage(SelectPeer(to), &peerpb.PeerMessage{Block: c.buildPagedBlock(to, target)})
	}
}

// buildPagedBlock returns target with the first page of its justification, and sends the peer the other pages.
func (c *Core) buildPagedBlock(to int, target *block) *peerpb.Block {
	message := c.buildBlockMessage(target)
	message.Justification = c.sendLaterPages(SelectPeer(to), message.Justification)
	return message
}
