package consensus

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// forwarding is the result of the last call of Application.ForwardWork, which was at polledAt on the block headHash.
type forwarding struct {
	polledAt, workSentAt time.Time
	headHash             certificate.Hash
	hasWork              bool
}

// forwardWork sends the leader the pending work that it may lack, and notes since when it has held the oldest. It also
// runs while the window is full or blocks wait for execution, or a leader could escape its deadlines by causing that.
func (c *Core) forwardWork() {
	head, forwarded := c.findHead(c.addRound(c.view)), &c.pacemaker.forwarding
	if c.getLeader() == c.self || head == nil || head.endsEpoch() {
		forwarded.hasWork = false
		return
	}
	if !c.isDue(forwarded.polledAt.Add(ForwardInterval)) {
		return
	}
	var gossip []byte
	bulkTimedFrom := c.policy.DeferBulkData(c.now, getBulkBudget(head) <= 0)
	gossip, forwarded.workSentAt, forwarded.hasWork = c.application.ForwardWork(head.execution.State, c.view, c.now, bulkTimedFrom)
	forwarded.polledAt, forwarded.headHash = c.now, head.hash
	if gossip != nil {
		c.sendMessage(SelectPeer(c.getLeader()), &peerpb.PeerMessage{Gossip: gossip})
		c.scheduleWake(c.now.Add(ForwardInterval))
	}
}
