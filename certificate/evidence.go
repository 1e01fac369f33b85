package certificate

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/quorate/quorate/api"
)

// EvidenceVersion is the format version of api.Evidence.
const EvidenceVersion = 1

// Misbehavior is what verified evidence proves.
type Misbehavior struct {
	// FaultySigner is an index in the manager set of Epoch.
	FaultySigner int
	Epoch        uint64
	View         uint64
	Description  string
}

// VerifyEvidence checks an encoded api.Evidence against the manager set of its epoch.
func (t *Trust) VerifyEvidence(encoded []byte) (Misbehavior, error) {
	evidence := &api.Evidence{}
	if err := evidence.UnmarshalVT(encoded); err != nil {
		return Misbehavior{}, fmt.Errorf("evidence: %w", err)
	}
	managers, err := t.GetManagers(evidence.Epoch)
	if err != nil {
		return Misbehavior{}, fmt.Errorf("evidence: %w", err)
	}
	return CheckEvidence(evidence, managers.VerifySignature)
}

// CheckEvidence returns what evidence proves. verifySignature is that of the manager set of evidence.Epoch.
func CheckEvidence(
	evidence *api.Evidence, verifySignature func(signer uint32, domain Domain, message, signature []byte) bool,
) (Misbehavior, error) {
	if evidence.FormatVersion != EvidenceVersion {
		return Misbehavior{}, fmt.Errorf("evidence has format version %d, expected %d", evidence.FormatVersion, EvidenceVersion)
	}
	var views [2]uint64
	for index, statement := range []*api.SignedStatement{evidence.First, evidence.Second} {
		var err error
		if views[index], err = decodeStatementView(statement); err != nil {
			return Misbehavior{}, fmt.Errorf("evidence statement %d: %w", index+1, err)
		}
		if !verifySignature(evidence.Signer, Domain(statement.Domain), statement.Message, statement.Signature) {
			return Misbehavior{}, fmt.Errorf("evidence statement %d is not signed by manager %d", index+1, evidence.Signer)
		}
	}
	if views[0] != views[1] {
		return Misbehavior{}, fmt.Errorf("evidence statements are for different views, %d and %d", views[0], views[1])
	}
	conflict := describeConflict(evidence.First, evidence.Second)
	if conflict == "" {
		return Misbehavior{}, fmt.Errorf("evidence statements for view %d do not conflict", views[0])
	}
	return Misbehavior{
		FaultySigner: int(evidence.Signer), Epoch: evidence.Epoch, View: views[0],
		Description: fmt.Sprintf("signed %s in view %d", conflict, views[0]),
	}, nil
}

func decodeStatementView(statement *api.SignedStatement) (uint64, error) {
	switch message := statement.GetMessage(); Domain(statement.GetDomain()) {
	case DomainProposal:
		header, err := DecodeHeader(message)
		return header.View, err
	case DomainBlockVote:
		checkpoint, err := DecodeCheckpoint(message)
		return checkpoint.View, err
	case DomainSkipVote:
		return decodeLeadingView(message, 8)
	case DomainViewChange:
		return decodeLeadingView(message, 8+len(Hash{}))
	default:
		return 0, fmt.Errorf("domain %.64q is not that of a proposal or a vote", statement.GetDomain())
	}
}

func decodeLeadingView(message []byte, expectedSize int) (uint64, error) {
	if len(message) != expectedSize {
		return 0, fmt.Errorf("vote has %d bytes, expected %d", len(message), expectedSize)
	}
	return binary.BigEndian.Uint64(message), nil
}

// describeConflict returns "" if an honest manager may sign both statements, which are well-formed and of one view.
func describeConflict(first, second *api.SignedStatement) string {
	if first.Domain > second.Domain {
		first, second = second, first
	}
	isSame := bytes.Equal(first.Message, second.Message)
	switch [...]Domain{Domain(first.Domain), Domain(second.Domain)} {
	case [...]Domain{DomainProposal, DomainProposal}:
		firstHeader, _ := DecodeHeader(first.Message)
		if secondHeader, _ := DecodeHeader(second.Message); firstHeader.ConflictsWith(&secondHeader) {
			return "two different proposals"
		}
	case [...]Domain{DomainBlockVote, DomainBlockVote}:
		firstCheckpoint, _ := DecodeCheckpoint(first.Message)
		secondCheckpoint, _ := DecodeCheckpoint(second.Message)
		if !isSame && (firstCheckpoint.Index == secondCheckpoint.Index || firstCheckpoint.Height == secondCheckpoint.Height) {
			return "two different block votes"
		}
	case [...]Domain{DomainProposal, DomainSkipVote}:
		if header, _ := DecodeHeader(first.Message); header.IsSole() {
			return "a proposal and a skip vote"
		}
	case [...]Domain{DomainBlockVote, DomainSkipVote}:
		return "a block vote and a skip vote"
	case [...]Domain{DomainViewChange, DomainViewChange}, [...]Domain{DomainSkipVote, DomainViewChange}:
		if !isSame {
			return "two different closing votes"
		}
	}
	return ""
}
