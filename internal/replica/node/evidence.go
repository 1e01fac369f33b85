package node

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func (n *Node) hasEvidence(evidence *api.Evidence) bool {
	return slices.ContainsFunc(n.evidence, func(known *api.Evidence) bool {
		return known.Epoch == evidence.Epoch && known.Signer == evidence.Signer
	})
}

// addEvidence keeps evidence if it is the first against its signer in its epoch, and reports whether it did.
func (n *Node) addEvidence(evidence *api.Evidence) bool {
	if n.hasEvidence(evidence) {
		return false
	}
	n.evidence = append(n.evidence[max(len(n.evidence)+1-maxEvidence, 0):], evidence)
	n.excludeFaultySigners()
	return true
}

// excludeFaultySigners gives the policy the evidence of the current epoch.
func (n *Node) excludeFaultySigners() {
	for _, evidence := range n.evidence {
		if evidence.Epoch == n.trust.Current().Epoch() {
			n.policy.RecordEvidence(int(evidence.Signer))
		}
	}
}

func (n *Node) storeEvidence(evidence *api.Evidence) {
	if !n.addEvidence(evidence) {
		return
	}
	n.config.Logger.Error("a manager signed conflicting messages", "signer_index", evidence.Signer, "epoch", evidence.Epoch)
	n.log.appendEvidence(evidence)
	n.sendMessage(consensus.AllManagers, &peerpb.PeerMessage{Evidence: evidence})
}

func (n *Node) receiveEvidence(received *api.Evidence) {
	managers := n.trust.Current()
	if received.Epoch != managers.Epoch() || n.hasEvidence(received) {
		return
	}
	misbehavior, err := certificate.CheckEvidence(received, func(signer uint32, domain certificate.Domain, message, signature []byte) bool {
		return n.config.Scheme.Verify(managers, signer, domain, message, signature)
	})
	if err != nil {
		return
	}
	// The copy drops unknown fields, with which a faulty manager could pad real evidence.
	copyStatement := func(statement *api.SignedStatement) *api.SignedStatement {
		return &api.SignedStatement{Domain: statement.Domain, Message: statement.Message, Signature: statement.Signature}
	}
	n.storeEvidence(&api.Evidence{
		FormatVersion: received.FormatVersion, Epoch: received.Epoch, Signer: received.Signer,
		First: copyStatement(received.First), Second: copyStatement(received.Second),
	})
	n.policy.Accuse(n.now, misbehavior.FaultySigner, misbehavior.Description)
}
