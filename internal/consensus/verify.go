package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// The functions of this file return rebuilt messages, which hold nothing that a signature does not cover. An honest
// manager stores and forwards only those, so a liar can neither pad them nor make it send anything invalid.

// verifiedHeader is a header that the leader of its view has signed.
type verifiedHeader struct {
	signed *api.SignedHeader
	header certificate.Header
	hash   certificate.Hash
}

// verifiedVote is a vote that its signer has signed. header is zero for a skip vote.
type verifiedVote struct {
	vote   *api.Vote
	header verifiedHeader
}

func (c *Core) verifySignature(from int, signer uint32, statement *api.SignedStatement) bool {
	return signer < certificate.ManagerCount && (from == FromLog ||
		c.signer.Scheme.Verify(c.managers, signer, certificate.Domain(statement.Domain), statement.Message, statement.Signature))
}

func (c *Core) verifyHeader(from int, signed *api.SignedHeader) (verifiedHeader, error) {
	header, err := certificate.DecodeHeader(signed.GetHeader())
	if err != nil {
		return verifiedHeader{}, err
	}
	hash := certificate.HashHeader(signed.Header)
	if known := c.blocks[hash]; known != nil && known.signedHeader != nil {
		return verifiedHeader{known.signedHeader, header, hash}, nil
	}
	switch {
	case header.ClusterID != c.managers.ClusterID() || header.Epoch != c.managers.Epoch():
		return verifiedHeader{}, fmt.Errorf("header is for epoch %d of cluster %s", header.Epoch, header.ClusterID)
	case header.ParentView >= header.View || header.PayloadSize > api.MaxPayloadBytes:
		return verifiedHeader{}, fmt.Errorf("header of view %d has parent view %d and payload size %d", header.View, header.ParentView, header.PayloadSize)
	case !c.verifySignature(from, uint32(certificate.GetLeader(header.View)), describeProposal(signed)):
		return verifiedHeader{}, fmt.Errorf("header of view %d is not signed by its leader", header.View)
	}
	return verifiedHeader{&api.SignedHeader{Header: signed.Header, Signature: signed.Signature}, header, hash}, nil
}

// verifyVote checks vote. signedHeader is the header that a block vote must name.
func (c *Core) verifyVote(from int, vote *api.Vote, signedHeader *api.SignedHeader) (verifiedVote, error) {
	if vote == nil || vote.Signer >= certificate.ManagerCount {
		return verifiedVote{}, fmt.Errorf("vote is missing or has signer %d", vote.GetSigner())
	}
	var header verifiedHeader
	if len(vote.Checkpoint) != 0 {
		checkpoint, err := certificate.DecodeCheckpoint(vote.Checkpoint)
		if err != nil {
			return verifiedVote{}, err
		}
		if header, err = c.verifyHeader(from, signedHeader); err != nil {
			return verifiedVote{}, err
		}
		if !isOfEpoch(checkpoint, c.managers) || checkpoint.View != vote.View || header.header.View != vote.View || checkpoint.BlockHash != header.hash {
			return verifiedVote{}, fmt.Errorf("block vote for view %d does not match its header", vote.View)
		}
	}
	if current := c.findRound(vote.View); current != nil {
		for _, known := range [...]*api.Vote{current.blockVotes[vote.Signer], current.skipVotes[vote.Signer]} {
			if known != nil && bytes.Equal(known.Checkpoint, vote.Checkpoint) {
				return verifiedVote{known, header}, nil
			}
		}
	}
	if !c.verifySignature(from, vote.Signer, describeVote(vote)) {
		return verifiedVote{}, fmt.Errorf("vote for view %d is not signed by manager %d", vote.View, vote.Signer)
	}
	rebuilt := &api.Vote{Signer: vote.Signer, View: vote.View, Checkpoint: vote.Checkpoint, Signature: vote.Signature, Header: header.signed}
	return verifiedVote{rebuilt, header}, nil
}

func isOfEpoch(checkpoint certificate.Checkpoint, managers *certificate.Managers) bool {
	return checkpoint.ClusterID == managers.ClusterID() && checkpoint.Epoch == managers.Epoch()
}

// verifyVotes checks that votes are count votes for view by distinct managers. Block votes must be by non-leaders.
// sharedHeader replaces their own headers unless it is nil.
func (c *Core) verifyVotes(from int, votes []*api.Vote, count int, view uint64, sharedHeader *api.SignedHeader) ([]verifiedVote, error) {
	if len(votes) != count {
		return nil, fmt.Errorf("certificate has %d votes, expected %d", len(votes), count)
	}
	var signers PeerSet
	verified := make([]verifiedVote, count)
	for index, vote := range votes {
		header := sharedHeader
		if header == nil {
			header = vote.GetHeader()
		}
		var err error
		if verified[index], err = c.verifyVote(from, vote, header); err != nil {
			return nil, err
		}
		if vote.View != view || signers.Contains(int(vote.Signer)) {
			return nil, fmt.Errorf("certificate for view %d repeats a signer or has a vote for view %d", view, vote.View)
		}
		signers |= SelectPeer(int(vote.Signer))
	}
	return verified, nil
}

func includesLeader(votes []verifiedVote) bool {
	return slices.ContainsFunc(votes, func(v verifiedVote) bool { return int(v.vote.Signer) == certificate.GetLeader(v.vote.View) })
}

func (c *Core) verifyLock(from int, lock *api.Lock) (verifiedHeader, []verifiedVote, error) {
	header, err := c.verifyHeader(from, lock.Header)
	if err != nil {
		return verifiedHeader{}, nil, err
	}
	votes, err := c.verifyVotes(from, lock.Votes, lockVoteCount, header.header.View, header.signed)
	if err == nil && includesLeader(votes) {
		err = fmt.Errorf("lock of view %d counts the leader", header.header.View)
	}
	return header, votes, err
}

func (c *Core) verifySkipCertificate(from int, skip *api.SkipCertificate, view uint64) ([]verifiedVote, error) {
	votes, err := c.verifyVotes(from, skip.GetVotes(), certificate.Quorum, view, nil)
	if err != nil {
		return nil, err
	}
	first, second, third := votes[0].header.hash, votes[1].header.hash, votes[2].header.hash
	if first.IsZero() && second.IsZero() && third.IsZero() {
		return votes, nil
	}
	if first.IsZero() || second.IsZero() || third.IsZero() || first == second || second == third || first == third || includesLeader(votes) {
		return nil, fmt.Errorf("the votes for view %d are neither three skips nor three different blocks of non-leaders", view)
	}
	return votes, nil
}

// VerifyCommit is certificate.Managers.VerifyCommit under scheme. It also returns commit with only the three
// signatures that count.
func VerifyCommit(scheme Scheme, managers *certificate.Managers, commit *api.CommitCertificate) (*api.CommitCertificate, certificate.Checkpoint, error) {
	checkpoint, err := certificate.DecodeCheckpoint(commit.GetCheckpoint())
	if err != nil {
		return nil, certificate.Checkpoint{}, err
	}
	if !isOfEpoch(checkpoint, managers) || len(commit.Signatures) > certificate.ManagerCount {
		return nil, certificate.Checkpoint{}, fmt.Errorf("commit certificate is for epoch %d of cluster %s, with %d signatures",
			checkpoint.Epoch, checkpoint.ClusterID, len(commit.Signatures))
	}
	var signers PeerSet
	rebuilt := &api.CommitCertificate{Checkpoint: commit.Checkpoint}
	for _, vote := range commit.Signatures {
		signer := vote.GetSigner()
		if !scheme.Verify(managers, signer, certificate.DomainBlockVote, commit.Checkpoint, vote.GetSignature()) || signers.Contains(int(signer)) {
			continue
		}
		signers |= SelectPeer(int(signer))
		if rebuilt.Signatures = append(rebuilt.Signatures, &api.Signature{Signer: signer, Signature: vote.Signature}); len(rebuilt.Signatures) == certificate.Quorum {
			return rebuilt, checkpoint, nil
		}
	}
	return nil, certificate.Checkpoint{}, errors.New("commit certificate lacks the valid signatures of three managers")
}

// VisitSignatures calls visit for the signatures that Receive or ReceiveFinal may check for message, so that the
// caller can fill a cache on another goroutine. It stops when visit returns false.
func VisitSignatures(message *api.PeerMessage, visit func(signer uint32, statement *api.SignedStatement) bool) {
	visitor := signatureVisitor{visit: visit}
	visitor.visitVote(message.Vote)
	if vote := message.FinalizeVote; vote != nil {
		visitor.visitStatement(vote.Signer, describeFinalizeVote(vote))
	}
	visitor.visitCommit(message.Commit)
	visitor.visitCommit(message.Ping.GetCommit())
	visitor.visitJustification(message.Justification)
	visitor.visitHeader(message.Block.GetHeader())
	visitor.visitJustification(message.Block.GetJustification())
	for _, entry := range message.SyncResponse.GetEntries() {
		visitor.visitCommit(entry.GetCommit())
		visitor.visitHeader(entry.GetBlock().GetHeader())
	}
}

type signatureVisitor struct {
	visit     func(signer uint32, statement *api.SignedStatement) bool
	isStopped bool
}

func (v *signatureVisitor) visitStatement(signer uint32, statement *api.SignedStatement) {
	v.isStopped = v.isStopped || !v.visit(signer, statement)
}

func (v *signatureVisitor) visitHeader(signed *api.SignedHeader) {
	if signed == nil {
		return
	}
	if header, err := certificate.DecodeHeader(signed.Header); err == nil {
		v.visitStatement(uint32(certificate.GetLeader(header.View)), describeProposal(signed))
	}
}

func (v *signatureVisitor) visitVote(vote *api.Vote) {
	if vote != nil {
		v.visitHeader(vote.Header)
		v.visitStatement(vote.Signer, describeVote(vote))
	}
}

func (v *signatureVisitor) visitCommit(commit *api.CommitCertificate) {
	for _, vote := range commit.GetSignatures() {
		v.visitStatement(vote.GetSigner(), describeFinalizeVote(&api.Vote{Checkpoint: commit.Checkpoint, Signature: vote.GetSignature()}))
	}
}

func (v *signatureVisitor) visitJustification(justification *api.Justification) {
	v.visitCommit(justification.GetCommit())
	v.visitHeader(justification.GetLock().GetHeader())
	for _, vote := range justification.GetLock().GetVotes() {
		v.visitVote(vote)
	}
	for _, skip := range justification.GetSkips() {
		for _, vote := range skip.GetVotes() {
			v.visitVote(vote)
		}
	}
}
