package consensus

import (
	"bytes"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// The second vote round, as in Simplex. Three first-round votes notarize a checkpoint. A manager that holds them and
// has not voted to skip the view signs, syncs and sends a finalize vote, and three of those are the commit
// certificate. The next view starts after the first round, so the second overlaps with it.

// recordNotarization notes that the checkpoint encoded has three first-round votes, if it has.
func (c *Core) recordNotarization(current *round, encoded []byte) {
	voteCount := 0
	for _, vote := range current.blockVotes {
		if vote != nil && bytes.Equal(vote.Checkpoint, encoded) {
			voteCount++
		}
	}
	if voteCount >= certificate.Quorum {
		current.notarized = encoded
	}
}

func (c *Core) castFinalizeVote(current *round) {
	own := current.blockVotes[c.self]
	if own == nil || !bytes.Equal(own.Checkpoint, current.notarized) || current.finalizeVotes[c.self] != nil || current.view <= c.history.Floor {
		return
	}
	vote := &api.Vote{
		Signer: own.Signer, View: own.View, Checkpoint: own.Checkpoint,
		Signature: c.signer.signMessage(certificate.DomainBlockVote, own.Checkpoint),
	}
	c.history.LastFinalizeVoteView = max(c.history.LastFinalizeVoteView, current.view)
	record := c.addSignature()
	record.FinalizeVotes = append(record.FinalizeVotes, vote)
	current.finalizeVotes[c.self] = vote
	c.formCommit(current, vote.Checkpoint)
	c.sendMessage(AllManagers, &api.PeerMessage{FinalizeVote: vote})
}

func (c *Core) receiveFinalizeVote(from int, vote *api.Vote) error {
	current := c.findRound(vote.View)
	if current == nil || current.finalizeVotes[from] != nil {
		return nil
	}
	checkpoint, err := certificate.DecodeCheckpoint(vote.Checkpoint)
	if err != nil {
		return err
	}
	if int(vote.Signer) != from || checkpoint.View != vote.View || !isOfEpoch(checkpoint, c.managers) ||
		!c.verifySignature(from, vote.Signer, describeFinalizeVote(vote)) {
		return fmt.Errorf("finalize vote for view %d is not signed by manager %d", vote.View, from)
	}
	current.finalizeVotes[from] = vote
	c.formCommit(current, vote.Checkpoint)
	return nil
}

func describeFinalizeVote(vote *api.Vote) *api.SignedStatement {
	return &api.SignedStatement{Domain: string(certificate.DomainBlockVote), Message: vote.Checkpoint, Signature: vote.Signature}
}
