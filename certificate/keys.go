// Package certificate holds all that a verifier needs: keys, checkpoints, commit certificates, Merkle proofs,
// receipts and reconfigurations. It does no I/O.
package certificate

import (
	"crypto"
	standard "crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Domain separates the kinds of signed message. Its suffix is the version of the signed format.
type Domain string

// The signing domains.
const (
	DomainProposal   Domain = "quorate/proposal/v1"
	DomainBlockVote  Domain = "quorate/block-vote/v1"
	DomainSkipVote   Domain = "quorate/skip-vote/v1"
	DomainViewChange Domain = "quorate/view-change/v1"
	DomainComplaint  Domain = "quorate/complaint/v1"
	DomainRejoin     Domain = "quorate/rejoin/v1"
	DomainReport     Domain = "quorate/report/v1"
	DomainCommand    Domain = "quorate/command/v1"
	DomainKeyOffer   Domain = "quorate/key-offer/v1"
	DomainKeyBinding Domain = "quorate/key-binding/v1"
	DomainLogReply   Domain = "quorate/log-reply/v1"
	DomainResult     Domain = "quorate/result/v1"
	DomainManifest   Domain = "quorate/manifest/v1"
	DomainTimestamp  Domain = "quorate/timestamp/v1"
)

// Scope is what every signature covers besides the message.
type Scope struct {
	Domain    Domain
	ClusterID Hash
	// Epoch is 0 for signatures by operators, tokens and workers, whose keys outlive epochs.
	Epoch uint64
}

func (s Scope) prefixMessage(message []byte) []byte {
	signed := make([]byte, 0, 1+len(s.Domain)+len(s.ClusterID)+8+len(message))
	signed = append(signed, s.Domain...)
	signed = append(signed, 0)
	signed = append(signed, s.ClusterID[:]...)
	signed = binary.BigEndian.AppendUint64(signed, s.Epoch)
	return append(signed, message...)
}

// verifyOptions selects ZIP 215, the rule under which single and batch verification always agree.
var verifyOptions = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// PublicKey is an Ed25519 public key.
type PublicKey [ed25519.PublicKeySize]byte

// ParsePublicKey validates a key that is about to be trusted. It refuses keys of small order, for which anyone
// can sign, and non-canonical encodings, which would give one key two names.
func ParsePublicKey(encoded []byte) (PublicKey, error) {
	var compressed curve.CompressedEdwardsY
	if _, err := compressed.SetBytes(encoded); err != nil {
		return PublicKey{}, fmt.Errorf("public key has %d bytes, expected %d", len(encoded), ed25519.PublicKeySize)
	}
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY(&compressed); err != nil || !compressed.IsCanonicalVartime() || point.IsSmallOrder() {
		return PublicKey{}, fmt.Errorf("public key %s is not a valid Ed25519 key", PublicKey(encoded))
	}
	return PublicKey(encoded), nil
}

// String returns the key in unpadded URL-safe base64.
func (k PublicKey) String() string { return base64.RawURLEncoding.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	encoded, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("public key %q is not URL-safe base64: %w", text, err)
	}
	*k, err = ParsePublicKey(encoded)
	return err
}

// Verify reports whether signature is k's signature of message in scope.
func (k PublicKey) Verify(scope Scope, message, signature []byte) bool {
	return ed25519.VerifyWithOptions(k[:], scope.prefixMessage(message), signature, verifyOptions)
}

// Verifier is a public key with precomputed tables, for a key that verifies many signatures.
type Verifier struct{ expanded *ed25519.ExpandedPublicKey }

// NewVerifier precomputes the tables of key.
func NewVerifier(key PublicKey) (*Verifier, error) {
	expanded, err := ed25519.NewExpandedPublicKey(key[:])
	if err != nil {
		return nil, fmt.Errorf("public key %s: %w", key, err)
	}
	return &Verifier{expanded}, nil
}

// Verify gives the same verdict as PublicKey.Verify.
func (v *Verifier) Verify(scope Scope, message, signature []byte) bool {
	return ed25519.VerifyExpandedWithOptions(v.expanded, scope.prefixMessage(message), signature, verifyOptions)
}

// Batch verifies several signatures at once, with the same verdicts as PublicKey.Verify.
type Batch struct{ verifier ed25519.BatchVerifier }

// Add queues a signature.
func (b *Batch) Add(key *Verifier, scope Scope, message, signature []byte) {
	b.verifier.AddExpandedWithOptions(key.expanded, scope.prefixMessage(message), signature, verifyOptions)
}

// Verify returns the verdict of each queued signature, in order.
func (b *Batch) Verify() []bool {
	_, verdicts := b.verifier.Verify(rand.Reader)
	return verdicts
}

// SeedSize is the size of a private key's seed.
const SeedSize = ed25519.SeedSize

// PrivateKey is an Ed25519 private key.
type PrivateKey struct{ key ed25519.PrivateKey }

// GenerateKey returns a random key.
func GenerateKey() *PrivateKey {
	var seed [SeedSize]byte
	rand.Read(seed[:])
	return NewKeyFromSeed(seed)
}

// NewKeyFromSeed derives a key from seed.
func NewKeyFromSeed(seed [SeedSize]byte) *PrivateKey {
	return &PrivateKey{ed25519.NewKeyFromSeed(seed[:])}
}

// Seed returns the secret from which the key derives.
func (k *PrivateKey) Seed() [SeedSize]byte { return [SeedSize]byte(k.key) }

// Public returns the public key.
func (k *PrivateKey) Public() PublicKey { return PublicKey(k.key[SeedSize:]) }

// Sign signs message in scope.
func (k *PrivateKey) Sign(scope Scope, message []byte) []byte {
	return ed25519.Sign(k.key, scope.prefixMessage(message))
}

// TLSSigner returns the key for use by crypto/tls. What TLS 1.3 signs starts with 64 spaces, and a certificate
// with an ASN.1 tag, so neither can equal a message that starts with a Domain.
func (k *PrivateKey) TLSSigner() crypto.Signer { return standard.PrivateKey(k.key) }
