package consensus

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func describeProposal(header *api.SignedHeader) *api.SignedStatement {
	return &api.SignedStatement{Domain: string(certificate.DomainProposal), Message: header.GetHeader(), Signature: header.GetSignature()}
}

func describeVote(vote *api.Vote) *api.SignedStatement {
	if len(vote.GetCheckpoint()) == 0 {
		return &api.SignedStatement{
			Domain: string(certificate.DomainSkipVote), Message: certificate.EncodeSkip(vote.GetView()), Signature: vote.GetSignature(),
		}
	}
	return &api.SignedStatement{Domain: string(certificate.DomainPrepareVote), Message: vote.Checkpoint, Signature: vote.Signature}
}

// accuseSigner reports two conflicting statements, once for each signer and view.
func (c *Core) accuseSigner(current *round, signer int, first, second *api.SignedStatement) {
	if current.accused.Contains(signer) {
		return
	}
	current.accused |= SelectPeer(signer)
	c.output.Evidence = append(c.output.Evidence, &api.Evidence{
		FormatVersion: certificate.EvidenceVersion, Epoch: c.managers.Epoch(), Signer: uint32(signer), First: first, Second: second,
	})
	c.policy.SuspectPeer(c.now, signer, "signed conflicting messages")
}
