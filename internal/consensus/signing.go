package consensus

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Scheme creates and checks the signatures of proposals and votes. Production uses Ed25519 behind a cache, and the
// simulator a cheaper scheme.
type Scheme interface {
	// Sign signs message as manager signer of managers, whose private key is key.
	Sign(managers *certificate.Managers, signer uint32, key *certificate.PrivateKey, domain certificate.Domain, message []byte) []byte
	// Verify reports whether manager signer signed message. An index out of range gives false.
	Verify(managers *certificate.Managers, signer uint32, domain certificate.Domain, message, signature []byte) bool
}

// Ed25519 is the Scheme that clients and workers verify.
type Ed25519 struct{}

// Sign implements Scheme.
func (Ed25519) Sign(managers *certificate.Managers, _ uint32, key *certificate.PrivateKey, domain certificate.Domain, message []byte) []byte {
	return key.Sign(managers.Scope(domain), message)
}

// Verify implements Scheme.
func (Ed25519) Verify(managers *certificate.Managers, signer uint32, domain certificate.Domain, message, signature []byte) bool {
	return managers.VerifySignature(signer, domain, message, signature)
}

// Signer builds the signed messages of one manager in one epoch. It enforces no protocol rule.
type Signer struct {
	Scheme   Scheme
	Managers *certificate.Managers
	Index    int
	Key      *certificate.PrivateKey
}

// NewSigner returns the Ed25519 signer of manager index.
func NewSigner(managers *certificate.Managers, index int, key *certificate.PrivateKey) *Signer {
	return &Signer{Scheme: Ed25519{}, Managers: managers, Index: index, Key: key}
}

func (s *Signer) signMessage(domain certificate.Domain, message []byte) []byte {
	return s.Scheme.Sign(s.Managers, uint32(s.Index), s.Key, domain, message)
}

// SignProposal sets the cluster, the epoch and the payload fields of header, and returns the signed block.
func (s *Signer) SignProposal(header certificate.Header, payload []byte, justification *peerpb.Justification) *peerpb.Block {
	header.ClusterID, header.Epoch = s.Managers.ClusterID(), s.Managers.Epoch()
	header.PayloadSize, header.PayloadHash = uint64(len(payload)), certificate.HashPayload(payload)
	encoded := header.Encode()
	return &peerpb.Block{
		Header:        &peerpb.SignedHeader{Header: encoded, Signature: s.signMessage(certificate.DomainProposal, encoded)},
		Payload:       payload,
		Justification: justification,
	}
}

// SignBlockVote returns a vote for checkpoint, whose block has header.
func (s *Signer) SignBlockVote(checkpoint certificate.Checkpoint, header *peerpb.SignedHeader) *peerpb.Vote {
	encoded := checkpoint.Encode()
	return &peerpb.Vote{
		Signer: uint32(s.Index), View: checkpoint.View, Checkpoint: encoded, Header: header,
		Signature: s.signMessage(certificate.DomainBlockVote, encoded),
	}
}

// SignViewChange returns the vote that closes view after a last block vote for header.
func (s *Signer) SignViewChange(view uint64, header *peerpb.SignedHeader) *peerpb.Vote {
	return &peerpb.Vote{
		Signer: uint32(s.Index), View: view, Header: header,
		Signature: s.signMessage(certificate.DomainViewChange, certificate.EncodeViewChange(view, certificate.HashHeader(header.Header))),
	}
}

// SignComplaint returns a complaint about view.
func (s *Signer) SignComplaint(view uint64) *peerpb.Vote {
	return &peerpb.Vote{
		Signer: uint32(s.Index), View: view, IsComplaint: true,
		Signature: s.signMessage(certificate.DomainComplaint, certificate.EncodeSkip(view)),
	}
}

// SignSkipVote returns a skip vote for view.
func (s *Signer) SignSkipVote(view uint64) *peerpb.Vote {
	return &peerpb.Vote{
		Signer: uint32(s.Index), View: view,
		Signature: s.signMessage(certificate.DomainSkipVote, certificate.EncodeSkip(view)),
	}
}
