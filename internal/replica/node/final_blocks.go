package node

import (
	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// A signature leaves only when the manager's own disk has every block below it, in a snapshot, in the synced log or in
// the journal. The journals of a block's signers are no substitute: those managers may be replaced, or lose their data.

// recordUnjournaledBlocks makes the next signature wait until blocks are durable. They have committed without this
// manager's vote, and are queued for the log. A voter often misses a few small ones, which share the write of its next
// vote. All others cost one sync of the log.
func (n *Node) recordUnjournaledBlocks(blocks []*peerpb.Block) {
	journal := &n.journal
	if len(blocks) == 0 || journal.needsLogSync {
		return
	}
	if n.maySign() && len(journal.pending)+lo.SumBy(blocks, (*peerpb.Block).SizeVT) < consensus.OverlapSyncBytes {
		journal.appendOutput(blocks, nil)
	} else {
		journal.needsLogSync = true
	}
}

// requestLogSyncForSignature precedes the queuing of a signature.
func (n *Node) requestLogSyncForSignature() {
	if journal := &n.journal; journal.needsLogSync {
		journal.needsLogSync, journal.signatureSync = false, n.log.requestSync()
	}
}

// isJournalAwaitingLog reports whether the next write of the journal would release a signature too early.
func (n *Node) isJournalAwaitingLog() bool { return !n.log.hasSynced(n.journal.signatureSync) }

// listPendingFinalBlocks returns the blocks of the journal's next record that a summary omits, and the log may not have synced.
func (n *Node) listPendingFinalBlocks() []*peerpb.Block {
	return lo.Filter(n.journal.pendingBlocks, func(block *peerpb.Block, _ int) bool {
		header, err := certificate.DecodeHeader(block.Header.GetHeader())
		return err != nil || header.Height <= n.getCommittedHeight()
	})
}
