package consensus

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// VisitSignatures calls visit for the signatures that Receive, ReceiveFinal or a check of evidence may verify for message,
// so that the caller can fill a cache on another goroutine. It stops when visit returns false.
func VisitSignatures(message *peerpb.PeerMessage, visit func(signer uint32, statement *api.SignedStatement) bool) {
	visitor := signatureVisitor{visit: visit}
	visitor.visitVote(message.Vote)
	visitor.visitCommit(message.Commit)
	visitor.visitCommit(message.Ping.GetCommit())
	visitor.visitJustification(message.Justification)
	visitor.visitVotes(message.Complaints)
	visitor.visitBlock(message.Block)
	for _, fetched := range message.FetchedBlocks {
		visitor.visitBlock(fetched)
	}
	for _, statement := range [...]*api.SignedStatement{message.Evidence.GetFirst(), message.Evidence.GetSecond()} {
		if statement != nil {
			visitor.visitStatement(message.Evidence.Signer, statement)
		}
	}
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

func (v *signatureVisitor) visitHeader(signed *peerpb.SignedHeader) {
	if signed == nil {
		return
	}
	if header, err := certificate.DecodeHeader(signed.Header); err == nil {
		v.visitStatement(uint32(peerpb.GetLeader(header.View)), describeProposal(signed))
	}
}

func (v *signatureVisitor) visitVote(vote *peerpb.Vote) {
	if vote != nil {
		v.visitHeader(vote.Header)
		v.visitCommit(vote.Commit)
		v.visitStatement(vote.Signer, describeVote(vote))
	}
}

func (v *signatureVisitor) visitCommit(commit *api.CommitCertificate) {
	for _, vote := range commit.GetSignatures() {
		v.visitStatement(vote.GetSigner(), describeVote(&peerpb.Vote{Checkpoint: commit.Checkpoint, Signature: vote.GetSignature()}))
	}
}

func (v *signatureVisitor) visitVotes(votes []*peerpb.Vote) {
	for _, vote := range votes {
		v.visitVote(vote)
	}
}

func (v *signatureVisitor) visitBlock(message *peerpb.Block) {
	v.visitHeader(message.GetHeader())
	v.visitJustification(message.GetJustification())
}

func (v *signatureVisitor) visitJustification(justification *peerpb.Justification) {
	v.visitCommit(justification.GetCommit())
	v.visitHeader(justification.GetCommitHeader())
	v.visitHeader(justification.GetLock().GetHeader())
	v.visitVotes(justification.GetLock().GetVotes())
	v.visitVotes(justification.GetClosingVotes())
	for _, skip := range justification.GetSkips() {
		v.visitVotes(skip.GetVotes())
	}
}
