package node

import (
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// DescribeVotes returns the manager's newest block votes, for a salvage. It also works after the Node has stopped.
func (n *Node) DescribeVotes() *api.ManagerVotes {
	votes := &api.ManagerVotes{IsComplete: n.signer.Index >= 0 && !n.mustRejoin()}
	if n.isCoreCurrent() {
		votes.HighestCommit, _ = n.core.HighestCommit()
		votes.Headers = n.core.ListVotedHeaders()
		return votes
	}
	// The state has not reached the epoch of the journal, so no core has taken its records.
	last := n.journal.getRestoredHistory()
	var height uint64
	for _, record := range n.journal.restoredRecords {
		if record.History.GetEpoch() != n.trust.Current().Epoch() {
			continue
		}
		votes.HighestCommit = record.Commit
		for _, vote := range record.Votes {
			checkpoint, err := certificate.DecodeCheckpoint(vote.Checkpoint)
			if err == nil && int(vote.Signer) == n.signer.Index && checkpoint.View == last.GetLastBlockVoteView() && checkpoint.Height > height {
				votes.Headers, height = append(votes.Headers, vote.Header.GetHeader()), checkpoint.Height
			}
		}
	}
	return votes
}

// SalvageBlocks is consensus.Core.SalvageBlocks in the current epoch.
func (n *Node) SalvageBlocks(now time.Time, blocks []*api.VotedBlock) (consensus.Salvage, error) {
	if !n.isCoreCurrent() {
		return consensus.Salvage{}, fmt.Errorf("the state has not reached epoch %d: %w", n.trust.Current().Epoch(), consensus.ErrSalvagePending)
	}
	return n.core.SalvageBlocks(now, blocks)
}
