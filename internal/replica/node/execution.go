package node

import (
	"runtime"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// startExecution runs an execution of the current core in the background.
func (n *Node) startExecution(execution *consensus.BackgroundExecution) {
	n.executingCore = n.core
	n.runInBackground(func() func() {
		// The goroutines that the event loop has just woken are queued on this processor, and during a garbage collection no
		// other one takes them. They include the sync of the last vote.
		runtime.Gosched()
		execution.Run()
		return func() {
			n.executingCore.ConfirmExecuted()
			n.executingCore = nil
			for peer := range n.peers {
				n.sendPong(peer)
			}
		}
	})
}

// sendPong responds to the last probe of peer, unless a block is being executed. The peers learn from late responses how
// long honest managers stall, and tolerate that of a leader.
func (n *Node) sendPong(peer int) {
	if state := &n.peers[peer]; state.unansweredNonce != 0 && n.executingCore == nil {
		n.sendMessage(consensus.SelectPeer(peer), &peerpb.PeerMessage{Pong: state.unansweredNonce})
		state.unansweredNonce = 0
	}
}
