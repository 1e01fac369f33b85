package consensustest

import (
	"bytes"
	"crypto/sha256"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// HashScheme is a consensus.Scheme whose signature is a hash of the scope, the signer's index and the message. That is
// sound in a harness whose Byzantine manager signs only as itself. Votes that end an epoch use Ed25519, because the
// production trust chain verifies them. A HashScheme is not safe for concurrent use.
type HashScheme struct {
	// OperationCount counts the calls of Sign and Verify.
	OperationCount int
	// verdicts caches the results of Ed25519.
	verdicts map[[sha256.Size]byte]bool
}

func needsEd25519(domain certificate.Domain, message []byte) bool {
	if domain != certificate.DomainBlockVote {
		return false
	}
	checkpoint, err := certificate.DecodeCheckpoint(message)
	return err == nil && checkpoint.EndsEpoch()
}

func hashStatement(managers *certificate.Managers, signer uint32, domain certificate.Domain, message, suffix []byte) [sha256.Size]byte {
	clusterID, managersHash := managers.ClusterID(), managers.Hash()
	input := append(append(append(make([]byte, 0, 512), clusterID[:8]...), managersHash[:8]...), byte(signer))
	return sha256.Sum256(append(append(append(input, domain...), message...), suffix...))
}

// Sign implements consensus.Scheme.
func (s *HashScheme) Sign(managers *certificate.Managers, signer uint32, key *certificate.PrivateKey, domain certificate.Domain, message []byte) []byte {
	if s.OperationCount++; needsEd25519(domain, message) {
		return consensus.Ed25519{}.Sign(managers, signer, key, domain, message)
	}
	digest := hashStatement(managers, signer, domain, message, nil)
	return digest[:]
}

// Verify implements consensus.Scheme.
func (s *HashScheme) Verify(managers *certificate.Managers, signer uint32, domain certificate.Domain, message, signature []byte) bool {
	if s.OperationCount++; signer >= certificate.ManagerCount {
		return false
	}
	if !needsEd25519(domain, message) {
		digest := hashStatement(managers, signer, domain, message, nil)
		return bytes.Equal(digest[:], signature)
	}
	key := hashStatement(managers, signer, domain, message, signature)
	if _, found := s.verdicts[key]; !found {
		if s.verdicts == nil {
			s.verdicts = map[[sha256.Size]byte]bool{}
		}
		s.verdicts[key] = managers.VerifySignature(signer, domain, message, signature)
	}
	return s.verdicts[key]
}
