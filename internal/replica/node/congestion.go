package node

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// ListCongestedPeers returns the peers whose probes have stopped returning in time.
func (n *Node) ListCongestedPeers() (congested consensus.PeerSet) {
	for peer := range certificate.ManagerCount {
		if n.policy.IsCongested(n.now, peer) {
			congested |= consensus.SelectPeer(peer)
		}
	}
	return congested
}

// IsBackingOff reports whether the links to two peers have recently had long queues.
func (n *Node) IsBackingOff() bool { return n.policy.IsBackingOff() }
