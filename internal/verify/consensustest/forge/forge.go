// Package forge builds the messages that a faulty manager can make with its own key. The adversaries of the simulator,
// the lab and the unit tests share it.
package forge

import (
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Chain describes consecutive blocks of one view.
type Chain struct {
	// First is the header of the oldest block. A ParentView of 0 stands for its own view, unless it has a Justification.
	First         certificate.Header
	Justification *peerpb.Justification
	BlockCount    int
	// Payload is that of every block.
	Payload []byte
	// IsClosed makes the newest block the last of the view.
	IsClosed bool
}

// SignChain returns the blocks of chain, newest first, as in a response.
func SignChain(signer *consensus.Signer, chain Chain) []*peerpb.Block {
	blocks := make([]*peerpb.Block, chain.BlockCount)
	header, justification := chain.First, chain.Justification
	if header.ParentView == 0 && justification == nil {
		header.ParentView = header.View
	}
	for index := range slices.Backward(blocks) {
		header.IsOpen = index > 0 || !chain.IsClosed
		blocks[index] = signer.SignProposal(header, chain.Payload, justification)
		header.Height++
		header.ParentView, header.ParentHash, justification = header.View, HashBlock(blocks[index]), nil
	}
	return blocks
}

// HashBlock returns the hash that identifies block.
func HashBlock(block *peerpb.Block) certificate.Hash {
	return certificate.HashHeader(block.Header.Header)
}

// IsOwnView reports whether signer leads view.
func IsOwnView(signer *consensus.Signer, view uint64) bool {
	return peerpb.GetLeader(view) == signer.Index
}

// FindOwnView returns the first view from minView on that signer leads.
func FindOwnView(signer *consensus.Signer, minView uint64) uint64 {
	view := minView
	for !IsOwnView(signer, view) {
		view++
	}
	return view
}

// BuildLock returns a message that locks last with votes, which need not suffice. Two skip votes for a view lock any
// last header of its leader.
func BuildLock(last *peerpb.SignedHeader, votes []*peerpb.Vote) *peerpb.PeerMessage {
	lock := &peerpb.Lock{Header: last, Votes: votes}
	return &peerpb.PeerMessage{Justification: &peerpb.Justification{View: votes[0].View + 1, Lock: lock}}
}

// BuildCommit returns a certificate for the checkpoint of the first of votes, with all their signatures, valid or not.
func BuildCommit(votes ...*peerpb.Vote) *api.CommitCertificate {
	commit := &api.CommitCertificate{Checkpoint: votes[0].Checkpoint}
	for _, vote := range votes {
		commit.Signatures = append(commit.Signatures, &api.Signature{Signer: vote.Signer, Signature: vote.Signature})
	}
	return commit
}

// BuildComplaint returns a message with vote, which is a complaint or a skip vote, as a complaint.
func BuildComplaint(vote *peerpb.Vote) *peerpb.PeerMessage {
	return &peerpb.PeerMessage{Complaints: []*peerpb.Vote{vote}}
}

// BuildSkip returns a message that skips view with votes, which need not suffice.
func BuildSkip(view uint64, votes []*peerpb.Vote) *peerpb.PeerMessage {
	skips := []*peerpb.SkipCertificate{{Votes: votes}}
	return &peerpb.PeerMessage{Justification: &peerpb.Justification{View: view + 1, Skips: skips}}
}

// SignHeader signs header as it is. Signer.SignProposal would correct its cluster, its epoch and its payload's hash.
func SignHeader(signer *consensus.Signer, header certificate.Header) *peerpb.SignedHeader {
	encoded := header.Encode()
	signature := signer.Scheme.Sign(signer.Managers, uint32(signer.Index), signer.Key, certificate.DomainProposal, encoded)
	return &peerpb.SignedHeader{Header: encoded, Signature: signature}
}

// JoinBlockVote returns the vote of signer for the block and the outcome of vote, which is a well-formed block vote.
func JoinBlockVote(signer *consensus.Signer, vote *peerpb.Vote) *peerpb.Vote {
	return signer.SignBlockVote(lo.Must(certificate.DecodeCheckpoint(vote.Checkpoint)), vote.Header)
}

// CompleteCommit adds the vote of signer to two honest votes for one block.
func CompleteCommit(signer *consensus.Signer, first, second *peerpb.Vote) *api.CommitCertificate {
	return BuildCommit(first, second, JoinBlockVote(signer, first))
}
