package secret

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
)

// The HPKE suite: DHKEM(X25519, HKDF-SHA256), HKDF-SHA256, AES-256-GCM, in base mode.
var (
	kem  = hpke.DHKEM(ecdh.X25519())
	kdf  = hpke.HKDFSHA256()
	aead = hpke.AES256GCM()
)

// GenerateSealingKey returns a random HPKE key, such as a recovery key.
func GenerateSealingKey() (hpke.PrivateKey, error) { return kem.GenerateKey() }

// ParseSealingKey reverses hpke.PrivateKey.Bytes.
func ParseSealingKey(encoded []byte) (hpke.PrivateKey, error) { return kem.NewPrivateKey(encoded) }

// ValidatePublicKey checks that data can be sealed to publicKey, which fails for points of small order.
func ValidatePublicKey(publicKey []byte) error {
	_, err := SealTo(publicKey, "", nil)
	return err
}

// SealTo encrypts plaintext to publicKey. info names the purpose, and OpenFrom needs the same value.
// The result does not authenticate the sender.
func SealTo(publicKey []byte, info string, plaintext []byte) ([]byte, error) {
	key, err := kem.NewPublicKey(publicKey)
	if err != nil {
		return nil, fmt.Errorf("invalid X25519 public key of %d bytes: %w", len(publicKey), err)
	}
	return hpke.Seal(key, kdf, aead, []byte(info), plaintext)
}

// OpenFrom reverses SealTo.
func OpenFrom(privateKey hpke.PrivateKey, info string, sealed []byte) ([]byte, error) {
	return hpke.Open(privateKey, kdf, aead, []byte(info), sealed)
}
