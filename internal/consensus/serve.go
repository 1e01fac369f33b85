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

// admitCopy reports whether another copy may be sent at now, and counts it. A peer may repeat its first request at
// once, because a faulty manager can make it drop a block that it needs soon after.
func (r *serveRecord) admitCopy(now time.Time, isRequested bool) bool {
	if now.Sub(r.at) < r.interval {
		return false
	}
	if !r.at.IsZero() || !isRequested {
		r.interval = min(max(2*r.interval, minServeInterval), maxServeInterval)
	}
	r.at = now
	return true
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
	var payloadBytes, proofBytes int
	blockLimit := int(min(max(count, 1), maxFetchedBlocks))
	for len(messages) < blockLimit && payloadBytes < maxFetchedPayloadBytes && proofBytes < maxFetchedProofBytes {
		target := c.blocks[hash]
		if target == nil || target == c.root {
			target = c.findRecentBlock(hash)
		}
		mayServe := target != nil && target.isVouchedFor()
		if !mayServe || !target.served[to].admitCopy(c.now, count > 0) {
			break
		}
		message := c.buildBlockMessage(target)
		message.Justification = c.sendLaterPages(SelectPeer(to), message.Justification)
		messages = append(messages, message)
		payloadBytes += len(message.Payload)
		proofBytes += message.SizeVT() - len(message.Payload)
		hash = target.header.ParentHash
	}
	switch {
	case len(messages) == 0:
	case count == 0:
		c.sendMessage(SelectPeer(to), &peerpb.PeerMessage{Block: messages[0]})
	default:
		c.sendMessage(SelectPeer(to), &peerpb.PeerMessage{FetchedBlocks: messages})
	}
}
