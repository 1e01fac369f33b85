package replica

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// signatureCache is the consensus.Scheme of production. A vote returns in locks, proposals and certificates, and is
// verified once. It is safe for concurrent use.
type signatureCache struct {
	metrics *metrics

	mutex             sync.Mutex
	current, previous map[certificate.Hash]bool
}

func newSignatureCache(metrics *metrics) *signatureCache {
	return &signatureCache{metrics: metrics, current: map[certificate.Hash]bool{}}
}

// hashSignature covers every input of a verification, each with a fixed size or after its length.
func hashSignature(managers *certificate.Managers, signer uint32, domain certificate.Domain, message, signature []byte) certificate.Hash {
	managersHash := managers.Hash()
	input := append(make([]byte, 0, 512), managersHash[:]...)
	for _, field := range [...]uint32{signer, uint32(len(domain)), uint32(len(message))} {
		input = binary.BigEndian.AppendUint32(input, field)
	}
	return sha256.Sum256(append(append(append(input, domain...), message...), signature...))
}

// Sign implements consensus.Scheme.
func (c *signatureCache) Sign(managers *certificate.Managers, signer uint32, key *certificate.PrivateKey, domain certificate.Domain, message []byte) []byte {
	signature := consensus.Ed25519{}.Sign(managers, signer, key, domain, message)
	c.metrics.createdSignatures.Inc()
	c.storeVerdict(hashSignature(managers, signer, domain, message, signature), true)
	return signature
}

// Verify implements consensus.Scheme.
func (c *signatureCache) Verify(managers *certificate.Managers, signer uint32, domain certificate.Domain, message, signature []byte) bool {
	isValid, _ := c.verifyOnce(managers, signer, domain, message, signature)
	return isValid
}

func (c *signatureCache) verifyOnce(managers *certificate.Managers, signer uint32, domain certificate.Domain, message, signature []byte) (isValid, isNew bool) {
	// Hashing such input would cost more than a verification, and nobody would be charged for it.
	if len(message) > maxStatementBytes || len(signature) != ed25519.SignatureSize {
		return false, false
	}
	key := hashSignature(managers, signer, domain, message, signature)
	c.mutex.Lock()
	isValid, found := c.current[key]
	if !found {
		isValid, found = c.previous[key]
	}
	c.mutex.Unlock()
	if !found {
		isValid = managers.VerifySignature(signer, domain, message, signature)
		c.metrics.verifiedSignatures.Inc()
		c.storeVerdict(key, isValid)
	}
	return isValid, !found
}

func (c *signatureCache) storeVerdict(key certificate.Hash, isValid bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.current) >= signatureCacheSize {
		c.previous, c.current = c.current, make(map[certificate.Hash]bool, signatureCacheSize)
	}
	c.current[key] = isValid
}
